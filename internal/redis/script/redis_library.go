package script

import (
	"errors"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

// The fields of an error table. commandField is set only on raised errors.
const (
	errorField   = "err"
	commandField = "command"
)

// replyError is an error whose text is a RESP error reply.
type replyError string

func (e replyError) Error() string { return string(e) }

func (in *interpreter) defineRedisLibrary() library {
	returnNothing := func(*lua.LState) int { return 0 }
	return library{
		functions: map[string]lua.LGFunction{
			"call":         func(state *lua.LState) int { return in.callCommand(state, true) },
			"pcall":        func(state *lua.LState) int { return in.callCommand(state, false) },
			"error_reply":  in.buildErrorReply,
			"status_reply": in.buildStatusReply,
			"sha1hex":      in.computeSHA1,
			"setresp":      in.selectProtocol,
			// Effects are always replicated, and a script must not write to the node's log.
			"replicate_commands": func(state *lua.LState) int { return returnValues(state, lua.LTrue) },
			"set_repl":           returnNothing,
			"log":                returnNothing,
			"debug":              returnNothing,
			"breakpoint":         func(state *lua.LState) int { return returnValues(state, lua.LFalse) },
		},
		constants: map[string]lua.LValue{
			"LOG_DEBUG": lua.LNumber(0), "LOG_VERBOSE": lua.LNumber(1), "LOG_NOTICE": lua.LNumber(2), "LOG_WARNING": lua.LNumber(3),
			"REPL_NONE": lua.LNumber(0), "REPL_AOF": lua.LNumber(1), "REPL_SLAVE": lua.LNumber(2), "REPL_REPLICA": lua.LNumber(2), "REPL_ALL": lua.LNumber(3),
			"REDIS_VERSION": lua.LString("7.4.0"), "REDIS_VERSION_NUM": lua.LNumber(0x070400), "SERVER_NAME": lua.LString("slotkv"),
		},
	}
}

func (in *interpreter) callCommand(state *lua.LState, raisesErrors bool) int {
	err := in.collectCommandArgs(state)
	if err == nil {
		in.commandReply.Reset()
		in.hostCallDepth++
		in.unlockThread() // The command may park its coroutine, which a locked thread forbids.
		err = in.host.CallCommand(in.commandArgs, &in.commandReply)
		in.hostCallDepth--
		if err != nil {
			in.checkClock() // It also detects an abort. After a slow command, checkTimer forces a check.
		}
		if errors.Is(err, ErrTimeLimit) {
			in.failOnTime()
		} else if errors.Is(err, ErrInternal) {
			in.violation, in.remainingSteps = err, 0
		}
	}
	if err == nil && isResultDiscarded(state) {
		return 0
	} else if err == nil {
		encoded := in.commandReply.Bytes()
		in.reserveBytes(state, len(encoded))
		decoder := replyDecoder{in: in, state: state, unread: encoded}
		return returnValues(state, decoder.readValue())
	}
	failure := newSingleFieldTable(state, errorField, lua.LString(err.Error()))
	if raisesErrors {
		if name, isString := state.Get(1).(lua.LString); isString {
			failure.RawSetString(commandField, name)
		}
		state.Error(failure, 0)
	}
	return returnValues(state, failure)
}

// collectCommandArgs copies the call's arguments into commandArgs.
func (in *interpreter) collectCommandArgs(state *lua.LState) error {
	if state.GetTop() == 0 {
		return replyError("ERR Please specify at least one argument for this call")
	}
	in.commandArgs, in.commandBytes = in.commandArgs[:0], in.commandBytes[:0]
	for index := 1; index <= state.GetTop(); index++ {
		start := len(in.commandBytes)
		switch value := state.Get(index).(type) {
		case lua.LString:
			in.checkPendingBytes(state, start+len(value))
			in.commandBytes = append(in.commandBytes, value...)
		case lua.LNumber:
			// Adding zero turns negative zero into zero. The text may be a stored member or field, so its digits must never change.
			in.commandBytes = resp.AppendShortestFloat(in.commandBytes, float64(value)+0)
		default:
			return replyError("ERR Command arguments must be strings or integers")
		}
		in.commandArgs = append(in.commandArgs, in.commandBytes[start:len(in.commandBytes):len(in.commandBytes)])
	}
	return nil
}

func (in *interpreter) buildErrorReply(state *lua.LState) int {
	message := "ERR wrong number or type of arguments"
	if text, isString := state.Get(1).(lua.LString); isString && state.GetTop() == 1 {
		in.reserveBytes(state, len(text))
		// The first word of a longer message is its error code.
		if message = strings.TrimPrefix(string(text), "-"); !strings.Contains(message, " ") {
			message = "ERR " + message
		}
	}
	return returnValues(state, newSingleFieldTable(state, errorField, lua.LString(strings.Trim(message, "\r\n"))))
}

func (in *interpreter) buildStatusReply(state *lua.LState) int {
	if state.Get(1).Type() != lua.LTString || state.GetTop() != 1 {
		state.SetTop(0)
		return in.buildErrorReply(state)
	}
	return returnValues(state, newSingleFieldTable(state, "ok", state.Get(1)))
}

func raiseReplyError(state *lua.LState, message string) {
	state.Error(newSingleFieldTable(state, errorField, lua.LString(message)), 0)
}

func (in *interpreter) computeSHA1(state *lua.LState) int {
	if state.GetTop() != 1 {
		raiseReplyError(state, "ERR wrong number of arguments")
	}
	text, _ := convertToString(state.Get(1))
	in.reserveBytes(state, len(text))
	digest := ComputeDigest([]byte(text))
	return returnValues(state, lua.LString(digest[:]))
}

func (in *interpreter) selectProtocol(state *lua.LState) int {
	version, _ := convertToNumber(state.Get(1))
	if version != resp.Protocol2 && version != resp.Protocol3 {
		raiseReplyError(state, "ERR RESP version must be 2 or 3.")
	}
	in.commandReply.Protocol = int(version)
	return 0
}
