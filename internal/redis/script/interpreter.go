package script

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	lua "github.com/yuin/gopher-lua"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	maxCallDepth     = 1000
	maxRegisterCount = 64 << 10
	// maxRetainedBytes bounds the scratch memory of a pooled interpreter.
	maxRetainedBytes = 64 << 10
	// Scripts that wait for the CPU or the disk each hold an interpreter. Those beyond
	// maxUnchargedInterpreters are charged interpreterBytes, which include values not yet measured.
	maxUnchargedInterpreters = 16
	interpreterBytes         = 256 << 10
)

// Host executes the commands that a script calls.
type Host interface {
	// CallCommand executes args, which are valid only during the call, and writes
	// the reply. If it fails, it has changed nothing, and the error's text is
	// the RESP error.
	CallCommand(args [][]byte, reply *resp.Writer) error
}

// Invocation is one run of a program.
type Invocation struct {
	Program         *Program
	Keys, Arguments [][]byte
	Host            Host
	Limits          Limits
	// Scheduler, if set, may pause or abort the script.
	Scheduler Scheduler
	// Meter, if set, is charged for the interpreter, the script's values and the replies of its commands.
	Meter *membudget.Meter
}

// interpreter is a reusable Lua state. A script can modify nothing that a later
// one reaches: see sandbox.go.
type interpreter struct {
	limiter

	state           *lua.LState
	globals         *lua.LTable
	readOnly        map[*lua.LTable]*lua.LTable // proxy to contents
	keys, arguments *lua.LTable
	mainFunction    *lua.LFunction // of the last program
	entryPoint      *lua.LFunction

	// protectedThreads[i] runs the pcall at nesting depth i.
	protectedThreads []*lua.LState
	protectedDepth   int
	resumeDepth      int
	// isTainted prevents reuse after a coroutine or a Go panic, which may leave gopher-lua's threads inconsistent.
	isTainted bool

	host          Host
	hostCallDepth int
	commandArgs   [][]byte
	commandBytes  []byte
	commandReply  resp.Writer
	errorLine     int
	randomState   uint64 // set by math.randomseed
	jsonSettings  jsonSettings
	jsonNull      lua.LValue
}

// runningCount is the number of interpreters in use.
var runningCount atomic.Int32

var interpreterPool = sync.Pool{New: func() any { return newInterpreter() }}

func newInterpreter() *interpreter {
	in := newSandbox()
	in.indexBuiltins()
	in.clearRun()
	in.state.SetContext(&in.limiter)
	replaceMainLoop(in.state, &in.limiter)
	return in
}

func newSandbox() *interpreter {
	in := &interpreter{readOnly: map[*lua.LTable]*lua.LTable{}}
	in.limiter = limiter{Context: context.Background(), measureHeap: in.measureHeap, requestCheck: func() { in.isCheckDue.Store(true) }}
	in.state = lua.NewState(lua.Options{
		CallStackSize: maxCallDepth, RegistrySize: 128, RegistryGrowStep: 2048, RegistryMaxSize: maxRegisterCount, SkipOpenLibs: true,
	})
	recordAndPanic := in.recordAndPanic
	in.entryPoint = in.state.NewFunction(func(state *lua.LState) int {
		// PCall replaces this hook, and restores it afterwards. Its own message
		// handler is no alternative, because that fails when the stack is full.
		state.Panic = recordAndPanic
		state.Call(0, 1)
		return 1
	})
	in.installSandbox()
	return in
}

// Run runs a script and writes its result to reply. The text of an error is a
// RESP error; the caller then drops the script's effects and any partial reply.
func Run(invocation Invocation, reply *resp.Writer) error {
	defer runningCount.Add(-1)
	byteCount := 0
	if runningCount.Add(1) > maxUnchargedInterpreters {
		byteCount = interpreterBytes
	}
	for _, values := range [...][][]byte{invocation.Keys, invocation.Arguments} {
		for _, value := range values {
			byteCount += len(value)
		}
	}
	if !invocation.Meter.ChargeScratch(byteCount) {
		return membudget.ErrExhausted
	}
	in := interpreterPool.Get().(*interpreter)
	err := in.run(&invocation, reply)
	if in.hostCallDepth != 0 {
		// Lua caught a Go panic in the middle of a command.
		panic(fmt.Sprintf("script: a command panicked: %v", err))
	}
	if in.isReusable() {
		in.clearRun()
		interpreterPool.Put(in)
	}
	return err
}

func (in *interpreter) run(invocation *Invocation, reply *resp.Writer) error {
	in.host, in.errorLine, in.randomState, in.jsonSettings = invocation.Host, 0, unseededRandomState, defaultJSONSettings
	in.commandReply.Protocol, in.commandReply.Meter = resp.Protocol2, invocation.Meter
	in.start(invocation.Limits, invocation.Meter, invocation.Scheduler)
	defer in.finish()
	if max(len(invocation.Keys), len(invocation.Arguments)) > maxSequenceLength {
		return fmt.Errorf("ERR Script has more than %d keys or arguments", maxSequenceLength)
	}
	fillSequence(in.keys, invocation.Keys)
	fillSequence(in.arguments, invocation.Arguments)

	in.state.Push(in.entryPoint)
	in.state.Push(in.getMainFunction(invocation.Program))
	err := in.state.PCall(1, 1, nil)
	if err == nil && in.violation == nil {
		encoder := replyEncoder{in: in, reply: reply, maxLength: reply.Len() + in.limits.MemoryBytes}
		encoder.writeValue(in.state.Get(-1), 0)
	}
	if in.violation != nil {
		return in.violation
	}
	if err != nil {
		return in.describeError(in.getErrorValue(err))
	}
	return nil
}

