# After one backup under a fast clock, `backup prune` deleted every newer backup

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** One backup was dated 30 days ahead, and `--keep 1` kept only that one.

**Cause.** Prune ordered backups by the clock of the command that had taken them.

**Fix.** A backup from the future is kept but not counted. A backup does not count as newer than one that was read later in the logs of all shards that they
share, which also covers a slow clock.

**Test.** `TestPruneKeepsTheLatestBackupWhateverItsTime`.
