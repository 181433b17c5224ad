# Bugs of the command line and processes

Common causes:

- A paused process accepts connections, so only a timeout for each call leads to the next seed.
- A library's default was wrong here: the last flag wins, one valid certificate suffices, or a closed pipe ends the process.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [`bench` hid that no `WATCH` purchase committed](bench-hides-abandoned-transactions.md)
- [A node died of SIGPIPE after the reader of its log had exited](closed-log-pipe.md)
- [`cluster down` appeared as crashes, without an outage](cluster-down-looks-like-crashes.md)
- [`cluster down` voided the stop record of its own node](cluster-down-voids-stop-record.md)
- [`cluster up` stopped the machines of a zone that had returned](cluster-up-stopped-a-returned-zone.md)
- [`cluster up --tls-ca` timed out with `plaintext_clients`](cluster-up-with-plaintext-clients.md)
- [Concurrent `slotkv users` commands lost a revocation](concurrent-users-edits.md)
- [A migration's copied bytes grew from 1.1 to 16 MB at its end](copied-bytes-change-their-unit.md)
- [Two killed followers counted as up again](dead-followers-count-as-up.md)
- [A node accepted a controller's directory, and the reverse](directory-of-other-kind.md)
- [No critical alert fired for a full disk or fenced slots](disk-alert-silent.md)
- [A renewed certificate was never loaded if its first reload failed](failed-reload-is-not-repeated.md)
- [Any user could add anonymous routers to `status`, and keep real ones out of it](false-routers-in-status.md)
- [Commands failed while their first seed reached no controller](isolated-seed-fails-commands.md)
- [A command failed when its seed was killed, despite other seeds](killed-seed-fails-command.md)
- [With TLS, `status` misses a link that passes only small packets](link-check-misses-fault-with-tls.md)
- [Lists of routers, keys and migrations ended without a note](lists-end-without-a-note.md)
- [A paused first seed failed an operator's command, which could run later](paused-seed.md)
- [A reload accepted a certificate with which the node could not rejoin](reload-accepts-server-only-certificate.md)
- [`migrate --slots A --slots B` moved only B](repeated-slots-flag.md)
- [`restore --tag A --tag B` restored only B and succeeded](repeated-target-flag.md)
- [A restart for a rebuild ran whatever binary was now at its path](restart-runs-another-binary.md)
- [`SIGUSR2` handed all connections to a router without `--user` that had reached another cluster](restart-without-user-accepts-other-cluster.md)
- [A restarted router had two rows, and no routers had no count](restarted-router-has-two-rows.md)
- [A change of a role failed the user's routed requests until every node had reloaded](role-change-fails-routed-requests.md)
- [The end of a rotation closed a routed subscriber that had sent the new password](rotation-closes-reauthenticated-subscriber.md)
- [A flush through a router left no event](routed-flush-leaves-no-event.md)
- [`cluster up` failed with `SLOTKV_PASSWORD`](router-inherits-operator-password.md)
- [Outages of 3.4 to 4.4 s left no event](short-outages-leave-no-event.md)
- [A slow router among the seeds failed every command](slow-router-seed.md)
- [`SLOWLOG` kept the password of a refused `CONFIG SET requirepass`](slowlog-keeps-config-password.md)
- [A full log pipe hung migrations without a rollback](stalled-log-pipe.md)
- [The status omitted a router's failed reload](status-omits-reload-of-router.md)
- [The status page lost the focus when rows reordered, and a phone showed unlabelled figures](status-page-loses-focus.md)
- [The status page ranked slots by operations](status-page-ranks-slots-by-operations.md)
- [`top` listed the tokens of `ONCE` instead of the busy key](top-omits-key-under-once.md)
- [A reload accepted a `ca.pem` whose second certificate was truncated](truncated-authority-accepted.md)
- [The users file held passwords as plain SHA-256](unsalted-password-hashes.md)
- [A wait with a deadline stayed on a paused seed](wait-stays-on-paused-seed.md)
- [A warning named `--require-watch` in a cluster without patterns](warning-names-absent-watch-patterns.md)
