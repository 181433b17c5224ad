package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

func TestGeoSearchOfALargeSetIsBounded(t *testing.T) {
	// The members exceed one run of the sorter. Their distance from (0, 0) grows with their index.
	const memberCount = 6000
	executor := commandtest.NewExecutor(t)
	getMember := func(index int) string { return fmt.Sprint(index, strings.Repeat("x", 2000)) }
	for index := range memberCount {
		executor.Do("geoadd", "{t}points", fmt.Sprint(float64(index+1)/100), "0", getMember(index))
	}
	const area = " {t}points fromlonlat 0 0 byradius 9000 km "
	executor.Require(strings.TrimSpace("geosearchstore {t}all"+area), fmt.Sprint(memberCount))
	require.True(t, executor.Do("zrange", "{t}points", "0", "-1", "withscores") == executor.Do("zrange", "{t}all", "0", "-1", "withscores"))
	executor.Require("geosearchstore {t}far"+area+"desc count 5000 storedist", "5000")
	executor.Require("zrank {t}far "+getMember(1000), "0")
	executor.Require("zrank {t}far "+getMember(memberCount-1), "4999")

	executor.SetMemoryBudget(&membudget.Budget{LimitBytes: 2 << 20})
	require.Equal(t, executor.Do("zrevrange", "{t}points", "0", "2"), executor.Do(strings.Fields("geosearch"+area+"desc count 3")...))
	require.Regexp(t, "^OOM", executor.Do(strings.Fields("geosearch"+area)...))
}

func TestGeoSearchFindsTheEdgesOfTheMap(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Require("geoadd source 180 85.05112878 corner -180 85.05 west 0 85 beyond-the-pole", "3")
	require.Equal(t, executor.Do("zrange", "source", "0", "-1"), executor.Do("georadiusbymember", "source", "west", "1200", "km"))
}
