"""The classes of slotkv_redis for redis.asyncio."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

import redis.asyncio

from ._exchange import CONNECTION_ERRORS, Exchange, UnknownOutcomeError, get_transport, is_write, request_timeout

__all__ = ["Pipeline", "Redis", "UnknownOutcomeError", "request_timeout"]


async def _run_attempts(exchange: Exchange, send: Callable[[], Awaitable[Any]]) -> Any:
    while True:
        was_sent = False
        try:
            if get_transport(exchange.connection) is None:
                await exchange.connection.connect()
            was_sent = True
            return await send()
        except redis.RedisError as error:
            if isinstance(error, CONNECTION_ERRORS):
                await exchange.connection.disconnect()
            await asyncio.sleep(exchange.plan_retry(error, was_sent))


class Redis(redis.asyncio.Redis):
    """redis.asyncio.Redis for a slotkv router."""

    def pipeline(self, transaction: bool = True, shard_hint: Any = None) -> "Pipeline":
        return Pipeline(self.connection_pool, self.response_callbacks, transaction, shard_hint)

    async def _send_command_parse_response(self, conn: Any, command_name: Any, *args: Any, **options: Any) -> Any:
        send = super()._send_command_parse_response
        if not is_write(args):
            return await send(conn, command_name, *args, **options)
        exchange = Exchange(conn, [(args, options)])
        request = exchange.add_identity(exchange.commands[0][0])
        return await _run_attempts(exchange, lambda: send(conn, command_name, *request, **options))


class Pipeline(redis.asyncio.client.Pipeline, Redis):  # type: ignore[misc]  # The bases of redis-py disagree.
    """The result of Redis.pipeline."""

    _watched_transport: object = None

    async def parse_response(self, connection: Any, command_name: Any, **options: Any) -> Any:
        if command_name == "WATCH" and not self.watching:
            self._watched_transport = get_transport(connection)
        return await super().parse_response(connection, command_name, **options)

    async def _execute_pipeline(self, connection: Any, commands: Any, raise_on_error: bool) -> Any:
        execute: Callable[..., Any] = super()._execute_pipeline
        exchange = Exchange(connection, commands)
        if not exchange.identities:
            return await execute(connection, commands, raise_on_error)

        async def send_pending() -> list[Any]:
            return exchange.record_results(await execute(exchange, exchange.list_pending_commands(), False))

        results = await _run_attempts(exchange, send_pending)
        if raise_on_error:
            self.raise_first_error(commands, results)
        return results

    async def _execute_transaction(self, connection: Any, commands: Any, raise_on_error: bool) -> Any:
        execute: Callable[..., Any] = super()._execute_transaction
        if self.watching and get_transport(connection) is not self._watched_transport:
            raise redis.WatchError("The connection was replaced after WATCH.")
        exchange = Exchange(connection, commands, "WATCHED" if self.watching else "RUN")
        if not exchange.identities:
            return await execute(connection, commands, raise_on_error)
        results = await _run_attempts(exchange, lambda: execute(exchange, exchange.commands, False))
        if raise_on_error:
            self.raise_first_error(commands, results)
        return results
