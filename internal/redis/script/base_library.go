package script

import (
	"strconv"
	"strings"
	"time"

	lua "github.com/yuin/gopher-lua"

	"github.com/slotkv/slotkv/internal/redis/script/compiler"
)

// maxProtectedDepth bounds nested calls of pcall, as Lua's C stack limit does.
const maxProtectedDepth = 200

func (in *interpreter) defineBaseLibrary(stock *lua.LTable) library {
	next := in.state.NewFunction(in.findNextPair)
	base := library{
		functions: map[string]lua.LGFunction{
			compiler.ConcatFunctionName: in.concatenate,
			compiler.IndexFunctionName:  in.guardIndex,
			compiler.BoundFunctionName:  convertBound,
			compiler.ModuloFunctionName: makeArithmeticMetamethod("__mod"),
			compiler.PowerFunctionName:  makeArithmeticMetamethod("__pow"),
			compiler.SizeFunctionName:   sizeTable,
			compiler.LengthFunctionName: measureLength,
			"collectgarbage":            func(state *lua.LState) int { return returnValues(state, lua.LNumber(0)) },
			"error":                     in.raiseScriptError,
			"assert":                    in.assertArgument,
			"select":                    selectArguments,
			"loadstring":                in.loadString,
			"pairs":                     func(state *lua.LState) int { return returnValues(state, next, state.CheckTable(1), lua.LNil) },
			"unpack":                    unpackSequence,
			"pcall":                     in.callProtected,
			"rawget":                    in.getRawField,
			"rawset":                    in.setRawField,
			"setmetatable":              in.setMetatable,
			"tonumber":                  convertArgumentToNumber,
			"tostring":                  convertArgumentToString,
			"xpcall":                    in.callWithHandler,
		},
		constants: map[string]lua.LValue{"next": next},
	}
	for _, name := range []string{"_VERSION", "getmetatable", "ipairs", "rawequal", "type"} {
		base.constants[name] = stock.RawGetString(name)
	}
	return base
}

func (in *interpreter) raiseScriptError(state *lua.LState) int {
	in.raiseAtLevel(state, state.Get(1), checkOptionalInteger(state, 2, 1))
	return 0
}

// raiseAtLevel prefixes a string or number with the position of the caller at level, unless that is 0.
func (in *interpreter) raiseAtLevel(state *lua.LState, value lua.LValue, level int) {
	if message, isText := convertToString(value); isText && level > 0 {
		if position := state.Where(level); position != "" && !strings.HasPrefix(position, "[G]") {
			in.reserveBytes(state, len(message))
			message = position + " " + message
		}
		value = lua.LString(message)
	}
	state.Error(value, 0)
}

func (in *interpreter) assertArgument(state *lua.LState) int {
	if lua.LVIsFalse(state.CheckAny(1)) {
		message := "assertion failed!"
		if state.Get(2) != lua.LNil {
			message = checkString(state, 2)
		}
		in.raiseAtLevel(state, lua.LString(message), 1)
	}
	return state.GetTop()
}

func selectArguments(state *lua.LState) int {
	if text, isString := state.Get(1).(lua.LString); isString && strings.HasPrefix(string(text), "#") {
		return returnValues(state, lua.LNumber(state.GetTop()-1))
	}
	index := checkInteger(state, 1)
	if index < 0 {
		index += state.GetTop()
	}
	if index < 1 {
		state.ArgError(1, "index out of range")
	}
	return max(state.GetTop()-index, 0)
}

func (in *interpreter) loadString(state *lua.LState) int {
	source := checkString(state, 1)
	// The syntax tree is much larger than the compiled code.
	in.reserveBytes(state, compiledFunctionBytes+4*compiledBytesPerSourceByte*min(len(source), MaxBodyBytes))
	chunk, err := compileChunk([]byte(source), "loadstring")
	if err != nil {
		return returnValues(state, lua.LNil, lua.LString(err.Error()))
	}
	function := state.NewFunctionFromProto(chunk.Prototype)
	function.Env = state.G.Global
	return returnValues(state, function)
}

