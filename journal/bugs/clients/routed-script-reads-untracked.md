# A router did not track the undeclared keys of a script

A cached reply of a script or of `ONCE` stayed stale forever, because the router asked for a watch token only for the declared keys of plain reads and scripts.

A script may read any key of its slot, and only the node knows which. The node now reports the keys that each command has read, with their tokens.
`TestNodeReportsTheKeysThatNestedCommandsRead` covers it. The simulation missed it because its caches only send `GET`.
