package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRuleForDeadlines(t *testing.T) {
	const timeout, ms = 1800 * time.Millisecond, time.Millisecond
	now := time.Unix(100, 0)
	newClient := func(age time.Duration, isDelayed bool) clientDeadline {
		return clientDeadline{start: now.Add(-age), isDelayed: isDelayed}
	}
	for name, test := range map[string]struct {
		// age is the time since the arrival, and expected the time that is left.
		age, expected time.Duration
		in            deadlineInput
	}{
		"new request":                       {0, timeout, deadlineInput{timeout: timeout}},
		"wait for a predecessor":            {1000 * ms, 800 * ms, deadlineInput{timeout: timeout}},
		"answers add to no whole timeout":   {1700 * ms, 100 * ms, deadlineInput{timeout: timeout, answeredCount: 1000}},
		"answers return a stall":            {500 * ms, 150 * ms, deadlineInput{timeout: 450 * ms, answeredCount: 200}},
		"answers return at most a quarter":  {500 * ms, 450 * ms, deadlineInput{timeout: 450 * ms, answeredCount: 1000}},
		"wait for the client":               {9000 * ms, 1700 * ms, deadlineInput{timeout: timeout, resumedAt: now.Add(-100 * ms), resumedTimeout: timeout}},
		"behind a timeout of another shard": {timeout, 150 * ms, deadlineInput{timeout: timeout, followsTimeout: true}},
		"restart after a timeout":           {timeout, 450 * ms, deadlineInput{timeout: timeout, followsTimeout: true, resumedAt: now, resumedTimeout: timeout}},
		"restart shortens no timeout":       {800 * ms, 1150 * ms, deadlineInput{timeout: timeout, followsTimeout: true, resumedAt: now, resumedTimeout: timeout}},
		"shard that has timed out":          {0, 0, deadlineInput{answeredCount: 1000, followsTimeout: true}},

		"go-redis, early":         {0, timeout, deadlineInput{timeout: timeout, client: newClient(2000*ms, true), clientQuarterCount: deadlineQuarters}},
		"go-redis, before 4 s":    {0, 1050 * ms, deadlineInput{timeout: timeout, client: newClient(3000*ms, true), clientQuarterCount: deadlineQuarters}},
		"go-redis, healthy":       {0, 450 * ms, deadlineInput{timeout: timeout, client: newClient(5000*ms, false), clientQuarterCount: deadlineQuarters}},
		"go-redis, delayed":       {0, 0, deadlineInput{timeout: timeout, client: newClient(5000*ms, true), clientQuarterCount: deadlineQuarters}},
		"go-redis before 9.22":    {0, 0, deadlineInput{timeout: timeout, client: newClient(2500*ms, true), clientQuarterCount: shortDeadlineQuarters}},
		"go-redis, still waiting": {0, timeout, deadlineInput{timeout: timeout, client: newClient(13000*ms, true), clientQuarterCount: deadlineQuarters}},
		"other library, delayed":  {0, timeout, deadlineInput{timeout: timeout, client: newClient(5000*ms, true)}},
	} {
		test.in.now, test.in.requestTimeout, test.in.arrival = now, timeout, now.Add(-test.age)
		require.Equal(t, test.expected, computeDeadline(&test.in).Sub(now), name)
	}
}
