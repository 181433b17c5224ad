package command

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/script"
)

const (
	// libraryLoadTimeout bounds the top level of a library, as in Valkey.
	libraryLoadTimeout = 500 * time.Millisecond
	// maxRestoredBytes and maxRestoredLibraryCount exceed what fits the catalog.
	maxRestoredBytes        = 8 << 20
	maxRestoredLibraryCount = 2000
)

func init() {
	const (
		inCode     = "O(N) in the size of the libraries"
		changeNote = "Changes every shard, and needs the controllers."
	)
	keys := KeySpec{CountIndex: 2, written: noKey}
	newSubcommand := func(name string, arity int, handler func(*Context) error, note string) *Command {
		return &Command{Name: name, Arity: arity, Flags: NoScript, Scope: ScopeShard, Handler: handler, Complexity: inCode, Note: note}
	}
	RegisterGroup("scripting",
		&Command{Name: "fcall", Arity: -3, Flags: Write | NoScript | MayRunScript, Keys: keys, Handler: newFunctionCallHandler(false),
			Complexity: "That of the function", Note: "Has the limits of EVAL. The library's local variables are reset for each call."},
		&Command{Name: "fcall_ro", Arity: -3, Flags: ReadOnly | NoScript | MayRunScript, Keys: keys, Handler: newFunctionCallHandler(true),
			Complexity: "That of the function", Note: "Runs on the leader."},
		&Command{Name: "function", Arity: -2, Flags: NoScript, Scope: ScopeShard, Subcommands: []*Command{
			newSubcommand("load", -3, runFunctionLoad, changeNote+" Loading the same code again succeeds."),
			newSubcommand("delete", 3, runFunctionDelete, changeNote+" Repeating a recent deletion succeeds."),
			newSubcommand("flush", -2, runFunctionFlush, changeNote),
			newSubcommand("restore", -3, runFunctionRestore, changeNote),
			newSubcommand("dump", 2, runFunctionDump, ""),
			newSubcommand("list", -2, runFunctionList, ""),
			newSubcommand("stats", 2, runFunctionStats, "Shows no running function."),
			{Name: "kill", Arity: 2, Flags: NoScript, Scope: ScopeConnection, Complexity: "O(1)", Note: "Like SCRIPT KILL.", Handler: runScriptKill},
			NewHelpCommand("function"),
		}},
	)
}

func newFunctionCallHandler(isReadOnly bool) func(*Context) error {
	return func(c *Context) error {
		function := c.Host.GetFunctions().findFunction(c.Args[1])
		if function == nil {
			return Error("ERR Function not found")
		}
		keyCount, err := ParseInt(c.Args[2])
		if err != nil {
			return Error("ERR Bad number of keys provided")
		} else if err := checkKeyCount(keyCount, c.Args[3:]); err != nil {
			return err
		} else if isReadOnly && !function.isReadOnly {
			return errWritesInReadOnlyCall
		}
		program, err := function.compile()
		if err != nil {
			return err
		}
		return c.runProgram(script.Invocation{Program: program, FunctionName: function.name}, keyCount, function.isReadOnly)
	}
}

func (c *Context) buildLibrary(code []byte) (catalog.FunctionLibrary, error) {
	name, program, err := script.CompileLibrary(code)
	if err != nil {
		return catalog.FunctionLibrary{}, err
	}
	limits := script.DefaultLimits
	limits.Timeout = libraryLoadTimeout
	functions, err := script.ListFunctions(script.Invocation{Program: program, Scheduler: c.Host, Limits: limits, Meter: c.Meter})
	if err != nil {
		return catalog.FunctionLibrary{}, err
	}
	return catalog.NewFunctionLibrary(name, code, functions), nil
}

func runFunctionLoad(c *Context) error {
	options := c.Args[2 : len(c.Args)-1]
	for _, option := range options {
		if !IsKeyword(option, "replace") {
			return Errorf("ERR Unknown option given: %.128s", option)
		}
	}
	library, err := c.buildLibrary(c.Args[len(c.Args)-1])
	if err != nil {
		return err
	}
	c.Reply.WriteBulkString(library.Name)
	return c.Host.EditFunctions(func(set catalog.FunctionSet) (catalog.FunctionSet, error) {
		return AddLibraries(set, []catalog.FunctionLibrary{library}, len(options) > 0)
	})
}

func runFunctionDelete(c *Context) error {
	c.Reply.WriteOK()
	return c.Host.EditFunctions(func(set catalog.FunctionSet) (catalog.FunctionSet, error) {
		return deleteLibrary(set, string(c.Args[2]))
	})
}

func runFunctionFlush(c *Context) error {
	if !isFlushMode(c.Args[2:]) {
		return Error("ERR FUNCTION FLUSH only supports SYNC|ASYNC option")
	}
	c.Reply.WriteOK()
	return c.Host.EditFunctions(func(catalog.FunctionSet) (catalog.FunctionSet, error) { return catalog.FunctionSet{}, nil })
}

