# An upload that shared its link was answered after 2 s (partly fixed)

**Found by** an independent test of the router. Beside ten writers of 300 KB on 100 Mbit/s, an `RPUSH` of about 3.1 MB ended just before redis-py's timeout of 2 s, and applied twice.

**Cause.** `workMeter.recordProgress` counted up to 100 ms between two chunks as the upload's own work, so the wait behind other requests extended its deadline.

**Fix.** An upload counts for at most the time that its whole payload would take alone, at the rate of its stream. So two uploads of 15 MB still extend their deadlines, which they would not if each counted only its own chunks.

That alone failed most shared uploads, so `selectUpload` changes the round robin for one that would miss its deadline. It catches up if it is twice as large as the shortest, that one has time, and no upload is long. Otherwise its turn goes to the shortest.

| Uploads on 100 Mbit/s | Before | The meter alone | With the order |
| --- | --- | --- | --- |
| The finder's 40 writes of 2.9 to 3.5 MB | one of the first 9 applied twice | all refused | all succeed, in about 1.4 s |
| 8 MB beside ten writers of 300 KB | 5.1 s | not run | 1.5 s |
| 20 writers of 1.5 MB, twice each | 40 succeed, in up to 2.5 s | 1 | 25 to 27 |
| 150 writers of 500 KB for 20 s | 15 to 29 | not run | about 500 |
| 30 MB alone; two of 15 MB | 2.7 s; 2.5 s | the same | the same |

Three variants were worse. Without catching up, the finder's kind of write always failed. With catching up among equal sizes, 36 writers of 500 KB had 7 to 9% errors instead of about 5%.
Applying the share to the capped intervals subtracted the waits twice, and failed one of three uploads of 1.3 MB on 10 Mbit/s.

**Cost.** Uploads that take under 0.9 s each, and over 1.65 s together, used to succeed late. Some are now refused: 13 to 15 of the 40 above, and about 5% for 36 writers of 500 KB, which had no error.
So are some just above 0.9 s behind a deep queue: of 18 uploads of 1.3 MB, three at a time on 10 Mbit/s, two got `UNKNOWNOUTCOME`.

**What remains.** The router sees only its own stream, so the uploads of other routers or to other nodes on the same link look like a slow link. A node of 0.5.0 acknowledges no chunks, so its uploads count whole.

An independent test of the fix found four more cases, all on a saturated link. Their causes come from reading, and nobody has attempted them:

| Expected failure | Case | Before the fix |
| --- | --- | --- |
| `caught_up_upload_applies_twice` | On 20 Mbit/s, the work of 1.9 MB is estimated at 0.9 s instead of 0.77 s. It extends its deadline, and applies twice. | That size timed out, and others applied twice. |
| `short_stall_makes_upload_late` | A leader's pause of 300 ms counts as work, so 5 MB are answered after 2.3 to 3.2 s. | the same |
| `upload_beside_small_writes_never_succeeds` | An upload cannot catch up on requests below 64 KiB, so all writes of 6 MB fail beside 20 writers of 30 KB. | All succeeded in 2.6 s. |
| `catching_up_fails_medium_uploads` | A write of 9 MB that catches up fails 5 to 7 of 30 writes of 2.5 MB. | None failed. |

The last two are regressions. The fix stays, because the old bug was worse: with mixed sizes and a client timeout of 2 s, 145 large writes completed instead of 41, and each binary repeated one.
On 1 Gbit/s and faster links, 2,920 writes had no error or repeat through 12 faults of leaders and 8 cutovers.

**Test.** `TestOnlyAnUploadThatIsLongByItselfOutlastsItsDeadline`, `TestUploadShareOmitsTheBytesInTransit` and `TestWaitsBetweenChunksAreSubtractedOnce`.
