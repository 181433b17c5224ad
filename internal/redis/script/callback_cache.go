package script

import (
	"slices"

	lua "github.com/yuin/gopher-lua"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	// An interpreter keeps up to maxCachedCallbackCount functions of libraries, which save it the run of their top level.
	maxCachedCallbackCount = 32
	// maxCallbackBytes bounds the estimated size of the values that one of them captures.
	maxCallbackBytes = 8 << 10
	closureBytes     = 128
)

// callbackKey names a function of one revision of a library.
type callbackKey struct {
	program *Program
	name    string
}

// cacheCallback keeps callback unless a call could change something that it reaches, or the top level has changed a setting of the run.
// It precedes the first call.
func (in *interpreter) cacheCallback(key callbackKey, callback lua.LValue) {
	check := immutabilityCheck{in: in, remainingBytes: maxCallbackBytes}
	hasDefaultSettings := in.randomState == unseededRandomState && in.jsonSettings == defaultJSONSettings && in.commandReply.Protocol == resp.Protocol2
	if !hasDefaultSettings || !check.isImmutable(callback) {
		return
	}
	if len(in.callbacks) == maxCachedCallbackCount || in.callbacks == nil {
		in.callbacks = map[callbackKey]lua.LValue{}
	}
	in.callbacks[key] = callback
}

type immutabilityCheck struct {
	in             *interpreter
	visited        []*lua.LFunction
	remainingBytes int
}

func (c *immutabilityCheck) isImmutable(value lua.LValue) bool {
	switch typed := value.(type) {
	case *lua.LNilType, lua.LBool, lua.LNumber:
		return true
	case lua.LString:
		c.remainingBytes -= len(typed)
		return c.remainingBytes >= 0
	case *lua.LTable:
		return c.in.readOnly[typed] != nil
	case *lua.LFunction:
		if typed.IsG { // Others, such as the result of string.gmatch, have state.
			return slices.Contains(c.in.builtins, value)
		} else if slices.Contains(c.visited, typed) {
			return true
		}
		c.visited, c.remainingBytes = append(c.visited, typed), c.remainingBytes-closureBytes
		return c.remainingBytes >= 0 && !assignsUpvalue(typed.Proto) &&
			!slices.ContainsFunc(typed.Upvalues, func(upvalue *lua.Upvalue) bool { return !upvalue.IsClosed() || !c.isImmutable(upvalue.Value()) })
	default:
		return false
	}
}

func assignsUpvalue(prototype *lua.FunctionProto) bool {
	return slices.ContainsFunc(prototype.Code, func(code uint32) bool { return instruction(code).getOpcode() == lua.OP_SETUPVAL }) ||
		slices.ContainsFunc(prototype.FunctionPrototypes, assignsUpvalue)
}
