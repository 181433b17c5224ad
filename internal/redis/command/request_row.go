package command

// requestPrefixLength counts the arguments of REQUEST that precede the command: its name, the identity, the deadline and the mode.
const requestPrefixLength = 4

// requestMode says what an attempt does if its identity has no result yet.
type requestMode uint8

const (
	// modeRun executes the request.
	modeRun requestMode = iota
	// modeWatched is modeRun, but a transaction returns null if its connection watches nothing.
	modeWatched
	// modeResolve cancels the request. A transaction returns null.
	modeResolve
)

func init() {
	RegisterGroup("generic", &Command{
		Name: "request", Arity: -(requestPrefixLength + 1), Flags: Write | NoScript, Handler: runRequest,
		Complexity: "That of the wrapped command",
		Note: "Only in slotkv: `REQUEST identity deadline-unix-milliseconds RUN|WATCHED|RESOLVE command [argument ...]` gives every attempt " +
			"of a write the outcome of the first. The client packages send it.",
	})
}

// IsIdentifiable reports whether REQUEST accepts c.
func (c *Command) IsIdentifiable() bool { return c.requestRow != nil }

// deriveRequestRow creates the row that Lookup returns for a REQUEST of c. It has the ID, the FullName, the flags and the shifted keys of c.
// So routers and nodes schedule, authorize and count the request as they would c. Code that reads its arguments needs UnwrapRequest.
func (c *Command) deriveRequestRow() {
	if !c.Has(Write) || c.Scope != ScopeSlot || c.Handler == nil || c.Has(NoMulti|Importer) || c.Name == "once" || c.Name == "request" {
		return
	}
	keys := c.Keys
	for _, index := range []*int{&keys.First, &keys.Last, &keys.CountIndex} {
		if *index > 0 {
			*index += requestPrefixLength
		}
	}
	if keys.written = noKey; keys.AppendExtra != nil {
		keys.AppendExtra = func(dst, args [][]byte) [][]byte { return c.Keys.AppendExtra(dst, args[requestPrefixLength:]) }
	}
	c.requestRow = &Command{
		Name: "request", FullName: c.FullName, ID: c.ID, Flags: c.Flags | NoScript, Keys: keys, Group: c.Group, Handler: runRequest, wrapped: c,
	}
}

// lookupRequestRow takes arguments that have the arity of REQUEST.
func lookupRequestRow(args [][]byte) (*Command, error) {
	if IsKeyword(args[requestPrefixLength], "request") {
		return nil, Error("ERR REQUEST cannot wrap another REQUEST")
	}
	wrapped, err := Lookup(args[requestPrefixLength:])
	if err != nil {
		return nil, err
	} else if wrapped.requestRow == nil {
		return nil, Errorf("ERR REQUEST cannot wrap '%s': only writes to the keys of one slot are allowed", wrapped.FullName)
	}
	return wrapped.requestRow, nil
}

// UnwrapRequest returns the command that a REQUEST wraps, and its arguments. It returns any other command as it is.
func (c *Command) UnwrapRequest(args [][]byte) (*Command, [][]byte) {
	if c.wrapped == nil {
		return c, args
	}
	return c.wrapped, args[requestPrefixLength:]
}

func parseRequestIdentity(args [][]byte) (identity requestIdentity, err error) {
	identity.id = args[1]
	if len(identity.id) == 0 || len(identity.id) > maxIdentityBytes {
		return identity, Errorf("ERR REQUEST identity has %d bytes, expected 1 to %d", len(identity.id), maxIdentityBytes)
	}
	if identity.deadlineMillis, err = ParseInt(args[2]); err != nil || identity.deadlineMillis <= 0 {
		return identity, Errorf("ERR REQUEST deadline is %.32q, expected a time in Unix milliseconds", args[2])
	}
	switch {
	case IsKeyword(args[3], "run"):
		identity.mode = modeRun
	case IsKeyword(args[3], "watched"):
		identity.mode = modeWatched
	case IsKeyword(args[3], "resolve"):
		identity.mode = modeResolve
	default:
		return identity, Errorf("ERR REQUEST mode is %.32q, expected RUN, WATCHED or RESOLVE", args[3])
	}
	return identity, nil
}

// DropCrossSlotIdentity unwraps a REQUEST whose keys span slots. No one slot could hold the result of such a blocking pop.
func (c *Command) DropCrossSlotIdentity(args [][]byte) (*Command, [][]byte) {
	if _, _, err := c.FindSlot(args); err != nil {
		return c.UnwrapRequest(args)
	}
	return c, args
}
