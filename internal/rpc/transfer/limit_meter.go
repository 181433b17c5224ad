package transfer

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// limitHalfLife is the age at which a wait counts half.
const limitHalfLife = time.Second

// limitMeter finds what a transfer has recently spent most time on. Its zero value is ready. It is safe for concurrent use.
type limitMeter struct {
	mutex     sync.Mutex
	durations map[string]time.Duration
	halvedAt  time.Time
}

// addTime attributes duration to limit.
func (m *limitMeter) addTime(limit string, duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.durations == nil {
		m.durations = map[string]time.Duration{}
	}
	if time.Since(m.halvedAt) >= limitHalfLife {
		m.halvedAt = time.Now()
		for other := range m.durations {
			m.durations[other] /= 2
		}
	}
	m.durations[limit] += duration
}

// getLimit returns "" before the first addTime.
func (m *limitMeter) getLimit() (limit string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, other := range slices.Sorted(maps.Keys(m.durations)) {
		if m.durations[other] > m.durations[limit] {
			limit = other
		}
	}
	return limit
}
