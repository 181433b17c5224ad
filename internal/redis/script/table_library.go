package script

import (
	lua "github.com/yuin/gopher-lua"
)

func (in *interpreter) defineTableLibrary() library {
	return library{functions: map[string]lua.LGFunction{
		"concat": in.joinTable,
		"getn":   func(state *lua.LState) int { return returnValues(state, lua.LNumber(getLength(state.CheckTable(1)))) },
		"insert": in.insertElement,
		"maxn":   in.findMaxIndex,
		"remove": in.removeElement,
		"sort":   in.sortTable,
	}}
}

func (in *interpreter) joinTable(state *lua.LState) int {
	table, separator := state.CheckTable(1), ""
	if state.Get(2) != lua.LNil {
		separator = checkString(state, 2)
	}
	first, last := checkOptionalInteger(state, 3, 1), checkOptionalInteger(state, 4, getLength(table))
	return returnValues(state, in.joinValues(state, max(last-first+1, 0), separator, func(index int) lua.LValue {
		value := table.RawGet(lua.LNumber(first + index))
		if !lua.LVCanConvToString(value) {
			state.RaiseError("invalid value (%s) at index %d in table for 'concat'", value.Type(), first+index)
		}
		return value
	}))
}

func (in *interpreter) insertElement(state *lua.LState) int {
	table := in.checkWritableTable(state, 1)
	end := getLength(table) + 1
	checkSequenceLength(state, end)
	position := end
	if state.GetTop() == 3 {
		position = checkInteger(state, 2)
	} else if state.GetTop() != 2 {
		state.RaiseError("wrong number of arguments to 'insert'")
	}
	if position < end {
		first := max(position, 1)
		in.reserveBytes(state, valueBytes*(end-first))
		index := end
		if index > first {
			in.copyElement(state, table, index-1, index)
			index--
		}
		// Each store outside the array part may change its size.
		for isShiftable := findShiftLimit(table, first, index) >= index; !isShiftable && index > max(first, getArraySize(table)); index-- {
			in.copyElement(state, table, index-1, index)
		}
		if array := readTableArray(table); index > first {
			copy(array[first:index], array[first-1:])
		}
		for index := first; index > position; index-- {
			in.copyElement(state, table, index-1, index)
		}
	}
	in.reserveIndex(state, table, lua.LNumber(position))
	recordStore(state, table, lua.LNumber(position), state.Get(-1) == lua.LNil)
	table.RawSetInt(position, state.Get(-1))
	return 0
}

func (in *interpreter) copyElement(state *lua.LState, table *lua.LTable, sourceIndex, targetIndex int) {
	if table.RawGetInt(targetIndex) == lua.LNil {
		in.countStep(state)
		recordStore(state, table, lua.LNumber(targetIndex), false)
	}
	table.RawSetInt(targetIndex, table.RawGet(lua.LNumber(sourceIndex)))
}

func (in *interpreter) removeElement(state *lua.LState) int {
	table := in.checkWritableTable(state, 1)
	length := getLength(table)
	position := checkOptionalInteger(state, 2, length)
	if position < 1 || position > length {
		return 0
	}
	in.reserveBytes(state, valueBytes*(length-position))
	array := readTableArray(table)
	removed := array[position-1]
	firstHashed := min(max(findShiftLimit(table, position, length)+1, position), length)
	copy(array[position-1:], array[position:firstHashed])
	for index := firstHashed; index < length; index++ {
		in.copyElement(state, table, index+1, index)
	}
	if array[length-1] = lua.LNil; length == len(array) {
		table.Remove(length)
	}
	return returnValues(state, removed)
}

func (in *interpreter) findMaxIndex(state *lua.LState) int {
	var largest lua.LNumber
	forEachPair(state.CheckTable(1), func(key, _ lua.LValue) {
		in.countStep(state)
		if number, isNumber := key.(lua.LNumber); isNumber {
			largest = max(largest, number)
		}
	})
	return returnValues(state, largest)
}
