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

// isResultDiscarded reports whether the running Go function was called as a statement.
func isResultDiscarded(thread *lua.LState) bool {
	return readField[int](readField[unsafe.Pointer](unsafe.Pointer(thread), currentFrameField), resultCountField) == 0
}

// readTableArray returns the array part of a table with its capacity.
func readTableArray(table *lua.LTable) []lua.LValue {
	return readField[[]lua.LValue](unsafe.Pointer(table), tableArrayField)
}

// readTableKeys returns the keys of a table's hash part, which retains removed ones.
func readTableKeys(table *lua.LTable) []lua.LValue {
	return readField[[]lua.LValue](unsafe.Pointer(table), tableKeysField)
}

// readTableKeyIndexes returns the map from each of readTableKeys to its index. gopher-lua never iterates over it.
func readTableKeyIndexes(table *lua.LTable) map[lua.LValue]int {
	return readField[map[lua.LValue]int](unsafe.Pointer(table), tableKeyIndexesField)
}
