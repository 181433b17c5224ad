# Messages of scripts were lost without a fault

**Found by** a tester of channels and users, on real processes.

| Situation | Cause | Fix | Test |
| --- | --- | --- | --- |
| 20 pipelines of scripts that each published 50 KB: a subscriber got 2,066 of 4,000 small messages, and stayed connected | The outbox rotated at 32 MiB, before the router had forwarded it. Each connection also read and sent the whole backlog. | Only time rotates a log with an outbound message. The router forwards a page at a time, and one connection at a time. | `TestOutboxKeepsUnforwardedMessagesBeyondTheRetainedBytes` |
