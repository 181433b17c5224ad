package script

import (
	"math/bits"

	lua "github.com/yuin/gopher-lua"
)

// The length of a table with gaps may be any index that is followed by nil. Which one Lua 5.1 returns
// depends on the size of its array part, which leaves out sparse keys. gopher-lua's array holds them all,
// so a table records Lua's sizes from the first store beyond a gap. See journal/lua-math-and-length.md.

// tableLayout is how Lua 5.1 would hold a table.
type tableLayout struct {
	arraySize int
	// freeNodeCount is the number of integer keys that the hash part takes before a rehash, plus the
	// number of the table's other keys.
	freeNodeCount int
}

// These keys hold a tableLayout in a table's index of keys, where no script can reach them.
var arraySizeKey, freeNodeCountKey lua.LValue = new(lua.LUserData), new(lua.LUserData)

func findLayout(table *lua.LTable) (layout tableLayout, isSparse bool) {
	indexes := readTableKeyIndexes(table)
	if len(indexes) == len(readTableKeys(table)) {
		return layout, false
	}
	return tableLayout{indexes[arraySizeKey], indexes[freeNodeCountKey]}, true
}

func saveLayout(table *lua.LTable, layout tableLayout) {
	table.RawSetH(arraySizeKey, lua.LNil) // This only allocates the index.
	indexes := readTableKeyIndexes(table)
	indexes[arraySizeKey], indexes[freeNodeCountKey] = layout.arraySize, layout.freeNodeCount
}

func roundUpToPowerOfTwo(count int) int {
	if count == 0 {
		return 0
	}
	return 1 << bits.Len(uint(count-1))
}

// inferArraySize is for a table without a layout. A constructor allocates exactly, and appends double.
func inferArraySize(array []lua.LValue) int {
	if len(array) == cap(array) {
		return len(array)
	}
	return roundUpToPowerOfTwo(len(array))
}

// recordStore precedes a store at index.
func (in *interpreter) recordStore(table *lua.LTable, index int) {
	array := readTableArray(table)
	layout, isSparse := findLayout(table)
	if !isSparse {
		if index <= len(array)+1 {
			return
		}
		layout = tableLayout{inferArraySize(array), roundUpToPowerOfTwo(len(readTableKeys(table)))}
	}
	if index > layout.arraySize && table.RawGetInt(index) == lua.LNil {
		if layout.freeNodeCount--; layout.freeNodeCount < len(readTableKeys(table)) {
			in.addSteps(len(array) / valueBytes)
			layout = computeLayout(array, index, len(readTableKeys(table)))
		}
	}
	saveLayout(table, layout)
}

// computeLayout returns the result of a rehash: the array part is the largest power of two that is more than half full.
func computeLayout(array []lua.LValue, newIndex, otherKeyCount int) (layout tableLayout) {
	var countsByExponent [bits.UintSize]int
	countsByExponent[bits.Len(uint(newIndex-1))]++
	for index, value := range array {
		if value != lua.LNil {
			countsByExponent[bits.Len(uint(index))]++
		}
	}
	integerCount, arrayCount := 0, 0
	for exponent, count := range countsByExponent {
		if integerCount += count; count > 0 && integerCount > 1<<exponent/2 {
			layout.arraySize, arrayCount = 1<<exponent, integerCount
		}
	}
	hashedCount := integerCount - arrayCount
	layout.freeNodeCount = roundUpToPowerOfTwo(hashedCount+otherKeyCount) - hashedCount
	return layout
}

// getLength returns 0 or the index of a value, such that the next index holds nil.
func getLength(table *lua.LTable) int {
	array := readTableArray(table)
	layout, isSparse := findLayout(table)
	if !isSparse {
		if len(array) == 0 || array[len(array)-1] != lua.LNil {
			return len(array)
		}
		layout.arraySize = inferArraySize(array)
	}
	presentIndex, absentIndex := 0, layout.arraySize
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
