# A required watch has three gaps that no node can close (open)

**Found by** a review of the catalog's design.

**Keys that are only read.** A client watches and reads W, loses its connection, and sends `MULTI`, `SET O`, `EXEC` on a new one. Another client sends the same three commands
and has never used W. The node gets the same bytes from both, and must commit the second. Only a pattern for O tells them apart: a lost connection drops all watches, so the first then gets null.
Counting the reads inside `MULTI` would not catch that client, and would make a correct `MULTI`, `GET W`, `EXEC` return null for ever.

**A silent shard.** A shard that reaches no controller has the same state and messages whether or not a pattern was added meanwhile, and must serve without the controllers.
So it can only refuse every unwatched transaction in each such outage, or none. A lease would do the former. The command therefore fails and names the shard, and the requirement is promised only from its success on.

**A survivor that nobody answers.** It lacks the entry, and no reachable process has it. The command refuses that case, unless `--accept-stale-map` is given.

**Test.** `required_watch_omits_other_keys` is the expected failure. `changeCatalogWithoutQuorum` in `test/recovery` checks the command's failure.
`forced_survivor_lacks_required_watch` shows the third gap.
