// Package api declares the methods that nodes, controllers and the CLI call on each other, with
// their request and response types. transport.WireVersion versions them.
package api

import "github.com/slotkv/slotkv/internal/base/slot"

// ShardID identifies a shard. Shards are numbered from 0, and a number is never reused.
type ShardID uint32

// Epoch orders the ownership changes of a slot. A migration's epoch is also its ID.
type Epoch uint64

// InitialEpoch is the epoch at which the slots are dealt to the first shards.
const InitialEpoch Epoch = 1

// Empty is the request or response of a method that needs none.
type Empty struct{}

// Assignment makes a node a replica of a shard.
type Assignment struct {
	Shard ShardID `json:"shard"`
	// Peers are the peer addresses of the shard's replicas.
	Peers []string `json:"peers"`
	// MayBootstrap is true until the controller has seen a leader of the shard.
	MayBootstrap bool `json:"may_bootstrap"`
	// InitialSlots are granted, at InitialEpoch, by the first ownership entry of the shard's log.
	InitialSlots slot.Set `json:"initial_slots"`
}
