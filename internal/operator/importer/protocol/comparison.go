package protocol

import (
	"slices"
)

// entryOverheadBytes is the memory of a map entry beside its key.
const entryOverheadBytes = 64

// Scope is a part of a key that needs a comparison. Each covers the key's type, expiry time and counters.
type Scope struct {
	Key     []byte `json:"key"`
	IsWhole bool   `json:"is_whole,omitempty"`
	// Names are fields, members or entry IDs, unless IsWhole is set.
	Names [][]byte `json:"names,omitempty"`
}

// DifferenceKind says what resolves a Difference that remains while the source is paused.
type DifferenceKind int

const (
	// DifferentData needs a repair.
	DifferentData DifferenceKind = iota
	// UnsupportedData cannot be represented.
	UnsupportedData
	// DifferentReadCount is copied from the source.
	DifferentReadCount
)

// Difference is the part of a Scope that was not equal on both sides. Under writes, the lag explains most.
type Difference struct {
	Scope
	Kind   DifferenceKind
	Reason string
}

// ComparisonPhase is the phase of a Comparison.
type ComparisonPhase int

const (
	// Unscanned records no writes, because the scan will cover them.
	Unscanned ComparisonPhase = iota
	// Scanning compares every key once.
	Scanning
	// Scanned has compared every key, so the sides can differ only in the pending scopes.
	Scanned
)

type pendingKey struct {
	isWhole bool
	names   map[string]struct{}
	// difference is the result of the last round, unless the key was written after that round had started.
	difference *Difference
	// isConfirmed is set once the lag cannot explain difference.
	isConfirmed bool
	byteCount   int
}

// Comparison tracks what remains to be compared for one generation of a follower. A scope becomes pending after each
// write is applied, and stops being so only if a round that has started later finds it equal. The last such round
// therefore reads the final value on both sides.
type Comparison struct {
	// MaxPendingBytes bounds the memory. Beyond it, the scan starts again.
	MaxPendingBytes int

	phase ComparisonPhase
	// scanID invalidates the results of a scan or round that a reset has overtaken.
	scanID       int
	pending      map[string]*pendingKey
	pendingBytes int
	// round has the scopes that are being compared.
	round []Scope
}

// Checkpoint is a Scanned comparison. The writes after Offset must be recorded again.
type Checkpoint struct {
	Generation int64   `json:"generation"`
	Offset     int64   `json:"offset"`
	Scopes     []Scope `json:"scopes"`
}

// GetPhase returns the phase.
func (c *Comparison) GetPhase() ComparisonPhase { return c.phase }

// CountPendingKeys includes those of a running round.
func (c *Comparison) CountPendingKeys() int { return len(c.pending) + len(c.round) }

// Reset discards all results.
func (c *Comparison) Reset() {
	*c = Comparison{MaxPendingBytes: c.MaxPendingBytes, scanID: c.scanID + 1}
}

// StartScan precedes the first read of a scan, whose results need the returned ID. That is invalid unless
// state is Streaming, because the writes of a snapshot are not recorded. FollowerState.DiscardSnapshot needs a Reset.
func (c *Comparison) StartScan(state *FollowerState) (scanID int) {
	if c.Reset(); state.Phase != Streaming {
		return -1
	}
	c.phase, c.pending = Scanning, map[string]*pendingKey{}
	return c.scanID
}

// RecordScanResults makes differences pending, and reports whether the scan is still valid.
func (c *Comparison) RecordScanResults(scanID int, differences []Difference) bool {
	for _, difference := range differences {
		c.RecordWrites(difference.Scope)
	}
	return scanID == c.scanID
}

// EndScan follows a scan that has listed every key of both sides.
func (c *Comparison) EndScan(scanID int) {
	if scanID == c.scanID {
		c.phase = Scanned
	}
}

// RecordWrites follows the application of the writes at the destination.
func (c *Comparison) RecordWrites(scopes ...Scope) {
	for _, scope := range scopes {
		c.addScope(scope, nil)
	}
}

func (c *Comparison) addScope(scope Scope, difference *Difference) {
	if c.phase == Unscanned {
		return
	}
	key, exists := c.pending[string(scope.Key)]
	if !exists {
		key = &pendingKey{difference: difference}
		c.pending[string(scope.Key)] = key
	} else {
		key.difference, key.isConfirmed = nil, false
	}
	c.pendingBytes -= key.byteCount
	if key.isWhole = key.isWhole || scope.IsWhole; key.isWhole || !exists {
		key.names, key.byteCount = nil, len(scope.Key)+entryOverheadBytes
	}
	for _, name := range scope.Names {
		if _, hasName := key.names[string(name)]; !hasName && !key.isWhole {
			if key.names == nil {
				key.names = map[string]struct{}{}
			}
			key.names[string(name)], key.byteCount = struct{}{}, key.byteCount+len(name)+entryOverheadBytes
		}
	}
	if c.pendingBytes += key.byteCount; c.pendingBytes > c.MaxPendingBytes {
		c.Reset()
	}
}

func (k *pendingKey) makeScope(key string) Scope {
	scope := Scope{Key: []byte(key), IsWhole: k.isWhole}
	for name := range k.names {
		scope.Names = append(scope.Names, []byte(name))
	}
	return scope
}

// Round is one comparison of pending scopes. Only one runs at a time.
type Round struct {
	Scopes []Scope
	// Confirmed has the differences of the previous round that no write explains. They stay pending, but only a final
	// round or a write compares them again.
	Confirmed []Difference
	scanID    int
}

// StartRound needs the follower to have applied all writes that the source had at the end of the previous round.
func (c *Comparison) StartRound(isFinal bool) Round {
	round := Round{scanID: c.scanID}
	for name, key := range c.pending {
		if isFinal || key.difference == nil {
			round.Scopes, c.pendingBytes = append(round.Scopes, key.makeScope(name)), c.pendingBytes-key.byteCount
			delete(c.pending, name)
		} else if !key.isConfirmed {
			round.Confirmed, key.isConfirmed = append(round.Confirmed, *key.difference), true
		}
	}
	c.round = round.Scopes
	return round
}

// EndRound takes the results of a round that has compared all of its scopes.
func (c *Comparison) EndRound(round Round, differences []Difference) {
	if c.round = nil; round.scanID != c.scanID {
		return
	}
	for _, difference := range differences {
		c.addScope(difference.Scope, &difference)
	}
}

// AbortRound makes the scopes of round pending again.
func (c *Comparison) AbortRound(round Round) {
	c.round = nil
	c.RecordWrites(round.Scopes...)
}

// MakeCheckpoint returns nil unless the phase is Scanned. All writes up to state.AppliedOffset must have been recorded.
func (c *Comparison) MakeCheckpoint(state *FollowerState) *Checkpoint {
	if c.phase != Scanned {
		return nil
	}
	checkpoint := &Checkpoint{Generation: state.Generation, Offset: state.AppliedOffset, Scopes: slices.Clone(c.round)}
	for name, key := range c.pending {
		checkpoint.Scopes = append(checkpoint.Scopes, key.makeScope(name))
	}
	return checkpoint
}

// Restore replaces the state, and reports whether checkpoint is valid for the follower with state.
func (c *Comparison) Restore(checkpoint *Checkpoint, state *FollowerState) bool {
	if c.Reset(); checkpoint.Generation != state.Generation {
		return false
	}
	c.EndScan(c.StartScan(state))
	c.RecordWrites(checkpoint.Scopes...)
	return c.phase == Scanned
}
