package statistics

import (
	"maps"
	"strings"
	"sync"
)

const (
	// maxErrorCodeCount bounds the codes, which scripts can choose freely.
	maxErrorCodeCount = 128
	maxErrorCodeBytes = 32
	// otherErrorCode stands for the codes beyond that limit, and for first words that are no code.
	otherErrorCode = "ERR"
)

// ErrorCounts counts error replies by their code. The zero value is ready, and is safe for concurrent use.
type ErrorCounts struct {
	mutex        sync.Mutex
	countsByCode map[string]int64
}

// CountError counts one reply.
func (e *ErrorCounts) CountError(code string) {
	if code == "" || len(code) > maxErrorCodeBytes || strings.ContainsFunc(code, func(c rune) bool { return (c < 'A' || c > 'Z') && c != '_' }) {
		code = otherErrorCode
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.countsByCode == nil {
		e.countsByCode = map[string]int64{}
	} else if e.countsByCode[code] == 0 && len(e.countsByCode) >= maxErrorCodeCount {
		code = otherErrorCode
	}
	// An assignment replaces the stored key, which must not keep the whole reply alive.
	e.countsByCode[strings.Clone(code)]++
}

// ReadCounts returns a copy that the caller may change.
func (e *ErrorCounts) ReadCounts() map[string]int64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	counts := make(map[string]int64, len(e.countsByCode)+1)
	maps.Copy(counts, e.countsByCode)
	return counts
}
