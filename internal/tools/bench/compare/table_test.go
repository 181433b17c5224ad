package compare

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableDividesByTheBestPeer(t *testing.T) {
	values := map[string][]float64{"slotkv": {30, 90, 60}, "baseline": {1}, "valkey": {20}, "redis": {40, 40}}
	table := Table{
		Guarantees: map[string]string{"slotkv": "a", "baseline": "a", "valkey": "b", "redis": "b", "kvrocks": "b"},
		Rows:       []*Row{{Benchmark: "set-p1", Label: "rate", Values: values}, {Benchmark: "cutovers", Label: "stall", IsLowerBetter: true, Values: values}},
		Failures:   []Failure{{Run: "cutovers.kvrocks.1", System: "kvrocks"}},
	}
	var text strings.Builder
	table.WriteText(&text)
	require.Contains(t, text.String(), "set-p1: rate\t60 (30-90)\t1.00\t20\t40 (40-40)\t-\t1.50x\n")
	require.Contains(t, text.String(), "\t3.0x\n")
	require.NoError(t, table.Check())
	table.Failures = append(table.Failures, Failure{Run: "cutovers.slotkv.1", System: "slotkv"})
	require.ErrorContains(t, table.Check(), "cutovers.slotkv.1")
}

func TestTargetsSelectBenchmarks(t *testing.T) {
	selected, err := Config{Targets: []string{"t3", "T2", "get-p16"}}.selectBenchmarks()
	require.NoError(t, err)
	require.Len(t, selected, 2)
	require.Equal(t, "bulk-migration", selected[0].name)
	_, err = Config{Targets: []string{"T9"}}.selectBenchmarks()
	require.ErrorContains(t, err, `unknown target "T9"`)
	_, err = Config{Systems: []string{"baseline"}}.selectSystems(selected[0])
	require.ErrorContains(t, err, "baseline binary")
}
