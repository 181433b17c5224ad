package hlc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadingsOpenAndCloseInexactIntervals(t *testing.T) {
	const second = Timestamp(time.Second / time.Microsecond)
	makeReading := func(seconds, from, to, previousStep Timestamp) Reading {
		return Reading{seconds * second, true, Step{from * second, to * second, previousStep * second}}
	}
	const logged = 100 * second
	open, ahead := InexactIntervals{{ID: 90 * second, First: 90 * second}}, InexactIntervals{{ID: logged, First: 10 * second}}
	for name, test := range map[string]struct {
		intervals InexactIntervals
		reading   Reading
		// expected is nil for no change.
		expected InexactIntervals
	}{
		"exact":                {nil, makeReading(200, 0, 0, 0), nil},
		"within MaxOffset":     {nil, makeReading(95, 0, 0, 0), nil},
		"unconfirmed":          {nil, Reading{Time: logged}, InexactIntervals{{logged + 1, logged + 1, 0}}},
		"still unconfirmed":    {open, Reading{Time: logged}, nil},
		"confirmed":            {open, makeReading(200, 0, 0, 0), InexactIntervals{{90 * second, 90 * second, 200 * second}}},
		"step ahead":           {nil, makeReading(200, 101, 199, 0), InexactIntervals{{logged + 1, logged + 1, 200 * second}}},
		"earlier step ahead":   {nil, makeReading(200, 10, 50, 0), nil},
		"log ahead":            {nil, makeReading(50, 0, 0, 0), InexactIntervals{{logged + 1, 50 * second, 0}}},
		"step back":            {nil, makeReading(50, 100, 49, 10), InexactIntervals{{logged + 1, 10 * second, 0}}},
		"almost caught up":     {ahead, makeReading(98, 100, 49, 10), nil},
		"caught up":            {ahead, makeReading(101, 100, 49, 10), InexactIntervals{{logged, 10 * second, 101 * second}}},
		"corrected wrong step": {ahead, makeReading(120, 60, 119, 108), InexactIntervals{{logged, logged, 120 * second}}},
	} {
		actual, isChanged := test.intervals.ObserveReading(test.reading, logged, logged)
		require.Equal(t, test.expected != nil, isChanged, name)
		if isChanged {
			require.Equal(t, test.expected, actual, name)
		}
	}
}
