package script

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	libraryChunkName = "user_function"
	// NoWritesFlag makes a function read-only.
	NoWritesFlag = "no-writes"
	// maxLibraryFunctionCount and maxDescriptionBytes bound the memory of a registry, which no meter covers.
	maxLibraryFunctionCount = 1000
	maxDescriptionBytes     = 4 << 10
)

var (
	functionNamePattern = regexp.MustCompile(`^[A-Za-z0-9_]{1,256}$`)
	// functionFlags has the order of FUNCTION LIST.
	functionFlags = []string{NoWritesFlag, "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"}
)

// CompileLibrary compiles the argument of FUNCTION LOAD. The text of an error is a RESP error reply.
func CompileLibrary(code []byte) (name string, _ *Program, _ error) {
	if !bytes.HasPrefix(code, []byte("#!")) {
		return "", nil, errors.New("ERR Missing library metadata")
	}
	lineEnd := bytes.IndexByte(code, '\n')
	if lineEnd < 0 {
		return "", nil, errors.New("ERR Invalid library metadata")
	} else if len(code) > catalog.MaxLibraryBytes {
		return "", nil, fmt.Errorf("ERR library of %d bytes exceeds the limit of %d", len(code), catalog.MaxLibraryBytes)
	}
	fields, hasName := strings.Fields(string(code[:lineEnd])), false
	for _, field := range fields[1:] {
		key, value, hasValue := strings.Cut(field, "=")
		if !hasValue || !strings.EqualFold(key, "name") {
			return "", nil, fmt.Errorf("ERR Invalid metadata value given: %.128s", field)
		} else if hasName {
			return "", nil, errors.New("ERR Invalid metadata value, name argument was given multiple times")
		}
		name, hasName = strings.Trim(value, `"'`), true
	}
	switch {
	case !hasName:
		return "", nil, errors.New("ERR Library name was not given")
	case !functionNamePattern.MatchString(name):
		return "", nil, errors.New("ERR Library names can only contain letters, numbers, or underscores(_) and must be at least one character long")
	case !strings.EqualFold(fields[0], "#!lua"):
		return "", nil, fmt.Errorf("ERR Engine '%.128s' not found", fields[0][2:])
	}
	chunk, err := compileChunk(code[lineEnd:], libraryChunkName)
	if err != nil {
		return "", nil, fmt.Errorf("ERR Error compiling function: %w", err)
	}
	return name, &Program{chunk: chunk, isLibrary: true}, nil
}

// ListFunctions runs the library of invocation without a Host, and returns the functions that it registers.
func ListFunctions(invocation Invocation) ([]catalog.Function, error) {
	var functions []catalog.Function
	invocation.listedFunctions = &functions
	if err := Run(invocation, &resp.Writer{Protocol: resp.Protocol2}); err != nil {
		return nil, err
	} else if len(functions) == 0 {
		return nil, errors.New("ERR No functions registered")
	}
	return functions, nil
}

// functionRegistry exists while the top level of a library runs.
type functionRegistry struct {
	// listed is set for ListFunctions. Otherwise callback receives the function with calledName.
	listed     *[]catalog.Function
	calledName []byte
	callback   lua.LValue
}

// runLibrary leaves the result on the stack. No call sees what another has changed, so a function with state runs the top level anew.
func (in *interpreter) runLibrary(invocation *Invocation) error {
	if callback := in.callbacks[callbackKey{invocation.Program, string(invocation.FunctionName)}]; callback != nil {
		return in.callFunction(callback, invocation)
	}
	in.registry, in.isRegistering = functionRegistry{listed: invocation.listedFunctions, calledName: invocation.FunctionName}, true
	defer func() { in.registry, in.isRegistering = functionRegistry{}, false }()
	err := in.callEntryPoint(in.getMainFunction(invocation.Program))
	if err != nil || in.violation != nil {
		return err
	}
	in.state.Pop(1)
	if in.isRegistering = false; invocation.listedFunctions != nil {
		in.state.Push(lua.LNil)
		return nil
	} else if in.registry.callback == nil {
		in.violation = errors.New("ERR the library has not registered the function this time; its top level must be deterministic")
		return nil
	}
	in.cacheCallback(callbackKey{invocation.Program, string(invocation.FunctionName)}, in.registry.callback)
	return in.callFunction(in.registry.callback, invocation)
}

