// Package shardstreams tests package shardclient against nodes that are killed, paused and cut off.
package shardstreams
