"""Runs the operations of packageClient in packages_test.go with redis-py, synchronously or with asyncio."""

import asyncio
import inspect
import sys
from typing import Any

import redis
import redis.asyncio
import slotkv_redis
import slotkv_redis.asyncio

MODE, ADDRESS, COUNTER, BALANCE, VARIANT = sys.argv[1:]
CLASSES: dict[tuple[str, str], Any] = {
    ("sync", "package"): slotkv_redis.Redis,
    ("sync", "stock"): redis.Redis,
    ("asyncio", "package"): slotkv_redis.asyncio.Redis,
    ("asyncio", "stock"): redis.asyncio.Redis,
}
HOST, PORT = ADDRESS.split(":")
client = CLASSES[MODE, VARIANT](host=HOST, port=int(PORT))
increment_script = client.register_script("return redis.call('incr', KEYS[1])")


async def resolve_result(result: object) -> list[object]:
    value = await result if inspect.isawaitable(result) else result
    return value if isinstance(value, list) else [value]


async def run_operation(name: str) -> list[object]:
    list_key = COUNTER + ":list"
    if name == "increment":
        return await resolve_result(client.incr(COUNTER))
    if name == "timed":
        with slotkv_redis.request_timeout(1):
            return await resolve_result(client.incr(COUNTER))
    if name == "script":
        return await resolve_result(increment_script([COUNTER]))
    pipeline = client.pipeline(transaction=name != "pipeline")
    if name == "pipeline":
        pipeline.delete(list_key).incr(COUNTER).rpush(list_key, "a").incr(COUNTER).delete(list_key)
        return await resolve_result(pipeline.execute())
    if name == "transaction":
        return await resolve_result(pipeline.incr(COUNTER).incr(COUNTER).execute())
    await resolve_result(pipeline.watch(BALANCE))
    [value] = await resolve_result(pipeline.get(BALANCE))
    assert isinstance(value, bytes)
    print("watching", flush=True)
    sys.stdin.readline()
    pipeline.multi()
    return (await resolve_result(pipeline.set(BALANCE, int(value) + 1).incr(COUNTER).execute()))[1:]


async def run_operations() -> None:
    while name := sys.stdin.readline().strip():
        try:
            print(*await run_operation(name), flush=True)
        except redis.WatchError:
            print("aborted", flush=True)
        except redis.RedisError as error:
            print("failed:", error, flush=True)


asyncio.run(run_operations())
