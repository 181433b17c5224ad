# A second independent check of request identities

It ran on a83fc203, which has the request identities, the check of wrong clocks and the shared pops, with real processes on a saturated machine.
It found [one wrong answer](bugs/clients/go-redis-package-denies-write-after-handshake.md), in the go-redis package. The fix has had no independent check, and the fault run preceded it.

| Run | Faults | Result |
| --- | --- | --- |
| Four client programs on two shards for 14 minutes, of 20 planned | 183 kills, 57 stops and 61 pauses of routers, 57 kills of leaders, 28 migrations, 29,654 delayed first attempts | 373,886 writes were acknowledged, 49,300 denied and 4 unknown. None was lost, repeated or wrongly denied. |
| `TestClientPackages -router-kills 100` | 100 kills | It passed with 49,287 rounds. Eight writes of go-redis were reported as not executed. |
| The three reproductions of wrong clocks, and that of pops over many slots | Their own | All passed, as did their controls. A first start had failed in set-up, because the binary was outside their mount namespace. |
| go-redis with TLS, twice before the fix and once after it | 149 kills of the router | About 119,000 writes were acknowledged, and none was lost or repeated. |
| asyncio with a random timeout for each call | 49 kills, 29,188 cancellations | No write was repeated, no call got another's reply, and no connection leaked. |
| `REQUEST` with resends while a follower is down | The leader's clock stops for 5 s, or jumps ahead by 5 s or 200 s. | Each of 12,022 requests ran at most once, and all its successful replies agreed. Only relative TTLs were refused for the dispute. |

## Open

- A dispute of the clocks inside a script is stored as the request's result, with the code `UNAVAILABLE`, and every resend gets it after the dispute too.
  By reading, the packages for go-redis and redis-py take that for a refusal. If its first reply is lost, they retry until the deadline, and then report `UNKNOWNOUTCOME` for a write that never ran.
- The four earlier fixes were read, and showed no fault. By reading, `NOSCRIPT` is still not stored while the disk is full. A full disk was not tried.

## Changed fault tests, judged by reading

| Change | Verdict |
| --- | --- |
| Two restored tests of upgrades (2dafd9bc) | As strict. They differ from the removed ones only in the previous release. |
| The lost zone holds the controllers' leader (d2bde55e) | **Slightly weaker than the script that it replaces.** That script found the leader anew for each run. The step `load` moves it once, and the summary only prints its zone. So a repeated `run`, or an election during the load, can lose another zone without failing. `run` should require the leader's zone. |
| The exemption for a gap of the archive (eb72d898) | Stricter than its first form, but **still wider than the manual.** It takes the controllers' record of a replacement for the start of the transfer, so it excuses a holder that fails between the two. One excused failure also excuses the gaps of all shards and times in the schedule. The manual does not say that a started transfer continues. |
