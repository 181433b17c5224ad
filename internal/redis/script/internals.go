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
	currentFrameField    = findField(reflect.TypeFor[lua.LState](), "currentFrame", nil)
	mainLoopField        = findField(reflect.TypeFor[lua.LState](), "mainLoop", nil)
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

// registerFile and callFrame have the layout of the first fields of two unexported types, whose names are their tags.
type (
	registerFile struct {
		values []lua.LValue `lua:"array"`
		top    int          `lua:"top"`
	}
	callFrame struct {
		_           int            `lua:"Idx"`
		function    *lua.LFunction `lua:"Fn"`
		caller      *callFrame     `lua:"Parent"`
		counter     int            `lua:"Pc"`
		_           int            `lua:"Base"`
		localBase   int            `lua:"LocalBase"`
		_           int            `lua:"ReturnBase"`
		_           int            `lua:"NArgs"`
		resultCount int            `lua:"NRet"`
	}
)

func init() {
	for mirror, original := range map[reflect.Type]reflect.Type{
		reflect.TypeFor[registerFile](): registersField.Type.Elem(), reflect.TypeFor[callFrame](): currentFrameField.Type.Elem(),
	} {
		for field := range mirror.Fields() {
			if found := findField(original, field.Tag.Get("lua"), nil); found.Offset != field.Offset || found.Type.Kind() != field.Type.Kind() {
				panic("script: " + original.String() + " has another layout at field " + found.Name)
			}
		}
	}
}

func getRegisterFile(thread *lua.LState) *registerFile {
	return readField[*registerFile](unsafe.Pointer(thread), registersField)
}

// setValue takes a register of the running function, for which its call has made room.
func (r *registerFile) setValue(index int, value lua.LValue) {
	r.values[index], r.top = value, max(r.top, index+1)
}

// readRegisters returns a thread's whole stack, variable arguments included.
func readRegisters(thread *lua.LState) []lua.LValue { return getRegisterFile(thread).values }

// findOperand returns the register or constant of the running Lua function that operand names.
func findOperand(thread *lua.LState, operand int) *lua.LValue {
	const constantFlag = 1 << 8
	frame := getCurrentFrame(thread)
	if operand >= constantFlag {
		return &frame.function.Proto.Constants[operand-constantFlag]
	}
	return &readRegisters(thread)[frame.localBase+operand]
}

// isResultDiscarded reports whether the running Go function was called as a statement.
func isResultDiscarded(thread *lua.LState) bool {
	return getCurrentFrame(thread).getResultCount() == 0
}

func getCurrentFrame(thread *lua.LState) *callFrame {
	return readField[*callFrame](unsafe.Pointer(thread), currentFrameField)
}

func (f *callFrame) exists() bool { return f != nil }

func (f *callFrame) getCaller() *callFrame { return f.caller }

// getResultCount returns the number of results that the caller expects, or lua.MultRet.
func (f *callFrame) getResultCount() int { return f.resultCount }

// getOpcode returns the opcode of the running instruction, or lua.OP_NOP for a Go function.
func (f *callFrame) getOpcode() int {
	if f.function.IsG {
		return lua.OP_NOP
	}
	return instruction(f.function.Proto.Code[f.counter-1]).getOpcode()
}

// isAtCallInstruction is false for a Go function, and for the caller of a metamethod or an iterator.
func (f *callFrame) isAtCallInstruction() bool {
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

func clearArray(table *lua.LTable) {
	array := (*[]lua.LValue)(unsafe.Add(unsafe.Pointer(table), tableArrayField.Offset))
	clear(*array)
	*array = (*array)[:0]
}

// boxString is lua.LValue(*text) without an allocation. *text must never change.
func boxString(text *lua.LString) (value lua.LValue) {
	value = lua.LString("")
	(*[2]unsafe.Pointer)(unsafe.Pointer(&value))[1] = unsafe.Pointer(text)
	return value
}

// readTableKeys returns the keys of a table's hash part, which retains removed ones.
func readTableKeys(table *lua.LTable) []lua.LValue {
	return readField[[]lua.LValue](unsafe.Pointer(table), tableKeysField)
}

// readTableKeyIndexes returns the map from each of readTableKeys to its index. gopher-lua never iterates over it.
func readTableKeyIndexes(table *lua.LTable) map[lua.LValue]int {
	return readField[map[lua.LValue]int](unsafe.Pointer(table), tableKeyIndexesField)
}
