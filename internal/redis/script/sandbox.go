package script

import (
	lua "github.com/yuin/gopher-lua"
)

// library is the contents of one library table.
type library struct {
	functions map[string]lua.LGFunction
	constants map[string]lua.LValue
}

// installSandbox builds the script environment from an allowlist. Scripts see
// every shared table through a read-only proxy with a protected metatable, and
// have no function that changes an environment or a built-in type's metatable.
func (in *interpreter) installSandbox() {
	state := in.state
	for _, open := range []lua.LGFunction{lua.OpenBase, lua.OpenCoroutine} {
		callFunction(state, state.NewFunction(open))
	}
	stock := state.G.Global

	in.jsonNull = state.NewUserData()
	in.globals = in.buildTable(in.defineBaseLibrary(stock))
	for name, contents := range map[string]library{
		"bit":       defineBitLibrary(),
		"cjson":     in.defineJSONLibrary(&in.jsonSettings),
		"cmsgpack":  in.defineMessagePackLibrary(),
		"coroutine": in.defineCoroutineLibrary(stock.RawGetString("coroutine").(*lua.LTable)),
		"math":      in.defineMathLibrary(),
		"os":        defineOSLibrary(),
		"redis":     in.defineRedisLibrary(),
		"string":    in.defineStringLibrary(),
		"struct":    in.defineStructLibrary(),
		"table":     in.defineTableLibrary(),
	} {
		in.globals.RawSetString(name, in.makeReadOnly(in.buildTable(contents)))
	}
	in.globals.RawSetString("server", in.globals.RawGetString("redis"))
	in.globals.Metatable = newSingleFieldTable(state, "__index", state.NewFunction(raiseMissingGlobal))
	environment := in.makeReadOnly(in.globals)
	in.globals.RawSetString("_G", environment)
	state.G.Global, state.Env = environment, environment

	stringMetatable := newSingleFieldTable(state, "__index", in.readOnly[in.globals.RawGetString("string").(*lua.LTable)])
	stringMetatable.RawSetString("__metatable", in.makeReadOnly(newSingleFieldTable(state, "__index", in.globals.RawGetString("string"))))
	for event := range stringArithmetic {
		stringMetatable.RawSetString(event, state.NewFunction(makeArithmeticMetamethod(event)))
	}
	state.SetMetatable(lua.LString(""), stringMetatable)
}

func (in *interpreter) buildTable(contents library) *lua.LTable {
	table := in.state.SetFuncs(in.state.CreateTable(0, len(contents.functions)), contents.functions)
	for name, value := range contents.constants {
		table.RawSetString(name, value)
	}
	return table
}

func (in *interpreter) makeReadOnly(contents *lua.LTable) *lua.LTable {
	metatable := newSingleFieldTable(in.state, "__index", contents)
	metatable.RawSetString("__newindex", in.state.NewFunction(raiseReadOnly))
	metatable.RawSetString("__metatable", lua.LFalse)
	proxy := in.state.CreateTable(0, 0)
	proxy.Metatable = metatable
	in.readOnly[proxy] = contents
	return proxy
}

// checkReadableTable returns argument index, or its contents if it is a proxy.
// The result must not reach the script.
func (in *interpreter) checkReadableTable(state *lua.LState, index int) *lua.LTable {
	table := state.CheckTable(index)
	if table.Metatable != lua.LNil && in.readOnly[table] != nil {
		return in.readOnly[table]
	}
	return table
}

// checkWritableTable returns argument index for a function that bypasses metatables.
func (in *interpreter) checkWritableTable(state *lua.LState, index int) *lua.LTable {
	table := state.CheckTable(index)
	if table.Metatable != lua.LNil && in.readOnly[table] != nil {
		raiseReadOnly(state)
	}
	return table
}

func raiseReadOnly(state *lua.LState) int {
	state.RaiseError("Attempt to modify a readonly table")
	return 0
}

func raiseMissingGlobal(state *lua.LState) int {
	state.RaiseError("Script attempted to access nonexistent global variable '%s'", state.Get(2).String())
	return 0
}

func getStockFunction(stock *lua.LTable, name string) lua.LGFunction {
	return stock.RawGetString(name).(*lua.LFunction).GFunction
}
