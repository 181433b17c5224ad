# Checks for operators: concurrent stops, users, backups and memory

## Two scripts that both pass `ok-to-stop`

The check asks about the present, so two scripts that ask before either stops its machine both pass.

| Option | Result |
| --- | --- |
| A lock in the leader's memory | Not built: the process that stops may be that leader. |
| Every passed check reserves | Not built: the released command is documented as a query, the read-only role may run it, and a rolling upgrade sends it to older controllers. |
| `--reserve`, committed to the controllers' log | Chosen. Every later check, with or without the flag, counts a reserved process as stopped. |

A reservation needs no release. It ends when the controllers see a new run of the process, from which point the ordinary check of its
health applies, or when its time is over. A controller that restarted in the 2 s before its reservation is seen late, and ends it early.

## A process that missed a reload

Each process reports a digest of its loaded users, and the leader warns while the digests differ. A comparison of each process with its
own file would miss the machine to which the file was never copied. The leader cannot know which side is current, so the warning names
both. If no process has reloaded, there is no warning.

## The time of the last backup

A backup is driven by the command, and only it knows that the manifest was written. It reports that to the controllers. A failed report
is a warning, because a complete backup must not count as failed. The metric is absent before the first backup, so the alert is silent
on a cluster that takes none.

## The cgroup's limit

A `--memory` above the limit is a warning in the log and the status. Refusing to start would take down, at an upgrade, a replica that
has never used its whole budget, and being killed loses no confirmed write.

## The static binary

`CGO_ENABLED=0` would be simplest, but it moves Pebble's block cache into the Go heap, and the memory budget assumes that it is outside.
The release links the C library statically instead, with Go's own resolver. The Dockerfile has not been built or run.
