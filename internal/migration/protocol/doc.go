// Package protocol is the slot migration protocol without I/O and without a clock.
//
// State is the replicated ownership state of one shard, and Entry is an input of its log. Exporter
// runs on the source's leader and decides every step of one migration from the replicated state,
// the destination's acknowledgements and the time that its caller passes in. The destination makes
// no decision outside State.Apply, so any message may be lost, repeated or delayed.
//
// Package driver connects these types to Raft, storage and the network, and the simulation in this
// package's tests connects them to a seeded scheduler. docs/design/migration.md describes the protocol.
package protocol
