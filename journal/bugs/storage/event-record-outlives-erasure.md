# A deleted key's name outlived the erasure period

**Found by** a tester of channels and users, on real processes.

| Situation | Cause | Fix | Test |
| --- | --- | --- | --- |
| With an archive or notifications, the tables of an idle slot kept the name after two periods | The slot's last event record, with its keys and members, is live data | Each leader deletes those records 64 times in a period. A sweep that each write requests was rejected without a trial: it would subject all writers to the throttle of the expiry backlog. | `TestDeletedValuesLeaveTheFiles` |
