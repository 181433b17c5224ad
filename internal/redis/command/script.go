package command

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/script"
	"github.com/slotkv/slotkv/internal/storage"
)

const errNoScript = Error("NOSCRIPT No matching script.")

// compiledScripts is shared by all shards of a process. Host decides whether a script is loaded.
var compiledScripts script.Cache

func init() {
	const (
		complexity = "That of the script"
		evalNote   = "A runtime error rolls the script back. It may use only the slot of its keys, for 1 s by default and 64 MB."
	)
	keys := KeySpec{CountIndex: 2, written: noKey}
	RegisterGroup("scripting",
		&Command{Name: "eval", Arity: -3, Flags: Write | NoScript | MayRunScript, Keys: keys, Handler: newEvalHandler(findProgramByBody, false), Complexity: complexity, Note: evalNote},
		&Command{Name: "evalsha", Arity: -3, Flags: Write | NoScript | MayRunScript, Keys: keys, Handler: newEvalHandler(findProgramByDigest, false), Complexity: complexity, Note: evalNote},
		&Command{Name: "eval_ro", Arity: -3, Flags: ReadOnly | NoScript | MayRunScript, Keys: keys, Handler: newEvalHandler(findProgramByBody, true), Complexity: complexity},
		&Command{Name: "evalsha_ro", Arity: -3, Flags: ReadOnly | NoScript | MayRunScript, Keys: keys, Handler: newEvalHandler(findProgramByDigest, true), Complexity: complexity},
		&Command{Name: "script", Arity: -2, Flags: NoScript, Scope: ScopeShard, Subcommands: []*Command{
			{Name: "load", Arity: 3, Flags: NoScript, Scope: ScopeShard, Handler: runScriptLoad, Complexity: "O(N) in the length of the script",
				Note: "Scripts are replicated and travel with migrations. One may have 1 MB, and those of a shard 32 MB."},
			{Name: "exists", Arity: -3, Flags: NoScript, Scope: ScopeShard, Handler: runScriptExists, Complexity: "O(N) in the number of digests"},
			{Name: "show", Arity: 3, Flags: NoScript, Scope: ScopeShard, Handler: runScriptShow, Complexity: "O(N) in the length of the script"},
			{Name: "flush", Arity: -2, Flags: NoScript, Scope: ScopeShard, Handler: runScriptFlush, Complexity: "O(1)"},
			{Name: "kill", Arity: 2, Flags: NoScript, Scope: ScopeConnection, Complexity: "O(1)", Note: "Always answers NOTBUSY: the time limit ends a runaway script.",
				Handler: func(*Context) error { return Error("NOTBUSY No scripts in execution right now.") }},
		}},
	)
}

// Precompile compiles the large script of an EVAL command, so that running it compiles nothing under
// a lock. It ignores other commands, and leaves errors to the run.
func Precompile(command *Command, args [][]byte) {
	if command, args = command.UnwrapRequest(args); len(args) > 1 && len(args[1]) >= script.LargeBodyBytes && (command.Name == "eval" || command.Name == "eval_ro") {
		_, _ = compiledScripts.Compile(args[1])
	}
}

// LoadScriptOf loads the script of an EVAL command without running it. It ignores other commands.
func (c *Context) LoadScriptOf(command *Command, args [][]byte) {
	if command.Name == "eval" || command.Name == "eval_ro" {
		_, _ = findProgramByBody(c, args[1]) // A later EVALSHA reports the failure as NOSCRIPT.
	}
}

// findProgramByBody compiles a script and loads it until its eviction.
func findProgramByBody(c *Context, body []byte) (*script.Program, error) {
	program, err := compiledScripts.Compile(body)
	if err != nil {
		return nil, err
	}
	if isCurrent, isCopy := c.ScriptCopies[program.SHA]; isCopy && !isCurrent {
		return findProgramByDigest(c, []byte(program.SHA))
	}
	return program, c.Host.StoreEvictableScript(program.SHA, body)
}

func findProgramByDigest(c *Context, sha []byte) (*script.Program, error) {
	digest, isValid := script.ParseDigest(sha)
	if program := compiledScripts.Find(digest); isValid && program != nil {
		if _, isLoaded := c.Host.LookupScript(program.SHA); isLoaded {
			return program, nil
		}
	}
	body, isLoaded := c.lookupScript(sha)
	if !isLoaded {
		return nil, errNoScript
	}
	return compiledScripts.Compile(body)
}

func (c *Context) lookupScript(sha []byte) (body []byte, isLoaded bool) {
	digest, isValid := script.ParseDigest(sha)
	if !isValid {
		return nil, false
	}
	return c.Host.LookupScript(string(digest[:]))
}

func newEvalHandler(findProgram func(*Context, []byte) (*script.Program, error), isReadOnly bool) func(*Context) error {
	return func(c *Context) error {
		keyCount, err := ParseInt(c.Args[2])
		values := c.Args[3:]
		switch {
		case err != nil:
			return err
		case keyCount < 0:
			return Error("ERR Number of keys can't be negative")
		case keyCount > int64(len(values)):
			return Error("ERR Number of keys can't be greater than number of args")
		}
		program, err := findProgram(c, c.Args[1])
		if err != nil {
			return err
		} else if isReadOnly && program.HasShebang && !program.HasNoWritesFlag {
			return Error("ERR Can not execute a script with write flag using *_ro command.")
		}
		host := scriptHostPool.Get().(*scriptHost)
		*host = scriptHost{context: c, hasKeys: keyCount > 0, isReadOnly: isReadOnly || program.HasNoWritesFlag}
		limits := script.DefaultLimits
		limits.Timeout = cmp.Or(c.ScriptTimeLimit, limits.Timeout)
		if c.Txn != nil {
			host.deadline = c.Host.GetRunDuration() + limits.Timeout
			host.Scheduler, c.Txn.Scheduler = c.Txn.Scheduler, host
		}
		defer host.release()
		return script.Run(script.Invocation{
			Program: program, Keys: values[:keyCount], Arguments: values[keyCount:], Host: host, Scheduler: c.Host, Limits: limits,
			Meter: c.Meter,
		}, c.Reply)
	}
}

