# No example alert fired for a cluster whose backups had never succeeded

**Found by** a review of the alert rules.

**How it showed.** It was found by reading.

**Cause.** `SlotkvBackupOverdue` needs a metric that is absent before the first backup.

**Fix.** The rule `SlotkvNoBackup` fires after 26 hours without that metric.

**Test.** The test of the metrics in `test/monitoring` requires such a rule. It does not evaluate it.