// callOnThread calls the function at index 1 with argumentCount arguments and
// pushes true and its results, or returns its error. It uses another thread,
// because an error in gopher-lua closes the upvalues of every frame of its
// thread, which would detach the caller's local variables from their closures.
func (in *interpreter) callOnThread(state *lua.LState, argumentCount int) (resultCount int, failure lua.LValue) {
	if in.protectedDepth == maxProtectedDepth {
		return 0, lua.LString("C stack overflow")
	}
	if in.protectedDepth == len(in.protectedThreads) {
		thread, _ := in.state.NewThread()
		thread.SetContext(&in.limiter)
		replaceMainLoop(thread, &in.limiter)
		in.protectedThreads = append(in.protectedThreads, thread)
	}
	thread := in.protectedThreads[in.protectedDepth]
	defer func() {
		thread.SetTop(0)
		in.protectedDepth--
	}()
	in.protectedDepth++
	for index := 1; index <= 1+argumentCount; index++ {
		thread.Push(state.Get(index))
	}
	if err := thread.PCall(argumentCount, lua.MultRet, nil); err != nil {
		return 0, in.getErrorValue(err)
	}
	state.Push(lua.LTrue)
	for index := 1; index <= thread.GetTop(); index++ {
		state.Push(thread.Get(index))
	}
	return 1 + thread.GetTop(), nil
}

// callProtected is pcall. As in Valkey, it yields an error reply as its text.
func (in *interpreter) callProtected(state *lua.LState) int {
	state.CheckAny(1)
	resultCount, failure := in.callOnThread(state, state.GetTop()-1)
	if failure == nil {
		return resultCount
	}
	if table, isTable := failure.(*lua.LTable); isTable && table.RawGetString(errorField).Type() == lua.LTString {
		failure = table.RawGetString(errorField)
	}
	return returnValues(state, lua.LFalse, failure)
}

// callWithHandler is xpcall. The handler runs after the stack is unwound.
func (in *interpreter) callWithHandler(state *lua.LState) int {
	handler := state.CheckAny(2)
	resultCount, failure := in.callOnThread(state, 0)
	if failure == nil {
		return resultCount
	}
	state.SetTop(0)
	returnValues(state, handler, failure)
	if _, failure = in.callOnThread(state, 1); failure != nil {
		return returnValues(state, lua.LFalse, lua.LString("error in error handling"))
	}
	const firstResultIndex = 4 // after the handler, its argument and true
	return returnValues(state, lua.LFalse, state.Get(firstResultIndex))
}

func (in *interpreter) getRawField(state *lua.LState) int {
	return returnValues(state, in.checkReadableTable(state, 1).RawGet(state.CheckAny(2)))
}

func (in *interpreter) findNextPair(state *lua.LState) int {
	table, key := in.checkReadableTable(state, 1), state.Get(2)
	if key != lua.LNil && !mayHaveHeldKey(table, key) {
		return findPairAfterAbsentKey(state, table, key)
	}
	// LTable.Next skips a key of the hash part if table.remove has shortened the array below key.
	arrayLength := len(readTableArray(table))
	if index, isNumber := key.(lua.LNumber); isNumber && index > lua.LNumber(arrayLength) && index <= maxSequenceLength && index == lua.LNumber(int(index)) {
		if key = lua.LNumber(arrayLength); arrayLength == 0 {
			key = lua.LNil
		}
	}
	key, value := table.Next(key)
	if key == lua.LNil {
		return returnValues(state, lua.LNil)
	}
	return returnValues(state, key, value)
}

