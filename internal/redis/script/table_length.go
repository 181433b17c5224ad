package script

import (
	"math"
	"slices"

	lua "github.com/yuin/gopher-lua"
)

// The length of a table with gaps may be any index that is followed by nil. Which one Lua 5.1 returns
// depends on the size of its array part, which leaves out sparse keys. gopher-lua's array holds them all. Its
// capacity is that size until a store adds a key to Lua's hash part. The table then gets a tableLayout, within maxLayoutBytes.
// See journal/lua-math-and-length.md.

// A table lists its layout like a key that has been removed. In its index of keys, where no script can reach it,
// layoutIndexKey maps to that position.
var layoutIndexKey lua.LValue = new(lua.LUserData)

// findLayout returns nil for a table without a layout.
func findLayout(table *lua.LTable) *tableLayout {
	keys, indexes := readTableKeys(table), readTableKeyIndexes(table)
	if len(indexes) == len(keys) {
		return nil
	}
	return keys[indexes[layoutIndexKey]].(*lua.LUserData).Value.(*tableLayout)
}

// createLayout assumes that a constructor has stored the keys of the table's hash part.
func createLayout(table *lua.LTable, budget *layoutBudget, isBudgeted bool) *tableLayout {
	keys := readTableKeys(table)
	layout := &tableLayout{table: table, arraySize: cap(readTableArray(table)), isFrozen: !budget.admitRehash(len(keys)), isBudgeted: isBudgeted}
	if !layout.isFrozen {
		layout.resize(layout.arraySize, len(keys))
		for _, key := range keys {
			layout.tryInsert(newLayoutNode(key))
		}
	}
	holder := &lua.LUserData{Value: layout}
	table.RawSetH(holder, lua.LTrue)
	table.RawSetH(holder, lua.LNil)
	readTableKeyIndexes(table)[layoutIndexKey] = len(keys)
	return layout
}

// recordStore precedes a store at key. isRemoval is set if the value is nil.
func recordStore(state *lua.LState, table *lua.LTable, key lua.LValue, isRemoval bool) {
	if number, _ := key.(lua.LNumber); key == lua.LNil || math.IsNaN(float64(number)) {
		return
	}
	if text, isString := key.(lua.LString); isString && len(text) <= maxUnchargedKeyBytes && table.RawGetString(string(text)) != lua.LNil {
		return
	}
	layout, run := findLayout(table), state.Context().(layoutLimiter)
	if array, index := readTableArray(table), findArrayIndex(key); layout == nil {
		isInArray := index != 0 && index <= maxSequenceLength
		switch {
		case isInArray && index <= cap(array):
			return
		case isInArray && index == len(array)+1 && len(readTableKeys(table)) == 0 && !slices.Contains(array, lua.LNil):
			setArrayCapacity(table, roundUpToPowerOfTwo(index))
			return
		case table.RawGet(key) != lua.LNil:
			return
		}
		// Without a layout, an index beyond a gap would count as part of the array.
		isBudgeted := run.getLayoutBudget().tryCharge(hashPartBytes)
		if !isBudgeted && (!isInArray || index == len(array)+1) {
			return
		}
		layout = createLayout(table, run.getLayoutBudget(), isBudgeted)
	}
	// gopher-lua fills a gap by appending, which would allocate five times the array.
	if index := findArrayIndex(key); index > 2*cap(readTableArray(table)) && index <= maxSequenceLength {
		setArrayCapacity(table, index)
	}
	if layout.isFrozen || table.RawGet(key) != lua.LNil {
		return
	}
	if text, _ := key.(lua.LString); len(text) > maxUnchargedKeyBytes && !run.getLayoutBudget().tryCharge(len(text)) {
		layout.nodes, layout.isFrozen = nil, true
		return
	}
	node := newLayoutNode(key)
	if isRemoval && key.Type() != lua.LTNumber {
		node.key = absentKey(key.Type())
	}
	layout.addNode(node, run.getLayoutBudget())
	layout.reportSteps(run)
}

// layoutLimiter is implemented by the context of each thread.
type layoutLimiter interface {
	addSteps(stepCount int)
	getLayoutBudget() *layoutBudget
}

// findShiftLimit returns the index up to which moving the elements from first to last cannot change the layout.
func findShiftLimit(table *lua.LTable, first, last int) int {
	arraySize, array := getArraySize(table), readTableArray(table)
	if layout := findLayout(table); layout != nil && layout.isFrozen && last <= len(array) {
		return last
	}
	if arraySize < last && last <= len(array) && !slices.ContainsFunc(array[first-1:last], func(value lua.LValue) bool { return value == lua.LNil }) {
		return last
	}
	return arraySize
}

func getArraySize(table *lua.LTable) int {
	if layout := findLayout(table); layout != nil {
		return layout.arraySize
	}
	return cap(readTableArray(table))
}

// sizeTable receives an empty table, and the numbers of its constructor's elements and keyed fields.
func sizeTable(state *lua.LState) int {
	// Lua's instruction keeps four significant bits of each number.
	roundUp := func(count int) int {
		exponent := 0
		for ; count >= 16; exponent++ {
			count = (count + 1) / 2
		}
		return count << exponent
	}
	table, arraySize, keyedCount := state.CheckTable(1), roundUp(state.CheckInt(2)), roundUp(state.CheckInt(3))
	budget := state.Context().(layoutLimiter).getLayoutBudget()
	if setArrayCapacity(table, arraySize); keyedCount > 0 && budget.tryCharge(hashPartBytes+keyedCount*layoutNodeBytes) {
		createLayout(table, budget, true).resize(arraySize, keyedCount)
	}
	return 0
}

// getLength returns 0 or the index of a value, such that the next index holds nil.
func getLength(table *lua.LTable) int {
	presentIndex, absentIndex := 0, getArraySize(table)
	if absentIndex == 0 || table.RawGetInt(absentIndex) != lua.LNil {
		for presentIndex, absentIndex = absentIndex, absentIndex+1; table.RawGetInt(absentIndex) != lua.LNil; {
			presentIndex, absentIndex = absentIndex, 2*absentIndex
		}
	}
	for absentIndex-presentIndex > 1 {
		if middle := (presentIndex + absentIndex) / 2; table.RawGetInt(middle) == lua.LNil {
			absentIndex = middle
		} else {
			presentIndex = middle
		}
	}
	return presentIndex
}

// measureLength implements the operator "#".
func measureLength(state *lua.LState) int {
	switch operand := state.Get(1).(type) {
	case lua.LString:
		state.Push(lua.LNumber(len(operand)))
	case *lua.LTable:
		state.Push(lua.LNumber(getLength(operand)))
	default:
		state.RaiseError("attempt to get length of a %s value", operand.Type())
	}
	return 1
}
