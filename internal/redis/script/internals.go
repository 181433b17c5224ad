package script

import (
	"reflect"
	"unsafe"

	lua "github.com/yuin/gopher-lua"
)

// These unexported fields of gopher-lua are read by offset. A
// library version that lacks one fails at initialization.
var (
	valuesType = reflect.TypeFor[[]lua.LValue]()

	registersField       = findField(reflect.TypeFor[lua.LState](), "reg", nil)
	registerArrayField   = findField(registersField.Type.Elem(), "array", valuesType)
	currentFrameField    = findField(reflect.TypeFor[lua.LState](), "currentFrame", nil)
	resultCountField     = findField(currentFrameField.Type.Elem(), "NRet", reflect.TypeFor[int]())
	frameFunctionField   = findField(currentFrameField.Type.Elem(), "Fn", reflect.TypeFor[*lua.LFunction]())
	frameCounterField    = findField(currentFrameField.Type.Elem(), "Pc", reflect.TypeFor[int]())
	frameBaseField       = findField(currentFrameField.Type.Elem(), "LocalBase", reflect.TypeFor[int]())
	frameCallerField     = findField(currentFrameField.Type.Elem(), "Parent", currentFrameField.Type)
	tableArrayField      = findField(reflect.TypeFor[lua.LTable](), "array", valuesType)
	tableKeysField       = findField(reflect.TypeFor[lua.LTable](), "keys", valuesType)
	tableKeyIndexesField = findField(reflect.TypeFor[lua.LTable](), "k2i", reflect.TypeFor[map[lua.LValue]int]())
)

func findField(owner reflect.Type, name string, expectedType reflect.Type) *reflect.StructField {
	field, found := owner.FieldByName(name)
	if !found || (expectedType != nil && field.Type != expectedType) {
		panic("script: " + owner.String() + " has no field " + name + " of the expected type")
	}
	return &field
}

func readField[Value any](owner unsafe.Pointer, field *reflect.StructField) Value {
	return *(*Value)(unsafe.Add(owner, field.Offset))
}

// readRegisters returns a thread's whole stack, variable arguments included.
func readRegisters(thread *lua.LState) []lua.LValue {
	return readField[[]lua.LValue](readField[unsafe.Pointer](unsafe.Pointer(thread), registersField), registerArrayField)
}

// findOperand returns the register or constant of the running Lua function that operand names.
func findOperand(thread *lua.LState, operand int) *lua.LValue {
	const constantFlag = 1 << 8
	frame := getCurrentFrame(thread).address
	if operand >= constantFlag {
		return &readField[*lua.LFunction](frame, frameFunctionField).Proto.Constants[operand-constantFlag]
	}
	return &readRegisters(thread)[readField[int](frame, frameBaseField)+operand]
}

// isResultDiscarded reports whether the running Go function was called as a statement.
func isResultDiscarded(thread *lua.LState) bool {
	return getCurrentFrame(thread).getResultCount() == 0
}

// callFrame refers to an active call of a thread.
type callFrame struct{ address unsafe.Pointer }

func getCurrentFrame(thread *lua.LState) callFrame {
	return callFrame{readField[unsafe.Pointer](unsafe.Pointer(thread), currentFrameField)}
}

func (f callFrame) exists() bool { return f.address != nil }

func (f callFrame) getCaller() callFrame {
	return callFrame{readField[unsafe.Pointer](f.address, frameCallerField)}
}

// getResultCount returns the number of results that the caller expects, or lua.MultRet.
func (f callFrame) getResultCount() int { return readField[int](f.address, resultCountField) }

// getOpcode returns the opcode of the running instruction, or lua.OP_NOP for a Go function.
func (f callFrame) getOpcode() int {
	const opcodeShift = 26
	function := readField[*lua.LFunction](f.address, frameFunctionField)
	if function.IsG {
		return lua.OP_NOP
	}
	return int(function.Proto.Code[readField[int](f.address, frameCounterField)-1] >> opcodeShift)
}

// isAtCallInstruction is false for a Go function, and for the caller of a metamethod or an iterator.
func (f callFrame) isAtCallInstruction() bool {
	return f.getOpcode() == lua.OP_CALL || f.getOpcode() == lua.OP_TAILCALL
}

// readTableArray returns the array part of a table with its capacity.
func readTableArray(table *lua.LTable) []lua.LValue {
	return readField[[]lua.LValue](unsafe.Pointer(table), tableArrayField)
}

// setArrayCapacity requires a capacity of at least the array's length.
func setArrayCapacity(table *lua.LTable, capacity int) {
	if array := (*[]lua.LValue)(unsafe.Add(unsafe.Pointer(table), tableArrayField.Offset)); cap(*array) != capacity {
		*array = append(make([]lua.LValue, 0, capacity), *array...)
	}
}

// readTableKeys returns the keys of a table's hash part, which retains removed ones.
func readTableKeys(table *lua.LTable) []lua.LValue {
	return readField[[]lua.LValue](unsafe.Pointer(table), tableKeysField)
}

// readTableKeyIndexes returns the map from each of readTableKeys to its index. gopher-lua never iterates over it.
func readTableKeyIndexes(table *lua.LTable) map[lua.LValue]int {
	return readField[map[lua.LValue]int](unsafe.Pointer(table), tableKeyIndexesField)
}
