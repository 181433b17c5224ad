# The contradictions in the documents of 0.3.0

An independent audit compared each [contradiction](promises-of-0.3.0.md#contradictions) with the documents and the product at ddf5222a. "Run" means one run on real processes.

| ID | The product | Checked by | The documents |
| --- | --- | --- | --- |
| D1 | `force-recovery` [refuses while an intact quorum answers](bugs/recovery/forced-recovery-overrides-majority.md), without a limit of 3 s. | run beside a leader; the election is left to that fix's tests | already consistent |
| D2 | A script's load [waits for the cutover](script-hold.md). | the design and its test, not rerun | already consistent; the caveat is gone |
| D3 | redis-py stalls without its two settings. | not rerun | already consistent |
| D4 | A follower without a leader held a read for 0.84 s after its peers paused, and 0.45 s otherwise. | run | already consistent; they name both bounds |
| D5 | Two members serve only if both vote. One that rebooted beside a dead peer waited. | run | corrected in `recovery.md` |
| D6 | After a clean stop of all three, each of the three pairs served. | run | already consistent; the other statement is an upgrade step of 0.3.0 |
| D7 | Large arguments exceed `--memory` briefly, and [long key names](bugs/requests/long-key-names-exceed-memory.md) lastingly. | that entry | corrected in `sizing.md` and `design/storage.md` |
| D8 | At 1 GiB, `SADD` and `RPUSH` took a million elements of 46 bytes. With 48 they exceed the 64 MB, and from 50 on that refusal is `OOM`. | run | corrected: `commands.md` says what the limit counts |
| D9 | The rate limit is at least 32 MiB/s, and the objective can rise fourfold. | code | already consistent |
| D10 | It also differs in `STOREDIST`, shrunk sorted sets, the caching of streams, Lua and the order of blocked clients. | the design pages | corrected in `commands.md` |
| D11 | Only the importer's `IMPORTSLOT` requests get `TRYAGAIN`. | code | already consistent |
| D12 | The reserve is the larger of the store's own and `--disk-reserve`. | code, `--help` | already consistent |
| D13 | `ok-to-stop` needs the operator role unless it has `--reserve 0`. | code, `--help` | already consistent |
| D14 | Beyond 16 tags, a script locks its slot. | code | already consistent |
| D15 | A command of 81 MiB got an error, and its connection stayed usable. | run | already consistent; they except a command that exhausts client memory |