func runFunctionRestore(c *Context) error {
	policy := []byte("append")
	if len(c.Args) > 4 {
		return ErrSyntax
	} else if len(c.Args) == 4 {
		policy = c.Args[3]
	}
	if !IsKeyword(policy, "append") && !IsKeyword(policy, "replace") && !IsKeyword(policy, "flush") {
		return Error("ERR Wrong restore policy given, value should be either FLUSH, APPEND or REPLACE.")
	}
	codes, err := rdb.DecodeFunctions(c.Args[2], maxRestoredBytes)
	switch {
	case errors.Is(err, rdb.ErrChecksum):
		return Error("ERR DUMP payload version or checksum are wrong")
	case err != nil:
		return Errorf("ERR %v", err)
	case len(c.Args[2]) > maxRestoredBytes || len(codes) > maxRestoredLibraryCount:
		return Errorf("ERR the payload has %d bytes and %d libraries, expected at most %d and %d",
			len(c.Args[2]), len(codes), maxRestoredBytes, maxRestoredLibraryCount)
	}
	libraries := make([]catalog.FunctionLibrary, len(codes))
	for index, code := range codes {
		if libraries[index], err = c.buildLibrary(code); err != nil {
			return err
		}
	}
	c.Reply.WriteOK()
	return c.Host.EditFunctions(func(set catalog.FunctionSet) (catalog.FunctionSet, error) {
		if IsKeyword(policy, "flush") {
			set = catalog.FunctionSet{}
		}
		return AddLibraries(set, libraries, IsKeyword(policy, "replace"))
	})
}

func runFunctionDump(c *Context) error {
	var codes [][]byte
	for _, library := range c.Host.GetFunctions().Set.Libraries {
		code, err := library.DecompressCode()
		if err != nil {
			return Errorf("ERR %v", err)
		}
		codes = append(codes, code)
	}
	c.Reply.WriteBulk(rdb.EncodeFunctions(codes))
	return nil
}

func runFunctionList(c *Context) error {
	var pattern []byte
	hasCode := false
	for args := c.Args[2:]; len(args) > 0; args = args[1:] {
		switch {
		case IsKeyword(args[0], "withcode") && !hasCode:
			hasCode = true
		case !IsKeyword(args[0], "libraryname") || pattern != nil:
			return Errorf("ERR Unknown argument %.128s", args[0])
		case len(args) == 1:
			return Error("ERR library name argument was not given")
		default:
			pattern, args = args[1], args[1:]
		}
	}
	if err := CheckNamePatternSize(len(pattern)); err != nil {
		return err
	}
	libraries := slices.DeleteFunc(slices.Clone(c.Host.GetFunctions().Set.Libraries), func(library catalog.FunctionLibrary) bool {
		return pattern != nil && !MatchGlob(bytes.ToLower(pattern), bytes.ToLower([]byte(library.Name)))
	})
	c.Reply.WriteArrayHeader(len(libraries))
	for _, library := range libraries {
		if err := writeLibrary(c.Reply, library, hasCode); err != nil {
			return err
		}
	}
	return nil
}

func writeBulkStrings(w *resp.Writer, texts ...string) {
	for _, text := range texts {
		w.WriteBulkString(text)
	}
}

func writeLibrary(w *resp.Writer, library catalog.FunctionLibrary, hasCode bool) error {
	if hasCode {
		w.WriteMapHeader(4)
	} else {
		w.WriteMapHeader(3)
	}
	writeBulkStrings(w, "library_name", library.Name, "engine", "LUA", "functions")
	w.WriteArrayHeader(len(library.Functions))
	for _, function := range library.Functions {
		w.WriteMapHeader(3)
		writeBulkStrings(w, "name", function.Name, "description")
		if function.Description == nil {
			w.WriteNull()
		} else {
			w.WriteBulkString(*function.Description)
		}
		w.WriteBulkString("flags")
		writeSimpleSet(w, function.Flags)
	}
	if hasCode {
		code, err := library.DecompressCode()
		if err != nil {
			return Errorf("ERR %v", err)
		}
		writeBulkStrings(w, "library_code", string(code))
	}
	return nil
}

func runFunctionStats(c *Context) error {
	index, w := c.Host.GetFunctions(), c.Reply
	w.WriteMapHeader(2)
	w.WriteBulkString("running_script")
	w.WriteNull()
	w.WriteBulkString("engines")
	w.WriteMapHeader(1)
	w.WriteBulkString("LUA")
	w.WriteMapHeader(2)
	w.WriteBulkString("libraries_count")
	w.WriteInt(int64(len(index.Set.Libraries)))
	w.WriteBulkString("functions_count")
	w.WriteInt(int64(len(index.byName)))
	return nil
}
