package script

import (
	"math"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/slotkv/slotkv/internal/redis/script/libm"
)

// maxSequenceLength bounds the array part of a table. gopher-lua allocates every
// element below a stored index, and keeps larger indexes in the hash part.
const maxSequenceLength = 1 << 20

func init() { lua.MaxArrayIndex = maxSequenceLength + 1 }

// concatenate implements the operator "..", reserving memory before it allocates.
func (in *interpreter) concatenate(state *lua.LState) int {
	for last := state.GetTop(); last > 1; {
		first := last + 1
		for first > 1 && lua.LVCanConvToString(state.Get(first-1)) {
			first--
		}
		if first < last {
			state.Replace(first, in.joinValues(state, last-first+1, "", func(index int) lua.LValue { return state.Get(first + index) }))
		} else {
			first = last - 1
			state.Replace(first, callBinaryMetamethod(state, "__concat", "concatenate", state.Get(first), state.Get(last)))
		}
		last = first
	}
	state.SetTop(1)
	return 1
}

// joinValues joins count strings or numbers.
func (in *interpreter) joinValues(state *lua.LState, count int, separator string, getValue func(index int) lua.LValue) lua.LValue {
	length := 0
	for index := range count {
		if text, isString := getValue(index).(lua.LString); isString {
			length += len(text) + len(separator)
		} else {
			length += maxNumberLength + len(separator)
		}
	}
	in.reserveBytes(state, length)
	var result strings.Builder
	result.Grow(length)
	for index := range count {
		if index > 0 {
			result.WriteString(separator)
		}
		switch value := getValue(index).(type) {
		case lua.LString:
			result.WriteString(string(value))
		case lua.LNumber:
			var digits [maxNumberLength]byte
			result.Write(appendNumber(digits[:0], float64(value)))
		}
	}
	return lua.LString(result.String())
}

func callBinaryMetamethod(state *lua.LState, event, operation string, left, right lua.LValue) lua.LValue {
	invalid := right
	for _, operand := range []lua.LValue{right, left} {
		if !lua.LVCanConvToString(operand) {
			invalid = operand
		}
	}
	for _, operand := range []lua.LValue{left, right} {
		if handler := state.GetMetaField(operand, event); handler != lua.LNil && operand.Type() != lua.LTString {
			return callFunction(state, handler, left, right)
		}
	}
	state.RaiseError("attempt to %s a %s value", operation, invalid.Type())
	return lua.LNil
}

// guardIndex returns its first argument, a key about to be stored in the table
// that is its second one, after reserveIndex.
func (in *interpreter) guardIndex(state *lua.LState) int {
	table, _ := state.Get(2).(*lua.LTable)
	in.reserveIndex(state, table, state.Get(1))
	state.SetTop(1)
	return 1
}

// reserveIndex accounts for storing key in table, which is nil for a value of another type.
func (in *interpreter) reserveIndex(state *lua.LState, table *lua.LTable, key lua.LValue) {
	const maxUnguardedIndex = 64
	number, isNumber := key.(lua.LNumber)
	if isNumber && table != nil && number >= 1 && number <= maxSequenceLength && number == lua.LNumber(int(number)) {
		in.checkLastGap(state, table, int(number))
	}
	if !isNumber || !(number > maxUnguardedIndex && number <= maxSequenceLength+1) {
		return
	}
	if table != nil && table.RawGetInt(int(number)-1) != lua.LNil {
		if number > maxSequenceLength {
			checkSequenceLength(state, getLength(table)+1)
		}
	} else if number <= maxSequenceLength {
		in.reserveBytes(state, int(number)*valueBytes)
	}
}

// checkLastGap refuses a store at index that would join the array part to the hash part, into which
// the length operator does not continue.
func (in *interpreter) checkLastGap(state *lua.LState, table *lua.LTable, index int) {
	if max(len(readTableArray(table)), index) < maxSequenceLength || table.RawGet(lua.LNumber(maxSequenceLength+1)) == lua.LNil {
		return
	}
	for distance := 1; distance < max(index, maxSequenceLength+1-index); distance++ {
		in.addSteps(1)
		for _, neighbor := range [...]int{index - distance, index + distance} {
			if neighbor >= 1 && neighbor <= maxSequenceLength && table.RawGetInt(neighbor) == lua.LNil {
				return
			}
		}
	}
	checkSequenceLength(state, maxSequenceLength+1)
}

func checkSequenceLength(state *lua.LState, length int) {
	if length > maxSequenceLength {
		state.RaiseError("table has more than %d consecutive elements", maxSequenceLength)
	}
}

// convertBound converts a bound of a numeric for loop, which may be a string.
func convertBound(state *lua.LState) int {
	if text, isString := state.Get(1).(lua.LString); isString {
		if number, ok := parseNumber(string(text)); ok {
			state.Push(lua.LNumber(number))
		}
	}
	return 1
}

// stringArithmetic holds the metamethods of strings. Without them, gopher-lua
// converts operands by Go's rules, under which "010" + 0 is 8.
var stringArithmetic = map[string]func(left, right float64) float64{
	"__add": func(left, right float64) float64 { return left + right },
	"__sub": func(left, right float64) float64 { return left - right },
	"__mul": func(left, right float64) float64 { return left * right },
	"__div": func(left, right float64) float64 { return left / right },
	"__mod": func(left, right float64) float64 { return left - float64(math.Floor(left/right)*right) },
	"__pow": func(left, right float64) float64 { return selectNaN(libm.Pow(left, right), left, right, invalidResult) },
	"__unm": func(operand, _ float64) float64 { return -operand },
}

func makeArithmeticMetamethod(event string) lua.LGFunction {
	compute := stringArithmetic[event]
	return func(state *lua.LState) int {
		left, right := state.Get(1), state.Get(state.GetTop())
		leftNumber, isLeftValid := convertToNumber(left)
		rightNumber, isRightValid := convertToNumber(right)
		if !isLeftValid || !isRightValid {
			return returnValues(state, callBinaryMetamethod(state, event, "perform arithmetic on", left, right))
		}
		return returnValues(state, lua.LNumber(compute(leftNumber, rightNumber)))
	}
}
