package script

import (
	"reflect"
	"sort"
	"unsafe"

	lua "github.com/yuin/gopher-lua"
)

// Approximate sizes of gopher-lua's objects.
const (
	valueBytes     = 16
	tableBytes     = 96
	hashPartBytes  = 1024
	hashEntryBytes = 96
	functionBytes  = 64
	threadBytes    = 96 << 10
	// frameBytes is the Go stack of a call that a metamethod or a library function has made.
	frameBytes = 1 << 10
	// Only strings above sharedStringBytes are counted once when shared.
	sharedStringBytes = 64
)

// heapMeter sums the sizes of the values that are reachable from its roots.
type heapMeter struct {
	byteCount int
	visited   map[unsafe.Pointer]struct{}
	pending   []lua.LValue
}

// measureHeap returns the approximate size of the running script's values.
func (in *interpreter) measureHeap() int {
	meter := heapMeter{visited: map[unsafe.Pointer]struct{}{}}
	meter.addValue(in.state)
	meter.addValue(in.keys)
	meter.addValue(in.arguments)
	for _, thread := range in.protectedThreads[:in.protectedDepth] {
		meter.addValue(thread)
	}
	for len(meter.pending) > 0 {
		last := len(meter.pending) - 1
		object := meter.pending[last]
		meter.pending = meter.pending[:last]
		meter.addContents(object)
	}
	return meter.byteCount
}

func (m *heapMeter) markVisited(address unsafe.Pointer) (isFirstVisit bool) {
	previousCount := len(m.visited)
	m.visited[address] = struct{}{}
	return len(m.visited) > previousCount
}

func (m *heapMeter) addValue(value lua.LValue) {
	switch typed := value.(type) {
	case lua.LNumber:
		m.byteCount += valueBytes / 2
	case lua.LString:
		if len(typed) <= sharedStringBytes || m.markVisited(unsafe.Pointer(unsafe.StringData(string(typed)))) {
			m.byteCount += valueBytes + len(typed)
		}
	case *lua.LTable, *lua.LFunction, *lua.LState:
		if m.markVisited(reflect.ValueOf(value).UnsafePointer()) {
			m.pending = append(m.pending, value)
		}
	}
}

func (m *heapMeter) addValues(values []lua.LValue) {
	m.byteCount += valueBytes * cap(values)
	for _, value := range values {
		m.addValue(value)
	}
}

func (m *heapMeter) addContents(object lua.LValue) {
	switch typed := object.(type) {
	case *lua.LTable:
		m.byteCount += tableBytes
		m.addValue(typed.Metatable)
		m.addValues(readTableArray(typed))
		keys := readTableKeys(typed)
		m.addValues(keys)
		for _, key := range keys {
			m.addValue(typed.RawGetH(key))
		}
		keyCount := len(keys)
		if layout := findLayout(typed); layout != nil && layout.isBudgeted {
			keyCount--
		}
		if keyCount > 0 {
			m.byteCount += hashPartBytes + hashEntryBytes*keyCount
		}
	case *lua.LFunction:
		m.byteCount += functionBytes * (1 + len(typed.Upvalues))
		for _, upvalue := range typed.Upvalues {
			if upvalue != nil {
				m.addValue(upvalue.Value())
			}
		}
		if typed.Proto != nil && m.markVisited(unsafe.Pointer(typed.Proto)) {
			m.byteCount += estimateCompiledBytes(typed.Proto, len(typed.Proto.Code))
			m.addValues(typed.Proto.Constants)
		}
	case *lua.LState:
		callDepth := sort.Search(maxCallDepth, func(level int) bool {
			_, isActive := typed.GetStack(level)
			return !isActive
		})
		m.byteCount += threadBytes + frameBytes*callDepth
		m.addValues(readRegisters(typed))
		// A coroutine that has not started holds its function only in its frame.
		if frame, found := typed.GetStack(-1); found {
			function, _ := typed.GetInfo("f", frame, lua.LNil)
			m.addValue(function)
		}
	}
}
