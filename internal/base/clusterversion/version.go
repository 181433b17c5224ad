// Package clusterversion numbers the sets of records, log entries and messages that releases understand.
// A Raft group uses those of a version only once replica.Replica.GetClusterVersion has reached it.
package clusterversion

import "errors"

// Version grows with each release that adds a record, an entry or a message.
type Version uint32

// Versions, by the release that introduced them.
const (
	Release010 Version = 1
	// Release020 adds streams, staged transactions, restore fences, table transfers and three commands of the
	// controller. That release can neither report nor commit a version, so groups infer this one.
	Release020 Version = 2
	// Release030 is the first that a group commits. Earlier releases then refuse the group's data.
	Release030 Version = 3
	// Release040 adds the records, entries and decisions that release 0.3.0 would misread or make differently.
	Release040 Version = 4
	// Release050 adds the catalog, commit timestamps, the results of routed writes and placement by zones.
	Release050 Version = 5
	// Release060 adds message logs and joint changes of membership.
	Release060 Version = 6
	// Release070 adds the last features of features.go.
	Release070 Version = 7

	// MinPeer is the oldest version that may run beside this binary. Stored data of every version still opens.
	MinPeer = Release060
	// MinPeerRelease is the release of MinPeer.
	MinPeerRelease = "0.6.0"
	// Latest is the version of this binary.
	Latest = Release070
)

// ErrOldPeer completes a sentence about a process below MinPeer.
var ErrOldPeer = errors.New("runs a release before " + MinPeerRelease + "; upgrade every process to " + MinPeerRelease + " first, or stop them all")
