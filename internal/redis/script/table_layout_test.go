package script

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	lua "github.com/yuin/gopher-lua"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

func newLayoutState(t *testing.T) (*lua.LState, *limiter) {
	state, run := lua.NewState(), &limiter{Context: t.Context()}
	t.Cleanup(state.Close)
	state.SetContext(run)
	return state, run
}

func TestLayoutRetainsNoKeyAtWhichOnlyNilWasStored(t *testing.T) {
	state, _ := newLayoutState(t)
	for _, key := range []lua.LValue{lua.LString("absent"), state.NewTable()} {
		table := state.CreateTable(1, 0)
		recordStore(state, table, key, true)
		require.Len(t, findLayout(table).nodes, 1)
		require.Equal(t, absentKey(key.Type()), findLayout(table).nodes[0].key)
	}
}

func TestFrozenLayoutIsShiftedWithoutASearchForGaps(t *testing.T) {
	state, run := newLayoutState(t)
	table := state.CreateTable(0, 0)
	createLayout(table, run.getLayoutBudget(), false).isFrozen = true
	table.RawSetInt(100, lua.LTrue)
	require.Equal(t, 100, findShiftLimit(table, 1, 100))
}

func TestStoreBeyondAGapAllocatesTheArrayOnce(t *testing.T) {
	state, _ := newLayoutState(t)
	table := state.CreateTable(0, 0)
	recordStore(state, table, lua.LNumber(maxSequenceLength), false)
	require.Equal(t, maxSequenceLength, cap(readTableArray(table)))
	require.Zero(t, getArraySize(table))
}

func TestStoreOfNilAllocatesNoHashPartAndItsLayoutIsCharged(t *testing.T) {
	state, run := newLayoutState(t)
	run.remainingSteps, run.limits = math.MaxInt32, generousLimits
	require.NoError(t, state.DoString("local row = {1} row.note = nil return row"))
	require.True(t, reflect.ValueOf(state.Get(-1)).Elem().FieldByName("strdict").IsNil())
	run.recordHeapBytes(0)
	require.GreaterOrEqual(t, run.chargedBytes, hashPartBytes)
}

// Lua rehashes a queue whose length is a power of two at every store.
func TestLayoutOfAQueueTakesBoundedWork(t *testing.T) {
	const queueLength, storeCount = 1024, 100_000
	state, run := newLayoutState(t)
	table := state.CreateTable(0, 0)
	for index := 1; index <= storeCount; index++ {
		if index > queueLength {
			table.RawSetInt(index-queueLength, lua.LNil)
		}
		recordStore(state, table, lua.LNumber(index), false)
		table.RawSetInt(index, lua.LTrue)
	}
	require.Less(t, -run.remainingSteps, 10*storeCount)
}

func TestLayoutsOfDenseTablesDoNotCountAgainstTheMemoryLimit(t *testing.T) {
	source := "local t = {} for i = 1, 30000 do t[i] = {[1] = i, [2] = i} end return #t + #t[1] + #t[#t]"
	require.Equal(t, ":30004|", runSource(source, generousLimits, resp.Protocol2))
}

func TestHeapMeasurementDoesNotTriggerTheNext(t *testing.T) {
	const limitBytes = 1 << 30
	var allocations [][]byte
	run := limiter{limits: Limits{Timeout: time.Hour, MemoryBytes: limitBytes}, startTime: time.Now(), measureHeap: func() int {
		allocations = append(allocations, make([]byte, 2*limitBytes/smallHeapDivisor))
		return 0
	}}
	run.accountBytes(limitBytes, limitBytes/smallHeapDivisor)
	run.accountBytes(limitBytes, 0)
	measurementCount := len(allocations)
	require.Equal(t, 1, measurementCount)
}
