package script

import (
	"errors"
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const (
	// maxNumberLength bounds the output of appendNumber.
	maxNumberLength = 24
	whitespace      = " \t\n\v\f\r"
)

// appendNumber formats number as Lua 5.1 does, with "%.14g".
func appendNumber(dst []byte, number float64) []byte {
	switch {
	case number == math.Trunc(number) && math.Abs(number) < 1e14 && (number != 0 || !math.Signbit(number)):
		return strconv.AppendInt(dst, int64(number), 10)
	case math.IsNaN(number) || math.IsInf(number, 0):
		return append(dst, formatNonFinite(number)...)
	}
	return strconv.AppendFloat(dst, number, 'g', 14, 64)
}

func formatNonFinite(number float64) string {
	text := "inf"
	if math.IsNaN(number) {
		text = "nan"
	}
	if math.Signbit(number) {
		return "-" + text
	}
	return text
}

// parseNumber accepts what C's strtod does, surrounded by optional whitespace.
func parseNumber(text string) (number float64, ok bool) {
	if integer, isDecimal := parseShortDecimal(text); isDecimal {
		return float64(integer), true
	}
	text, _, _ = strings.Cut(text, "\x00") // Lua reads it as a C string.
	text = strings.Trim(text, whitespace)
	if strings.ContainsAny(text, "xX") && !strings.ContainsAny(text, "pP") {
		text += "p0"
	}
	number, err := strconv.ParseFloat(text, 64)
	return number, (err == nil || errors.Is(err, strconv.ErrRange)) && !strings.Contains(text, "_")
}

func parseShortDecimal(text string) (integer int64, ok bool) {
	const maxExactDigits = 15
	if len(text) == 0 || len(text) > maxExactDigits {
		return 0, false
	}
	for index := range len(text) {
		if !isDigit(text[index]) {
			return 0, false
		}
		integer = 10*integer + int64(text[index]-'0')
	}
	return integer, true
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func convertToNumber(value lua.LValue) (number float64, ok bool) {
	switch typed := value.(type) {
	case lua.LNumber:
		return float64(typed), true
	case lua.LString:
		return parseNumber(string(typed))
	}
	return 0, false
}

func convertToString(value lua.LValue) (text string, ok bool) {
	switch typed := value.(type) {
	case lua.LString:
		return string(typed), true
	case lua.LNumber:
		return string(appendNumber(nil, float64(typed))), true
	}
	return "", false
}

// truncateToInteger converts as C does on x86-64, where Go leaves the result of
// an overflow to the platform.
func truncateToInteger(number float64) int64 {
	if !(math.Abs(number) < math.MaxInt64) {
		return math.MinInt64
	}
	return int64(number)
}

// The check functions return argument index with Lua 5.1's coercions, or raise an error.

func checkNumber(state *lua.LState, index int) float64 {
	// One call can convert thousands of long strings.
	if state.Get(index).Type() == lua.LTString && state.Context().Done() != nil {
		state.RaiseError("%s", state.Context().Err())
	}
	number, ok := convertToNumber(state.Get(index))
	if !ok {
		state.TypeError(index, lua.LTNumber)
	}
	return number
}

// checkInteger saturates at 32 bits, so that callers can add and multiply results.
func checkInteger(state *lua.LState, index int) int {
	number := checkNumber(state, index)
	if math.IsNaN(number) {
		return 0
	}
	return int(max(min(number, math.MaxInt32), math.MinInt32))
}

func checkOptionalInteger(state *lua.LState, index, fallback int) int {
	if state.Get(index) == lua.LNil {
		return fallback
	}
	return checkInteger(state, index)
}

func checkString(state *lua.LState, index int) string {
	text, ok := convertToString(state.Get(index))
	if !ok {
		state.TypeError(index, lua.LTString)
	}
	return text
}

func returnValues(state *lua.LState, values ...lua.LValue) int {
	for _, value := range values {
		state.Push(value)
	}
	return len(values)
}

// callFunction calls function and returns its first result.
func callFunction(state *lua.LState, function lua.LValue, arguments ...lua.LValue) lua.LValue {
	state.Push(function)
	state.Call(returnValues(state, arguments...), 1)
	result := state.Get(-1)
	state.Pop(1)
	return result
}

// forEachPair visits a table in the order of pairs, which unlike LTable.ForEach
// is deterministic.
func forEachPair(table *lua.LTable, visit func(key, value lua.LValue)) {
	for key, value := table.Next(lua.LNil); key != lua.LNil; key, value = table.Next(key) {
		visit(key, value)
	}
}

// measureTable returns the number of pairs in table, and its largest key if all
// keys are positive integers, or else -1.
func measureTable(table *lua.LTable) (pairCount, maxIndex int) {
	forEachPair(table, func(key, _ lua.LValue) {
		pairCount++
		number, isNumber := key.(lua.LNumber)
		if !isNumber || number < 1 || number > math.MaxInt32 || number != lua.LNumber(int(number)) {
			maxIndex = -1
		} else if maxIndex >= 0 {
			maxIndex = max(maxIndex, int(number))
		}
	})
	return pairCount, maxIndex
}

// newSingleFieldTable returns {name = value}, the form of most typed replies.
func newSingleFieldTable(state *lua.LState, name string, value lua.LValue) *lua.LTable {
	table := state.CreateTable(0, 1)
	table.RawSetString(name, value)
	return table
}

// sliceString returns text[start:end] without keeping a long text reachable,
// which the memory limit would not see.
func (in *interpreter) sliceString(state *lua.LState, text string, start, end int) lua.LValue {
	const maxSharedBytes = 256
	if len(text) <= maxSharedBytes {
		return lua.LString(text[start:end])
	}
	in.reserveBytes(state, end-start)
	return lua.LString(strings.Clone(text[start:end]))
}
