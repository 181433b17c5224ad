"""Makes each write of redis-py apply at most once on slotkv, and finds its outcome after a router's failure.

from slotkv_redis import Redis  # Instead of `from redis import Redis`.
"""

import time
from collections.abc import Callable
from typing import Any

import redis

from ._exchange import CONNECTION_ERRORS, Exchange, UnknownOutcomeError, get_transport, is_write, request_timeout

__all__ = ["Pipeline", "Redis", "UnknownOutcomeError", "request_timeout"]


def _run_attempts(exchange: Exchange, send: Callable[[], Any]) -> Any:
    while True:
        was_sent = False
        try:
            if get_transport(exchange.connection) is None:
                exchange.connection.connect()
            was_sent = True
            return send()
        except redis.RedisError as error:
            if isinstance(error, CONNECTION_ERRORS):
                exchange.connection.disconnect()
            time.sleep(exchange.plan_retry(error, was_sent))


class Redis(redis.Redis):
    """redis.Redis for a slotkv router."""

    def pipeline(self, transaction: bool = True, shard_hint: Any = None) -> "Pipeline":
        return Pipeline(self.connection_pool, self.response_callbacks, transaction, shard_hint)

    def _send_command_parse_response(self, conn: Any, command_name: Any, *args: Any, **options: Any) -> Any:
        send = super()._send_command_parse_response
        if not is_write(args):
            return send(conn, command_name, *args, **options)
        exchange = Exchange(conn, [(args, options)])
        request = exchange.add_identity(exchange.commands[0][0])
        return _run_attempts(exchange, lambda: send(conn, command_name, *request, **options))


class Pipeline(redis.client.Pipeline, Redis):
    """The result of Redis.pipeline."""

    _watched_transport: object = None

    def parse_response(self, connection: Any, command_name: Any, **options: Any) -> Any:
        if command_name == "WATCH" and not self.watching:
            self._watched_transport = get_transport(connection)
        return super().parse_response(connection, command_name, **options)

    def _execute_pipeline(self, connection: Any, commands: Any, raise_on_error: bool) -> Any:
        execute: Callable[..., Any] = super()._execute_pipeline
        exchange = Exchange(connection, commands)
        if not exchange.identities:
            return execute(connection, commands, raise_on_error)
        results = _run_attempts(
            exchange, lambda: exchange.record_results(execute(exchange, exchange.list_pending_commands(), False))
        )
        if raise_on_error:
            self.raise_first_error(commands, results)
        return results

    def _execute_transaction(self, connection: Any, commands: Any, raise_on_error: bool) -> Any:
        execute: Callable[..., Any] = super()._execute_transaction
        if self.watching and get_transport(connection) is not self._watched_transport:
            raise redis.WatchError("The connection was replaced after WATCH.")
        exchange = Exchange(connection, commands, "WATCHED" if self.watching else "RUN")
        if not exchange.identities:
            return execute(connection, commands, raise_on_error)
        results = _run_attempts(exchange, lambda: execute(exchange, exchange.commands, False))
        if raise_on_error:
            self.raise_first_error(commands, results)
        return results