// scriptHost runs the commands of one script inside its transaction.
type scriptHost struct {
	context             *Context
	hasKeys, isReadOnly bool
	// Scheduler is that of the transaction. The host stands in for it, to end a command at the deadline.
	storage.Scheduler
	deadline time.Duration
}

var scriptHostPool = sync.Pool{New: func() any { return new(scriptHost) }}

func (h *scriptHost) release() {
	if txn := h.context.Txn; txn != nil {
		txn.Scheduler = h.Scheduler
	}
	*h = scriptHost{}
	scriptHostPool.Put(h)
}

// ReportProgress implements storage.Scheduler.
func (h *scriptHost) ReportProgress() {
	if h.Scheduler.ReportProgress(); h.context.Host.GetRunDuration() > h.deadline {
		h.context.Txn.Interrupt(script.ErrTimeLimit)
	}
}

// DeferSort implements storage.SortScheduler.
func (h *scriptHost) DeferSort(recordCount int64, sortRecords func()) bool {
	scheduler, canDefer := h.Scheduler.(storage.SortScheduler)
	return canDefer && scheduler.DeferSort(recordCount, sortRecords)
}

// CallCommand implements script.Host.
func (h *scriptHost) CallCommand(args [][]byte, reply *resp.Writer) error {
	command, err := h.admitCommand(args)
	if err != nil {
		return err
	}
	c := h.context
	outerReply, wasNested := c.Reply, c.IsNested
	c.Reply, c.IsNested = reply, true
	defer func() { c.Reply, c.IsNested = outerReply, wasNested }()
	if c.Txn == nil {
		return c.Run(command, args)
	}
	c.CompactWrites()
	savepoint := c.CreateSavepoint()
	// An interruption must not unwind through the interpreter.
	if err = c.Txn.Run(func() error { return c.Run(command, args) }); err == nil || errors.Is(err, script.ErrInternal) {
		return err
	}
	// The script may continue, and may have observed that keys expired. After an abort or at the
	// deadline it ends instead.
	c.RollbackTo(savepoint)
	touchErr := c.Txn.Run(func() error {
		return c.runContained(command.FullName, nil, func() error {
			for _, key := range command.AppendKeys(nil, args) {
				c.Expire(key)
			}
			return nil
		})
	})
	if errors.Is(touchErr, script.ErrInternal) {
		return touchErr
	} else if touchErr != nil {
		c.RollbackTo(savepoint)
	}
	return err
}

func (h *scriptHost) admitCommand(args [][]byte) (*Command, error) {
	command, err := Lookup(args)
	switch {
	case err != nil:
		return nil, convertLookupError(args, err)
	case command.Has(NoScript|Admin) || command.Handler == nil || command.Scope == ScopeShard:
		return nil, Error("ERR This Valkey command is not allowed from script")
	case command.Has(Write|PubSub) && h.isReadOnly:
		return nil, Error("ERR Write commands are not allowed from read-only scripts.")
	}
	for _, argument := range args {
		if len(argument) > MaxArgumentBytes {
			return nil, Errorf("ERR argument of %d bytes exceeds the limit of %d", len(argument), MaxArgumentBytes)
		}
	}
	id, hasKeys, err := command.FindSlot(args)
	switch {
	case hasKeys && !h.hasKeys:
		return nil, Error("ERR Script attempted to access a key, but was called without keys; pass its keys in KEYS")
	case err != nil, hasKeys && id != h.context.Txn.GetSlot():
		return nil, Error("ERR Script attempted to access keys that do not hash to the same slot")
	}
	return command, nil
}

// convertLookupError returns the text that a script gets for an error of Lookup.
func convertLookupError(args [][]byte, err error) error {
	switch command := findCommand(args[0]); {
	case command == nil:
		return Error("ERR Unknown command called from script")
	case command.Has(Unsupported), len(command.Subcommands) > 0 && len(args) > 1 && command.findSubcommand(args[1]) == nil:
		return err
	default:
		return Error("ERR Wrong number of args calling command from script")
	}
}

func runScriptLoad(c *Context) error {
	program, err := compiledScripts.Compile(c.Args[2])
	if err != nil {
		return err
	}
	c.Reply.WriteBulkString(program.SHA)
	return c.Host.StoreScript(program.SHA, c.Args[2])
}

func runScriptExists(c *Context) error {
	c.Reply.WriteArrayHeader(len(c.Args) - 2)
	for _, sha := range c.Args[2:] {
		// A router asks one shard for all, so that shard's own script says nothing about the router's copy.
		isPresent, isCopy := c.ScriptCopies[string(sha)]
		if !isCopy {
			_, isPresent = c.lookupScript(sha)
		}
		c.WriteFlag(isPresent)
	}
	return nil
}

func runScriptShow(c *Context) error {
	body, isLoaded := c.lookupScript(c.Args[2])
	if !isLoaded {
		return errNoScript
	}
	c.Reply.WriteBulk(body)
	return nil
}

func runScriptFlush(c *Context) error {
	if !isFlushMode(c.Args[2:]) {
		return Error("ERR SCRIPT FLUSH only support SYNC|ASYNC option")
	}
	c.Reply.WriteOK()
	return c.Host.FlushScripts()
}