// findPairAfterAbsentKey accepts a key at which only nil was stored, because Lua gives that key a node.
func findPairAfterAbsentKey(state *lua.LState, table *lua.LTable, key lua.LValue) int {
	layout, index := findLayout(table), -1
	if layout != nil {
		if text, isString := key.(lua.LString); isString {
			state.Context().(layoutLimiter).addSteps(len(text) / maxBytesPerStep)
		}
		index = layout.findNodeIndex(newLayoutNode(key))
	}
	if index < 0 {
		state.RaiseError("invalid key to 'next'")
	}
	defer layout.reportSteps(state.Context().(layoutLimiter))
	for _, node := range layout.nodes[index+1:] {
		if layout.stepCount++; layout.hasValue(node) {
			return returnValues(state, node.key, table.RawGet(node.key))
		}
	}
	return returnValues(state, lua.LNil)
}

// mayHaveHeldKey is also true for a key that has been removed during a traversal.
func mayHaveHeldKey(table *lua.LTable, key lua.LValue) bool {
	if index, isNumber := key.(lua.LNumber); isNumber && index >= 1 && index <= lua.LNumber(cap(readTableArray(table))) && index == lua.LNumber(int(index)) {
		return true
	}
	_, isIndexed := readTableKeyIndexes(table)[key]
	return isIndexed
}

func unpackSequence(state *lua.LState) int {
	table := state.CheckTable(1)
	first, last := checkOptionalInteger(state, 2, 1), checkOptionalInteger(state, 3, getLength(table))
	for index := first; index <= last; index++ {
		state.Push(table.RawGet(lua.LNumber(index)))
	}
	return max(last-first+1, 0)
}

func (in *interpreter) setRawField(state *lua.LState) int {
	table, key, value := in.checkWritableTable(state, 1), state.CheckAny(2), state.CheckAny(3)
	in.reserveIndex(state, table, key)
	recordStore(state, table, key, value == lua.LNil)
	state.RawSet(table, key, value)
	return returnValues(state, table)
}

func (in *interpreter) setMetatable(state *lua.LState) int {
	table := in.checkWritableTable(state, 1)
	state.CheckTypes(2, lua.LTNil, lua.LTTable)
	if state.GetMetaField(table, "__metatable") != lua.LNil {
		state.RaiseError("cannot change a protected metatable")
	}
	table.Metatable = state.Get(2)
	return returnValues(state, table)
}

func convertArgumentToNumber(state *lua.LState) int {
	const minBase, maxBase = 2, 36
	value, base := state.CheckAny(1), checkOptionalInteger(state, 2, 10)
	if base == 10 {
		if number, ok := convertToNumber(value); ok {
			return returnValues(state, lua.LNumber(number))
		}
		return returnValues(state, lua.LNil)
	}
	if base < minBase || base > maxBase {
		state.ArgError(2, "base out of range")
	}
	digits := strings.Trim(checkString(state, 1), whitespace)
	// As strtoul does, this saturates a magnitude above 64 bits, and negates modulo 2^64.
	digits, isNegative := strings.CutPrefix(digits, "-")
	if !isNegative {
		digits = strings.TrimPrefix(digits, "+")
	}
	if base == 16 {
		digits = strings.TrimPrefix(strings.TrimPrefix(digits, "0x"), "0X")
	}
	integer, err := strconv.ParseUint(digits, base, 64)
	// ParseUint stops at an overflow, before a later invalid digit.
	validDigits := "0123456789abcdefghijklmnopqrstuvwxyz"[:base]
	if digits == "" || strings.TrimLeft(digits, validDigits+strings.ToUpper(validDigits)) != "" {
		return returnValues(state, lua.LNil)
	}
	if isNegative && err == nil {
		integer = -integer
	}
	return returnValues(state, lua.LNumber(integer))
}

func convertArgumentToString(state *lua.LState) int {
	if text, ok := convertToString(state.CheckAny(1)); ok {
		return returnValues(state, lua.LString(text))
	}
	return returnValues(state, state.ToStringMeta(state.Get(1)))
}

// processStart is the origin of os.clock. The CPU time of the process would count other clients' work.
var processStart = time.Now()

func defineOSLibrary() library {
	return library{functions: map[string]lua.LGFunction{
		"clock": func(state *lua.LState) int {
			return returnValues(state, lua.LNumber(time.Since(processStart).Seconds()))
		},
	}}
}
