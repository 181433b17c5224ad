"""Spends 30 coins under WATCH, and waits for an input line before EXEC. The settings are those of docs/clients.md."""

import sys

import redis
from redis.backoff import ExponentialWithJitterBackoff
from redis.retry import Retry

client = redis.RedisCluster(
    "127.0.0.1",
    int(sys.argv[1]),
    socket_timeout=1,
    socket_connect_timeout=0.5,
    retry=Retry(ExponentialWithJitterBackoff(base=0.01, cap=0.2), 10),
)
with client.pipeline(transaction=True) as transaction:
    transaction.watch("{player}:wallet")
    balance = int(transaction.get("{player}:wallet"))
    print(balance, flush=True)
    input()
    transaction.multi()
    transaction.set("{player}:wallet", balance - 30)
    try:
        transaction.execute()
        print("committed", flush=True)
    except redis.RedisError as error:
        print(f"failed: {error!r}", flush=True)
