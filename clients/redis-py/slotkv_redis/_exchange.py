"""The identities and the retry rule of a command, pipeline or transaction, without I/O."""

import random
import re
import secrets
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

from redis import exceptions

from ._write_commands import WRITE_COMMANDS

DEFAULT_TIMEOUT_SECONDS = 60.0
# This is below the server's limit of an hour, which leaves room for the difference of the clocks.
MAX_TIMEOUT_SECONDS = 3000.0
MIN_RETRY_DELAY_SECONDS, MAX_RETRY_DELAY_SECONDS = 0.01, 0.5
CONNECTION_ERRORS = (exceptions.ConnectionError, exceptions.TimeoutError)
REFUSAL_ERRORS = (exceptions.OutOfMemoryError, exceptions.ClusterDownError, exceptions.NoPermissionError)
UNKNOWN_PATTERN = re.compile(r"UNKNOWNOUTCOME (?!the result is lost)")
# redis-py puts this before the error of a command that was not queued.
ANNOTATION = r"(?s)(Command # \d+ \(.*\) of pipeline caused error: )?"
REFUSAL_PATTERN = re.compile(
    ANNOTATION + r"(Transaction rolled back because command \d+ \S+ failed: )?(UNAVAILABLE|OOM)\b"
)
UNKNOWN_COMMAND_PATTERN = re.compile(ANNOTATION + r"unknown command '(?i:request)'")

Command = tuple[Sequence[Any], dict[str, Any]]

caller_deadline: ContextVar[float | None] = ContextVar("slotkv_deadline", default=None)


class UnknownOutcomeError(exceptions.RedisError):
    """A write may have been executed, and its retries have ended without an answer."""


@contextmanager
def request_timeout(seconds: float) -> Iterator[None]:
    """Gives the writes of the block one deadline, after which none starts or is retried. Otherwise each has 60 s."""
    if not 0 < seconds <= MAX_TIMEOUT_SECONDS:
        raise ValueError(f"seconds is {seconds}, expected a positive number of at most {MAX_TIMEOUT_SECONDS:g}")
    token = caller_deadline.set(min(time.time() + seconds, caller_deadline.get() or float("inf")))
    try:
        yield
    finally:
        caller_deadline.reset(token)


def split_name(args: Sequence[Any]) -> list[str]:
    """redis-py passes a command and its subcommand as one argument."""
    name = args[0]
    return (name.decode(errors="replace") if isinstance(name, bytes) else str(name)).lower().split() or [""]


def is_write(args: Sequence[Any]) -> bool:
    return split_name(args)[0] in WRITE_COMMANDS


def is_unknown(result: object) -> bool:
    return isinstance(result, exceptions.ResponseError) and UNKNOWN_PATTERN.match(str(result)) is not None


def is_refusal(result: object) -> bool:
    return isinstance(result, REFUSAL_ERRORS) or (
        isinstance(result, exceptions.ResponseError)
        and any(pattern.match(str(result)) for pattern in (REFUSAL_PATTERN, UNKNOWN_COMMAND_PATTERN))
    )


def explain_unknown_command(result: object) -> None:
    """Rewrites the reply of a server that lacks REQUEST, which the application has never sent itself."""
    if isinstance(result, exceptions.ResponseError) and (match := UNKNOWN_COMMAND_PATTERN.match(str(result))):
        result.args = (f"{match[0]}: the slotkv client package needs routers and nodes of slotkv 0.7.0 or later",)


def get_transport(connection: Any) -> object:
    """Returns an object that changes when connection connects again."""
    connection = getattr(connection, "_conn", connection)  # The client-side cache wraps the connection.
    return getattr(connection, "_sock", None) or getattr(connection, "_writer", None)


class Exchange:
    """Holds commands until each has a final reply.

    It also stands in for their connection, so that redis-py sends each write inside REQUEST, and still parses its
    reply by the name of the write.
    """

    def __init__(self, connection: Any, commands: Iterable[Command], mode: str = "RUN") -> None:
        self.connection, self.mode = connection, mode
        self.commands: list[Command] = [(list(args), options) for args, options in commands]
        self.identities = {id(args): secrets.token_urlsafe(12) for args, _ in self.commands if is_write(args)}
        self.deadline_millis = int(1000 * (caller_deadline.get() or time.time() + DEFAULT_TIMEOUT_SECONDS))
        self.results: list[Any] = [None] * len(self.commands)
        self.pending_indexes = list(range(len(self.commands)))
        # The first attempt with an unknown outcome sets retry_deadline.
        self.retry_deadline: float | None = None
        self.retry_count = 0

    def __getattr__(self, name: str) -> Any:
        return getattr(self.connection, name)

    def pack_commands(self, commands: Iterable[Sequence[Any]]) -> Any:
        return self.connection.pack_commands([self.add_identity(args) for args in commands])

    def add_identity(self, args: Sequence[Any]) -> Sequence[Any]:
        identity = self.identities.get(id(args))
        if identity is None:
            return args
        return ("REQUEST", identity, self.deadline_millis, self.mode, *args[0].split(), *args[1:])

    def list_pending_commands(self) -> list[Command]:
        return [self.commands[index] for index in self.pending_indexes]

    def record_results(self, results: list[Any]) -> list[Any]:
        """Takes the replies to the pending commands of a pipeline, and returns all replies unless it needs a retry."""
        for index, result in zip(self.pending_indexes, results, strict=True):
            explain_unknown_command(result)
            self.results[index] = result
        unknown = next(filter(is_unknown, results), None)
        cause = unknown or self.retry_deadline and next(filter(is_refusal, results), None)
        # The commands of a transaction that the application has queued itself cannot be repeated separately.
        if not cause or any(split_name(args)[0] == "multi" for args, _ in self.commands):
            return self.results
        self.pending_indexes = [
            index
            for index in self.pending_indexes
            if is_unknown(self.results[index]) or is_refusal(self.results[index])
        ]
        raise cause

    def plan_retry(self, error: Exception, was_sent: bool) -> float:
        """Returns the delay of the next attempt in seconds, or raises the final error."""
        explain_unknown_command(error)
        is_connection_error = isinstance(error, CONNECTION_ERRORS)
        if self.retry_deadline is None and (is_unknown(error) or is_connection_error and was_sent):
            self.retry_deadline = caller_deadline.get() or time.time() + DEFAULT_TIMEOUT_SECONDS
        if self.retry_deadline is None or not (is_connection_error or is_unknown(error) or is_refusal(error)):
            raise error
        delay = min(MIN_RETRY_DELAY_SECONDS * (1 << min(self.retry_count, 8)), MAX_RETRY_DELAY_SECONDS)
        if time.time() + delay > self.retry_deadline:
            raise UnknownOutcomeError("UNKNOWNOUTCOME the write may or may not have been executed") from error
        self.retry_count += 1
        if self.mode == "WATCHED":
            self.mode = "RESOLVE"  # EXEC or the failure of the connection has ended the watch.
        return random.uniform(delay / 2, delay)
