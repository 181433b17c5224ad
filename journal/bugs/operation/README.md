# Bugs of the command line and processes

Common causes:

- A paused process accepts connections, so only a timeout for each call leads to the next seed.
- A library's default was wrong here: the last flag wins, one valid certificate suffices, or a closed pipe ends the process.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [A node died of SIGPIPE after the reader of its log had exited](closed-log-pipe.md)
- [`cluster up` stopped the machines of a zone that had returned](cluster-up-stopped-a-returned-zone.md)
- [`cluster up --tls-ca` timed out with `plaintext_clients`](cluster-up-with-plaintext-clients.md)
- [Concurrent `slotkv users` commands lost a revocation](concurrent-users-edits.md)
- [A node accepted a controller's directory, and the reverse](directory-of-other-kind.md)
- [No critical alert fired for a full disk or fenced slots](disk-alert-silent.md)
- [A renewed certificate was never loaded if its first reload failed](failed-reload-is-not-repeated.md)
- [Any user could add anonymous routers to `status`, and keep real ones out of it](false-routers-in-status.md)
- [Commands failed while their first seed reached no controller](isolated-seed-fails-commands.md)
- [A command failed when its seed was killed, despite other seeds](killed-seed-fails-command.md)
- [A paused first seed failed an operator's command, which could run later](paused-seed.md)
- [A reload accepted a certificate with which the node could not rejoin](reload-accepts-server-only-certificate.md)
- [`migrate --slots A --slots B` moved only B](repeated-slots-flag.md)
- [`restore --tag A --tag B` restored only B and succeeded](repeated-target-flag.md)
- [A restart for a rebuild ran whatever binary was now at its path](restart-runs-another-binary.md)
- [A flush through a router left no event](routed-flush-leaves-no-event.md)
- [`cluster up` failed with `SLOTKV_PASSWORD`](router-inherits-operator-password.md)
- [A slow router among the seeds failed every command](slow-router-seed.md)
- [`SLOWLOG` kept the password of a refused `CONFIG SET requirepass`](slowlog-keeps-config-password.md)
- [A full log pipe hung migrations without a rollback](stalled-log-pipe.md)
- [The status omitted a router's failed reload](status-omits-reload-of-router.md)
- [A reload accepted a `ca.pem` whose second certificate was truncated](truncated-authority-accepted.md)
- [The users file held passwords as plain SHA-256](unsalted-password-hashes.md)
- [A wait with a deadline stayed on a paused seed](wait-stays-on-paused-seed.md)
