# The hold of the cluster version is a section of the catalog

## Problem

A group switched to the new cluster version as soon as its last member restarted. So an operator could never run a whole cluster on a new release and go back.
The hold must be set while 0.6.0 still runs, must survive a return to 0.6.0, and must hold with all controllers down.

## Options

Only the last was built. The others failed on reading the code of 0.6.0.

| Option | Result |
| --- | --- |
| A flag of each process | The release needs a second round of restarts, and 0.6.0 refuses the flag when the operator goes back. |
| A setting of the controllers | A controller of 0.6.0 drops an unknown field at its next checkpoint, and a shard would need a controller to learn it. |
| A field of the Raft membership | A leader of 0.6.0 drops it at its next membership change. |
| A catalog section, written through the controllers | A leader of 0.6.0 validates the name of the section and refuses it. |
| **A catalog section, written to the shards first** | Shards of 0.6.0 commit and pass on unknown sections, and controllers adopt what a shard has. |

## Two traps

- A leader of 0.6.0 counts a shard's catalog as confirmed for five minutes, and does not fetch the hold in that time. So the new controllers switch only after their leader has
  merged one shard's catalog in its own term. The test runs `slotkv settings` before the hold to reach that state.
- A replica's probe runs on followers too, whose catalog may be behind. The limit is therefore read only in a leader term.

## What it does not cover

A new shard forms at the version of its members, before it has a catalog, so `shard add` and the registration of its nodes are refused under a hold, except by a leader of 0.6.0. Controllers that are rebuilt from the shards start at the latest version.
