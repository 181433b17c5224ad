package script

import (
	"math"
	"unsafe"

	lua "github.com/yuin/gopher-lua"

	"github.com/slotkv/slotkv/internal/redis/script/compiler"
)

// instructionHandler executes one instruction of gopher-lua's virtual machine.
type instructionHandler func(thread *lua.LState, word instruction, baseFrame unsafe.Pointer) int

// instructionHandlers is indexed by opcode.
//
//go:linkname instructionHandlers github.com/yuin/gopher-lua.jumpTable
var instructionHandlers [lua.OP_NOP + 1]instructionHandler

type instruction uint32

func (i instruction) getOpcode() int { return int(i >> 26) }
func (i instruction) getBx() int     { return int(i) & 0x3ffff }
func (i instruction) getA() int      { return int(i>>18) & 0xff }
func (i instruction) getB() int      { return int(i) & 0x1ff }
func (i instruction) getC() int      { return int(i>>9) & 0x1ff }

// init adds one instruction, and wraps the instructions whose results differ from those of Lua 5.1.
func init() {
	instructionHandlers[compiler.OpLoadBuiltin] = loadBuiltin
	for opcode, event := range map[int]string{lua.OP_ADD: "__add", lua.OP_SUB: "__sub", lua.OP_MUL: "__mul", lua.OP_DIV: "__div"} {
		instructionHandlers[opcode] = wrapArithmetic(instructionHandlers[opcode], stringArithmetic[event])
	}
	for _, opcode := range []int{lua.OP_SETTABLE, lua.OP_SETTABLEKS} {
		instructionHandlers[opcode] = wrapStore(instructionHandlers[opcode])
	}
	instructionHandlers[lua.OP_SETLIST] = wrapListStore(instructionHandlers[lua.OP_SETLIST])
}

func loadBuiltin(thread *lua.LState, word instruction, _ unsafe.Pointer) int {
	getRegisterFile(thread).setValue(getCurrentFrame(thread).localBase+word.getA(), thread.Context().(builtinSource).getBuiltin(word.getBx()))
	return 0
}

// wrapArithmetic keeps a result of -0, which gopher-lua replaces by its preallocated 0.
func wrapArithmetic(stock instructionHandler, compute func(left, right float64) float64) instructionHandler {
	return func(thread *lua.LState, word instruction, baseFrame unsafe.Pointer) int {
		left, isLeftNumber := (*findOperand(thread, word.getB())).(lua.LNumber)
		right, isRightNumber := (*findOperand(thread, word.getC())).(lua.LNumber)
		status := stock(thread, word, baseFrame)
		if result := compute(float64(left), float64(right)); result == 0 && math.Signbit(result) && isLeftNumber && isRightNumber {
			*findOperand(thread, word.getA()) = lua.LNumber(result)
		}
		return status
	}
}

func wrapStore(stock instructionHandler) instructionHandler {
	return func(thread *lua.LState, word instruction, baseFrame unsafe.Pointer) int {
		key := *findOperand(thread, word.getB())
		table, _ := (*findOperand(thread, word.getA())).(*lua.LTable)
		for depth := 0; table != nil && table.Metatable != lua.LNil && depth < lua.MaxTableGetLoop; depth++ {
			handler := thread.GetMetaField(table, "__newindex")
			if handler == lua.LNil || table.RawGet(key) != lua.LNil {
				break
			}
			table, _ = handler.(*lua.LTable)
		}
		if table != nil {
			isRemoval := *findOperand(thread, word.getC()) == lua.LNil
			recordStore(thread, table, key, isRemoval)
			// gopher-lua would allocate a hash part, which heapMeter does not count while it has no key.
			if name, isString := key.(lua.LString); isRemoval && isString && table.RawGetString(string(name)) == lua.LNil && thread.GetMetaField(table, "__newindex") == lua.LNil {
				return 0
			}
		}
		return stock(thread, word, baseFrame)
	}
}

// wrapListStore gives a constructor that ends with multiple values an array part of exactly their number.
func wrapListStore(stock instructionHandler) instructionHandler {
	return func(thread *lua.LState, word instruction, baseFrame unsafe.Pointer) int {
		table := (*findOperand(thread, word.getA())).(*lua.LTable)
		layout, arraySize := findLayout(table), cap(readTableArray(table))
		lastIndex := (word.getC()-1)*lua.FieldsPerFlush + thread.GetTop() - (word.getA() + 1)
		status := stock(thread, word, baseFrame)
		if length := len(readTableArray(table)); layout == nil && length > arraySize {
			setArrayCapacity(table, length)
		} else if layout != nil && word.getB() == 0 && lastIndex > layout.arraySize {
			layout.resize(lastIndex, len(layout.nodes))
		}
		return status
	}
}
