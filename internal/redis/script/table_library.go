package script

import (
	"sort"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

func (in *interpreter) defineTableLibrary() library {
	return library{functions: map[string]lua.LGFunction{
		"concat": in.joinTable,
		"getn":   func(state *lua.LState) int { return returnValues(state, lua.LNumber(state.CheckTable(1).Len())) },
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
	first, last := checkOptionalInteger(state, 3, 1), checkOptionalInteger(state, 4, table.Len())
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
	end := table.Len() + 1
	checkSequenceLength(state, end)
	switch state.GetTop() {
	case 2:
		table.RawSetInt(end, state.Get(2))
	case 3:
		position := checkInteger(state, 2)
		in.reserveIndex(state, table, lua.LNumber(position))
		in.reserveBytes(state, valueBytes*max(end-max(position, 1), 0))
		table.Insert(position, state.Get(3))
	default:
		state.RaiseError("wrong number of arguments to 'insert'")
	}
	return 0
}

func (in *interpreter) removeElement(state *lua.LState) int {
	table := in.checkWritableTable(state, 1)
	length := table.Len()
	position := checkOptionalInteger(state, 2, length)
	if position < 1 || position > length {
		return 0
	}
	in.reserveBytes(state, valueBytes*(length-position))
	return returnValues(state, table.Remove(position))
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

func (in *interpreter) sortTable(state *lua.LState) int {
	table, comparator := in.checkWritableTable(state, 1), state.OptFunction(2, nil)
	// The comparator may change the table, so a copy is sorted.
	in.reserveBytes(state, valueBytes*table.Len())
	elements := make([]lua.LValue, table.Len())
	for index := range elements {
		elements[index] = table.RawGetInt(index + 1)
	}
	isLess := func(left, right lua.LValue) bool {
		in.countStep(state)
		if comparator != nil {
			return lua.LVAsBool(callFunction(state, comparator, left, right))
		}
		leftText, isLeftString := left.(lua.LString)
		if rightText, isRightString := right.(lua.LString); isLeftString && isRightString {
			return strings.Compare(string(leftText), string(rightText)) < 0
		}
		return state.LessThan(left, right)
	}

	sort.Slice(elements, func(left, right int) bool { return isLess(elements[left], elements[right]) })
	for index, element := range elements {
		table.RawSetInt(index+1, element)
	}
	return 0
}
