package refusal

import "github.com/slotkv/slotkv/internal/redis/outcome"

// RequestKind distinguishes the requests whose refusals differ.
type RequestKind uint8

const (
	// Plain is any other command, or a transaction without WATCH.
	Plain RequestKind = iota
	// Subscription is SSUBSCRIBE.
	Subscription
	// FirstWatch is a WATCH on a connection that watches nothing.
	FirstWatch
	// LaterWatch is any other WATCH.
	LaterWatch
	// WatchedExec is an EXEC that watches a key of its own slot.
	WatchedExec
	// CrossSlotExec is an EXEC that watches only keys of other slots.
	CrossSlotExec
	// TokenExec is an EXEC under any WATCH whose transaction has a ONCE token. Null would deny that an earlier attempt has committed.
	TokenExec
)

// Situation describes a request that has certainly not been executed.
type Situation struct {
	Request RequestKind
	Refusal outcome.Error
	// The rest matters only if IsRedirectable holds.
	// IsRedirectIgnored is set if the client of a FirstWatch would report a redirect as a success.
	IsRedirectIgnored bool
	// RedirectDropsWatch is set if the client would continue its transaction without the WATCH.
	RedirectDropsWatch bool
}

// Form is the kind of reply to a refused request.
type Form uint8

// The last two forms report a conflict of WATCH, and no refusal, so they raise no barrier.
const (
	ErrorReply Form = iota
	RedirectReply
	NullReply
	OKReply
)

// The errors that replace a redirect.
var (
	ErrWatchActive = outcome.NewRefusal(outcome.WatchActive)
	ErrJustStarted = outcome.NewRefusal(outcome.NotLeader).WithDetailf(
		"the node has just started or resumed, and does not lead the slot; the command was not executed")
)

// IsRedirectable reports whether another node may execute the request that got refusal.
func IsRedirectable(refusal outcome.Error) bool {
	return refusal == outcome.NewRefusal(outcome.Moved) || refusal == outcome.NewRefusal(outcome.NotLeader)
}

// ChooseReply returns the form of the reply in situation s, and the error of an ErrorReply.
func ChooseReply(s Situation) (Form, outcome.Error) {
	switch {
	case s.Request == WatchedExec:
		// A client that repeats it after an error or a redirect would run it unwatched.
		return NullReply, outcome.Error{}
	case !IsRedirectable(s.Refusal):
		return ErrorReply, s.Refusal
	case s.Request == FirstWatch && s.IsRedirectIgnored:
		return ErrorReply, ErrJustStarted
	case s.Request == LaterWatch:
		// Its EXEC returns null.
		return OKReply, outcome.Error{}
	case s.Request == CrossSlotExec, s.Request == TokenExec, s.Request != FirstWatch && s.RedirectDropsWatch:
		return ErrorReply, ErrWatchActive
	default:
		return RedirectReply, outcome.Error{}
	}
}
