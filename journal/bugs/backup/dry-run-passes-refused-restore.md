# A dry run passed what the restore refused

**Found by** an independent test of upgrades and restores, on real processes.

**How it showed.** It listed changes for a `--tag` that the backup lacks, and for keys without `--replace`. Against leaders of 0.4.0 it reported 0 keys to delete, of 1,000.

**Cause.** A dry run had checks of its own, and took an absent count for 0.

**Fix.** It runs the checks of the restore. A missing `--replace` is a line of its report, because the manual shows a dry run without that flag. A leader that has keys and sends no count fails it.

**Cost.** None.

**Test.** `TestDryRunPredictsTheRefusalsOfARestore` in `test/archive`.
