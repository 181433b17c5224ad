package script

import (
	lua "github.com/yuin/gopher-lua"
)

// maxResumeDepth bounds the nesting of running coroutines, as Lua's C stack limit does.
const maxResumeDepth = 200

// coroutineContext is the context of a coroutine's thread. It records the pending call of yield,
// whose frame gopher-lua discards.
type coroutineContext struct {
	*limiter
	// resultCount is the number of results that the caller of yield expects, or lua.MultRet.
	resultCount int
	// isLastCall is set if the coroutine's function has tail-called yield, so that no frame is left to resume.
	isLastCall bool
}

func (in *interpreter) defineCoroutineLibrary(stock *lua.LTable) library {
	stockCreate, stockResume := getStockFunction(stock, "create"), getStockFunction(stock, "resume")
	create := func(state *lua.LState) int {
		if state.CheckFunction(1).IsG {
			state.ArgError(1, "Lua function expected")
		}
		in.isTainted = true
		in.reserveBytes(state, threadBytes)
		stockCreate(state)
		state.CheckThread(-1).SetContext(&coroutineContext{limiter: &in.limiter, resultCount: lua.MultRet})
		return 1
	}
	resume := func(state *lua.LState) int { return in.resumeCoroutine(state, stockResume) }
	resumeWrapped := func(state *lua.LState) int {
		state.Insert(state.Get(lua.UpvalueIndex(1)), 1)
		resultCount := resume(state)
		if state.Get(-resultCount) == lua.LFalse {
			state.Error(state.Get(-1), 0)
		}
		return resultCount - 1
	}
	return library{functions: map[string]lua.LGFunction{
		"create":  create,
		"resume":  resume,
		"running": func(state *lua.LState) int { return returnValues(state, in.getRunningCoroutine()) },
		"status":  func(state *lua.LState) int { return returnValues(state, getCoroutineStatus(state.CheckThread(1))) },
		"yield":   in.yieldCoroutine,
		"wrap": func(state *lua.LState) int {
			create(state)
			return returnValues(state, state.NewClosure(resumeWrapped, state.Get(-1)))
		},
	}}
}

func getCoroutineStatus(thread *lua.LState) lua.LString {
	switch {
	case thread.Dead:
		return "dead"
	case thread == thread.G.CurrentThread:
		return "running"
	case thread.Parent != nil:
		return "normal"
	}
	return "suspended"
}

func (in *interpreter) resumeCoroutine(state *lua.LState, stockResume lua.LGFunction) (resultCount int) {
	thread, current := state.CheckThread(1), state.G.CurrentThread
	// gopher-lua checks only the innermost coroutine, and would corrupt an outer one.
	if status := getCoroutineStatus(thread); status != "suspended" {
		return returnValues(state, lua.LFalse, "cannot resume "+status+" coroutine")
	}
	switch pending := thread.Context().(*coroutineContext); {
	case in.resumeDepth == maxResumeDepth:
		return returnValues(state, lua.LFalse, lua.LString("C stack overflow"))
	case pending.isLastCall:
		thread.Dead = true
		state.Replace(1, lua.LTrue)
		return state.GetTop()
	case pending.resultCount != lua.MultRet:
		// gopher-lua leaves Go's nil in the register of each missing result.
		state.SetTop(1 + pending.resultCount)
	}
	in.resumeDepth++
	defer func() {
		in.resumeDepth--
		// A stack overflow during the transfer of values leaves the switch of threads incomplete.
		if state.G.CurrentThread = current; resultCount == 0 {
			thread.Parent, thread.Dead = nil, true
		}
	}()
	return stockResume(state)
}

func (in *interpreter) yieldCoroutine(state *lua.LState) int {
	const requestsYield = -1
	pending, canYield := state.Context().(*coroutineContext)
	frame := getCurrentFrame(state)
	// gopher-lua would leave only the innermost of its nested instruction loops.
	for caller := frame.getCaller(); canYield && caller.exists(); caller = caller.getCaller() {
		in.addSteps(1)
		canYield = caller.isAtCallInstruction()
	}
	if !canYield {
		state.Error(lua.LString("attempt to yield across metamethod/C-call boundary"), 0)
	}
	pending.resultCount = frame.getResultCount()
	pending.isLastCall = !frame.getCaller().getCaller().exists() && frame.getCaller().getOpcode() == lua.OP_TAILCALL
	return requestsYield
}

// getRunningCoroutine never exposes a thread that outlives the run.
func (in *interpreter) getRunningCoroutine() lua.LValue {
	if in.resumeDepth > 0 {
		return in.state.G.CurrentThread
	}
	return lua.LNil
}
