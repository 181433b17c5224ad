# node-redis and redis-py stay on a failed node, and redis-py's WATCH stalls (open)

**Found by** a comparison of the manual with the brief. Each script also ran against Valkey Cluster 9.1 with nine nodes and a node timeout of 2 s.

| Script in `test/knownbugs` | Cause | slotkv | Valkey |
| --- | --- | --- | --- |
| `node_redis_stays_on_failed_node` | It has no timeout for a reply, and retries a first connection without limit. | Reads fail 20 s after a leader's pause, and after a follower's death. | the same |
| `redis_py_asks_dead_node_for_keys` | It sends `COMMAND GETKEYS` to one fixed node. | `ConnectionError` for all of 15 s | the same |
| `redis_py_watch_stalls_after_cutover` | It sleeps after `MOVED`. | 0.3, 1.7 and 2.0 s | 0.7, 1.3 and 1.4 s |

**Fix.** None in the server. In the first two, the failing request reaches no live node. A `WATCH` cannot be forwarded, and redis-py sleeps after `ASK` too.
The form of `WATCH` in the manual corrects the map with a plain command first, and does not sleep.
