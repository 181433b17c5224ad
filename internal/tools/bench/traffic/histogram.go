package traffic

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	maxLatency = 10 * time.Minute
	// significantDigits keeps a histogram at 24 KB, with an error below 1%.
	significantDigits = 2
)

// Histogram holds latencies with microsecond resolution. The zero value is empty.
// Its text form is a compressed HdrHistogram.
type Histogram struct{ values *hdrhistogram.Histogram }

func (h *Histogram) allocate() *hdrhistogram.Histogram {
	if h.values == nil {
		h.values = hdrhistogram.New(1, maxLatency.Microseconds(), significantDigits)
	}
	return h.values
}

// Record adds one latency.
func (h *Histogram) Record(latency time.Duration) {
	// Only a value outside the range fails.
	_ = h.allocate().RecordValue(min(max(latency, 0), maxLatency).Microseconds())
}

// Add adds all latencies of other.
func (h *Histogram) Add(other Histogram) {
	if other.Count() > 0 {
		h.allocate().Merge(other.values)
	}
}

// Count returns the number of latencies.
func (h Histogram) Count() int64 {
	if h.values == nil {
		return 0
	}
	return h.values.TotalCount()
}

// GetMillis returns the latency at percentile, from 0 to 100, or 0 if h is empty.
func (h Histogram) GetMillis(percentile float64) float64 {
	if h.Count() == 0 {
		return 0
	}
	return float64(h.values.ValueAtPercentile(percentile)) / 1000
}

func (h *Histogram) moveTo(destination *Histogram) {
	if h.Count() > 0 {
		destination.Add(*h)
		h.values.Reset()
	}
}

// MarshalText implements encoding.TextMarshaler.
func (h Histogram) MarshalText() ([]byte, error) {
	if h.Count() == 0 {
		return nil, nil
	}
	return h.values.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.values = nil
	if len(text) > 0 {
		h.values, err = hdrhistogram.Decode(text)
	}
	return err
}
