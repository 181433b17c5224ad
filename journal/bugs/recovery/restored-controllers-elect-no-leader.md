# Controllers that were all restored from copies elect no leader (open)

**Found by** an independent test of the operator's tools, on real processes.

**Cause.** Without a reboot, each controller's marker proves that its log has lost acknowledged entries, so it waits for a leader. The shards share that rule, and their durability depends on it. The manual said that such controllers need no recovery.

**Not attempted.** The manual now names the remedy, which is `recover-controllers` with empty directories.

**Test.** The known bug `restored_controllers_elect_no_leader`.
