package script

import (
	"unsafe"

	lua "github.com/yuin/gopher-lua"

	"github.com/slotkv/slotkv/internal/redis/script/compiler"
)

// mainLoop runs the calls of a thread until baseFrame returns.
type mainLoop func(thread *lua.LState, baseFrame unsafe.Pointer)

// replaceMainLoop follows SetContext. The stock loop selects on a channel before each instruction.
func replaceMainLoop(thread *lua.LState, l *limiter) {
	field := (*mainLoop)(unsafe.Add(unsafe.Pointer(thread), mainLoopField.Offset))
	stock, registers := *field, getRegisterFile(thread)
	*field = func(thread *lua.LState, baseFrame unsafe.Pointer) {
		if getCurrentFrame(thread).function.IsG {
			stock(thread, baseFrame)
			return
		}
		for {
			frame := getCurrentFrame(thread)
			word := instruction(frame.function.Proto.Code[frame.counter])
			frame.counter++
			l.countStep(thread)
			switch target := frame.localBase + word.getA(); word.getOpcode() {
			case lua.OP_MOVE:
				registers.setValue(target, registers.values[frame.localBase+word.getB()])
			case lua.OP_LOADK:
				registers.setValue(target, frame.function.Proto.Constants[word.getBx()])
			case compiler.OpLoadBuiltin:
				registers.setValue(target, l.builtins[word.getBx()])
			default:
				if instructionHandlers[word.getOpcode()](thread, word, baseFrame) == 1 {
					return
				}
			}
		}
	}
}
