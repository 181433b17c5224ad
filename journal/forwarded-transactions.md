# Clients that mishandle a redirect

## Problem

With redis-py 7.4 and phpredis 5.3 at their defaults, an ordinary cutover looked like an outage. Valkey sends the same replies.

- **redis-py** runs a transaction inside its general retry loop. After `MOVED` it corrects its map, and then sleeps up to 2 s, 4 s and 8 s.
  If the slot moves again meanwhile, the sleeps add up. A plain command follows `MOVED` without sleeping.
- **phpredis** throws at a `MOVED` inside `MULTI`, before the line that corrects its map, and stays in its `MULTI` mode. A program that
  sends only transactions never learns the new owner.

## Options

| Option | Verdict |
| --- | --- |
| Another reply, such as `ASK` or `TRYAGAIN` | Rejected from the sources. redis-py sleeps after every error that it retries, and phpredis treats `ASK` like `MOVED`. |
| `QUEUED`, and `MOVED` only for `EXEC` | Rejected from redis-py's source: it sleeps as well. |
| Forward for some seconds after a cutover | It only postpones the redirect for a client that sends nothing else. |
| Forward the transactions of every client | The others follow `MOVED` well, and would keep loading the old owner. |
| Forward those of the two clients, without a time limit (chosen) | One more hop, until a plain command or a refresh corrects the map. |

redis-py names itself with `CLIENT SETINFO`. phpredis 5.3 does not, but it waits for the reply to `MULTI`, which the tested pipelining clients do not.
A wrong guess costs a hop, never a result. The owner runs the transaction through its server's ordinary path, so locks, holds, blocked clients and the
order of commands apply. A failed call is `UNKNOWNOUTCOME`, and that peer's clients are then redirected for 10 s, because
they may reach a node that this one cannot.

`WATCH` is not forwarded. Its reads and its registration would need a session on the owner, which is a full proxy.

## Results

Nine cutovers of one slot, a second apart, on loopback; three alternating runs. The figure is the longest transaction.

| Client | Before | After |
| --- | --- | --- |
| redis-py, `MULTI` | 4.9, 9.0, 5.3 s | 21, 23, 20 ms; p50 2.0 to 2.3 ms instead of 1.5, with half of them forwarded |
| redis-py, `WATCH` | 4.1, 5.3, 9.9 s | 12.3, 6.0, 11.7 s, by the same random sleeps; one run used up its retries |
| redis-py, `WATCH`, backoff from 10 ms | 31, 23, 22 ms | 28, 28, 31 ms |
| phpredis, `MULTI` | an exception at the first cutover, and the program then ended | no exception |

The [fault run of the backups](backup-format.md#under-faults) used redis-py without retries, in RESP2 and RESP3. At least 7,000 of its transactions were
forwarded, and no counter lost or repeated one. 23 got `UNKNOWNOUTCOME`.

I feared that phpredis ignores a refused `WATCH`, so that forwarding would run its transaction unprotected. It follows that redirect, and a conflict
aborted the transaction as it should.

## A fault that the test found

After a killed leader, redis-py never sent `ONCE` again. `COMMAND` marked it `movablekeys`, so redis-py asked its default node for the keys of each
call. That request is outside its retry loop, and a dead default node is never replaced: 715 errors in 15 s. It also cost round trips for every purchase.
The token is a fixed first key in the right slot, so `ONCE` no longer has the flag. Commands that have it in Valkey keep it.
