// Package simulation runs a whole cluster, its clients and its faults in one deterministic process, and checks
// every reply, the final state and progress. See docs/design/testing.md.
package simulation
