package script

import (
	"maps"
	"slices"
	"sync"

	lua "github.com/yuin/gopher-lua"
)

// A builtin is a global, or a field of a library such as "redis.call". No script can change one, so
// the compiler replaces its lookups by its index, which is the same in all interpreters.
var (
	builtinIndexes     map[string]int
	builtinIndexesOnce sync.Once
)

func getBuiltinIndexes() map[string]int {
	builtinIndexesOnce.Do(func() {
		builtinIndexes = map[string]int{}
		for index, name := range slices.Sorted(maps.Keys(newSandbox().collectBuiltins())) {
			builtinIndexes[name] = index
		}
	})
	return builtinIndexes
}

func (in *interpreter) collectBuiltins() map[string]lua.LValue {
	values := map[string]lua.LValue{"KEYS": lua.LNil, "ARGV": lua.LNil}
	in.globals.ForEach(func(name, value lua.LValue) {
		values[name.String()] = value
		if proxy, _ := value.(*lua.LTable); in.readOnly[proxy] != nil && in.readOnly[proxy] != in.globals {
			in.readOnly[proxy].ForEach(func(field, value lua.LValue) { values[name.String()+"."+field.String()] = value })
		}
	})
	return values
}

func (in *interpreter) indexBuiltins() {
	in.builtins = make([]lua.LValue, len(getBuiltinIndexes()))
	for name, value := range in.collectBuiltins() {
		in.builtins[getBuiltinIndexes()[name]] = value
	}
}

// builtinSource is the context of every thread.
type builtinSource interface{ getBuiltin(index int) lua.LValue }

func (l *limiter) getBuiltin(index int) lua.LValue { return l.builtins[index] }