func (in *interpreter) getMainFunction(program *Program) *lua.LFunction {
	if in.mainFunction == nil || in.mainFunction.Proto != program.chunk.Prototype {
		in.mainFunction = in.state.NewFunctionFromProto(program.chunk.Prototype)
		if !program.chunk.AssignsGlobals {
			// Such a program can only read its environment, so it needs no proxy.
			in.mainFunction.Env = in.globals
		}
	}
	return in.mainFunction
}

func (in *interpreter) isReusable() bool {
	isAbortedEarly := errors.Is(in.violation, errAborted) && in.chargedBytes <= maxRetainedBytes
	return (in.violation == nil || isAbortedEarly) && !in.isTainted && in.isSmall()
}

// isSmall reports whether the run left the scratch memory worth keeping.
func (in *interpreter) isSmall() bool {
	const maxRetainedThreads = 4
	byteCount := cap(in.commandBytes) + in.commandReply.Cap() + valueBytes*(cap(in.commandArgs)+len(readRegisters(in.state)))
	for _, thread := range in.protectedThreads {
		byteCount += valueBytes * len(readRegisters(thread))
	}
	return byteCount <= maxRetainedBytes && len(in.protectedThreads) <= maxRetainedThreads
}

func (in *interpreter) clearRun() {
	in.state.SetTop(0)
	in.host, in.commandReply.Meter = nil, nil
	in.keys, in.arguments = in.recycleSequence("KEYS", in.keys), in.recycleSequence("ARGV", in.arguments)
}

// recycleSequence empties the global table name, or replaces it if it is nil,
// large, or has gained a metatable or a hash part.
func (in *interpreter) recycleSequence(name string, table *lua.LTable) *lua.LTable {
	const initialCapacity, maxCapacity = 8, 256
	if table == nil || table.Metatable != lua.LNil || len(readTableKeyIndexes(table)) > 0 || cap(readTableArray(table)) > maxCapacity {
		table = in.state.CreateTable(initialCapacity, 0)
		in.globals.RawSetString(name, table)
		in.builtins[getBuiltinIndexes()[name]] = table
	}
	clearArray(table)
	return table
}

// fillSequence copies the bytes of all elements with one allocation.
func fillSequence(table *lua.LTable, elements [][]byte) {
	var joined strings.Builder
	length := 0
	for _, element := range elements {
		length += len(element)
	}
	joined.Grow(length)
	setArrayCapacity(table, len(elements))
	texts := make([]lua.LString, len(elements))
	for index, element := range elements {
		start := joined.Len()
		joined.Write(element)
		texts[index] = lua.LString(joined.String()[start:])
		table.RawSetInt(index+1, boxString(&texts[index]))
	}
}

// recordAndPanic raises the error on top of the stack, after noting its line.
func (in *interpreter) recordAndPanic(state *lua.LState) {
	const maxNativeFrames = 8
	for level := 0; level <= maxNativeFrames && in.errorLine <= 0; level++ {
		if frame, found := state.GetStack(level); found {
			_, _ = state.GetInfo("l", frame, lua.LNil) // Only an unknown option fails.
			in.errorLine = frame.CurrentLine
		}
	}
	// A nonempty trace keeps PCall from formatting one.
	panic(&lua.ApiError{Type: lua.ApiErrorRun, Object: state.Get(-1), StackTrace: "omitted"})
}

// getErrorValue returns the Lua value of an error of PCall.
func (in *interpreter) getErrorValue(err error) lua.LValue {
	luaError, _ := errors.AsType[*lua.ApiError](err)
	if luaError.Type == lua.ApiErrorPanic {
		in.isTainted = true
	}
	return cmp.Or[lua.LValue](luaError.Object, lua.LNil)
}

// describeError extends Valkey's text with the failed command and the rollback.
func (in *interpreter) describeError(value lua.LValue) error {
	const maxMessageLength = 4096
	message, outcome := "ERR "+value.String(), "The script was rolled back."
	if table, isTable := value.(*lua.LTable); isTable {
		message = "ERR unknown error"
		if text, isString := table.RawGetString(errorField).(lua.LString); isString {
			message = string(text)
		}
		if name, isString := table.RawGetString(commandField).(lua.LString); isString {
			outcome = fmt.Sprintf("Command '%.32s' failed and the script was rolled back.", string(name))
		}
	}
	message = message[:min(len(message), maxMessageLength)]
	return fmt.Errorf("%s script: on @%s:%d. %s", message, chunkName, max(in.errorLine, 1), outcome)
}
