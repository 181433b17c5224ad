// Package importer loads RDB files, and the data of a live Redis or Valkey, into a cluster.
// docs/import.md describes the procedure and its guarantees.
package importer

import (
	"fmt"
	"maps"
	"sync"
	"time"
)

// Options configures ImportFiles and ImportLive.
type Options struct {
	// SkipsUnsupported continues after a Finding with IsSkipped.
	SkipsUnsupported bool
	// IsChecksumOptional lets ImportFiles load a file that was saved without a checksum.
	IsChecksumOptional bool
	// StallTimeout is how long requests are retried without any progress.
	StallTimeout time.Duration
	// OnProgress and OnFinding are required, and are not called concurrently.
	OnProgress func(Progress)
	OnFinding  func(Finding)
}

// Progress describes one file or source shard.
type Progress struct {
	Source string
	Phase  string
	// Fraction runs from 0 to 1 in each phase.
	Fraction float64
	// LagBytes is the part of the replication stream that is not applied yet, or -1 if that is unknown.
	LagBytes int64
}

// Finding is something that the destination does not hold as the source does.
type Finding struct {
	// Key may be empty.
	Key    string
	Reason string
	// IsSkipped is set if data is not imported.
	IsSkipped bool
}

// Summary is the result of an import.
type Summary struct {
	// KeyCount counts the keys that were loaded from files, or compared with a live source.
	KeyCount int64 `json:"key_count"`
	// FindingCounts counts the findings of this run by reason.
	FindingCounts map[string]int64 `json:"finding_counts"`
}

// maxRecentFindingCount bounds the memory that suppresses repeated findings.
const maxRecentFindingCount = 1 << 16

// reporter serializes the callbacks of Options, and builds the Summary.
type reporter struct {
	Options
	mutex          sync.Mutex
	summary        Summary
	skippedCount   int64
	recentFindings map[Finding]bool
	// onSkippedKey, if set, receives each key of reportSkipped.
	onSkippedKey func(key []byte)
}

func newReporter(options Options) *reporter {
	return &reporter{Options: options, summary: Summary{FindingCounts: map[string]int64{}}, recentFindings: map[Finding]bool{}}
}

func (r *reporter) reportProgress(progress Progress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.OnProgress(progress)
}

func (r *reporter) reportFinding(finding Finding) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.recentFindings[finding] {
		return
	} else if len(r.recentFindings) == maxRecentFindingCount {
		clear(r.recentFindings)
	}
	r.recentFindings[finding] = true
	if r.summary.FindingCounts[finding.Reason]++; finding.IsSkipped {
		r.skippedCount++
	}
	r.OnFinding(finding)
}

func (r *reporter) reportSkipped(key []byte, reason string) {
	r.reportFinding(Finding{Key: string(key), Reason: reason, IsSkipped: true})
	if r.onSkippedKey != nil {
		r.onSkippedKey(key)
	}
}

// checkSkipped fails if anything was skipped without permission.
func (r *reporter) checkSkipped() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.skippedCount == 0 || r.SkipsUnsupported {
		return nil
	}
	return fmt.Errorf("slotkv cannot represent %d of the reported items; --skip-unsupported imports the rest without them", r.skippedCount)
}

func (r *reporter) addKeys(keyCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.summary.KeyCount += keyCount
}

func (r *reporter) getSummary() Summary {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Summary{KeyCount: r.summary.KeyCount, FindingCounts: maps.Clone(r.summary.FindingCounts)}
}
