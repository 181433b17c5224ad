# A router's restart reordered its blocked clients

**Found by** a tester of the router, on real processes.

Only a repeated attempt of a wait carried the time at which its client had blocked. The new process sent first attempts, which the node queued in their order of arrival.
A resumed wait now carries that time at once. `TestHandoverKeepsTheOrderOfBlockedClients` covers it.