// callFunction fills KEYS and ARGV only now, so that the top level cannot capture those of one call.
func (in *interpreter) callFunction(callback lua.LValue, invocation *Invocation) error {
	in.fillSequences(invocation)
	return in.callEntryPoint(callback, in.keys, in.arguments)
}

func (in *interpreter) registerFunction(state *lua.LState) int {
	if !in.isRegistering {
		raiseReplyError(state, "ERR server.register_function can only be called on FUNCTION LOAD command")
	}
	name, callback := state.Get(1), state.Get(2)
	options, hasOptions := name.(*lua.LTable)
	switch argumentCount := state.GetTop(); {
	case argumentCount == 1 && hasOptions:
		name, callback = options.RawGetString("function_name"), options.RawGetString("callback")
	case argumentCount == 1:
		raiseReplyError(state, "ERR calling server.register_function with a single argument is only applicable to Lua table (representing named arguments).")
	case argumentCount != 2:
		raiseReplyError(state, "ERR wrong number of arguments to server.register_function")
	}
	text, isText := convertToString(name)
	if !isText {
		raiseReplyError(state, "ERR server.register_function needs a function name that is a string")
	} else if callback.Type() != lua.LTFunction {
		raiseReplyError(state, "ERR server.register_function needs a callback that is a function")
	}
	if in.registry.listed != nil {
		if err := in.registry.addFunction(text, options); err != nil {
			raiseReplyError(state, err.Error())
		}
	} else if text == string(in.registry.calledName) {
		in.registry.callback = callback
	}
	return 0
}

// addFunction accepts nil options.
func (r *functionRegistry) addFunction(name string, options *lua.LTable) (err error) {
	switch {
	case !functionNamePattern.MatchString(name):
		return errors.New("ERR Function names can only contain letters, numbers, or underscores(_) and must be at least one character long")
	case slices.ContainsFunc(*r.listed, func(f catalog.Function) bool { return strings.EqualFold(f.Name, name) }):
		return errors.New("ERR Function already exists in the library")
	case len(*r.listed) == maxLibraryFunctionCount:
		return fmt.Errorf("ERR the library registers more than %d functions", maxLibraryFunctionCount)
	}
	function := catalog.Function{Name: strings.Clone(name)}
	if options != nil {
		options.ForEach(func(key, value lua.LValue) { err = cmp.Or(err, applyFunctionOption(&function, key.String(), value)) })
	}
	if err == nil {
		*r.listed = append(*r.listed, function)
	}
	return err
}

func applyFunctionOption(function *catalog.Function, option string, value lua.LValue) error {
	switch option {
	case "function_name", "callback":
	case "description":
		text, isText := convertToString(value)
		if !isText || len(text) > maxDescriptionBytes {
			return fmt.Errorf("ERR description argument given to server.register_function must be a string of at most %d bytes", maxDescriptionBytes)
		}
		function.Description = new(strings.Clone(text))
	case "flags":
		table, isTable := value.(*lua.LTable)
		if !isTable {
			return errors.New("ERR flags argument to server.register_function must be a table representing function flags")
		}
		isSet := map[string]bool{}
		for index := 1; table.RawGetInt(index) != lua.LNil; index++ {
			flag := strings.ToLower(fmt.Sprintf("%.32s", table.RawGetInt(index).String()))
			if isSet[flag] = true; !slices.Contains(functionFlags, flag) {
				return errors.New("ERR unknown flag given")
			}
		}
		function.Flags = slices.DeleteFunc(slices.Clone(functionFlags), func(flag string) bool { return !isSet[flag] })
	default:
		return errors.New("ERR unknown argument given to server.register_function")
	}
	return nil
}
