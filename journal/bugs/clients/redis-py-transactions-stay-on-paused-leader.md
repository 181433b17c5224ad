# The transactions of redis-py stay on a paused leader (open)

**Found by** an independent test of the stock clients.

**How it showed.** With the documented timeouts, a client that sent only transactions committed none in 36 s.

**Cause.** The library refreshes its map after the timeout of a plain command, but not after that of a transaction.

**Fix.** None is possible in the server: the client talks only to the paused node. The manual says to send a plain command after a `TimeoutError`. The next transaction then committed 13 s after the pause began, of which the first one's retries took 12 s.

**Test.** The known bug `redis_py_transactions_stay_on_paused_leader`, whose `--control` runs the documented form.
