package server

import (
	"time"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/shard"
)

var (
	errUnknownOutcome = outcome.NewUnknown(outcome.LeadershipLost)
	errReordered      = outcome.NewRefusal(outcome.LeadershipLost).WithDetailf(
		"the command was not executed, but a later one on its slot may have been")
	errKeyRedirected = outcome.NewRefusal(outcome.EarlierRefusal).WithDetailf(
		"the command could overtake a redirected one on its key; it was not executed")
)

// describeRefusal returns why the shard has not executed a request, or the zero value if it has.
func describeRefusal(result shard.Result) outcome.Error {
	switch result.Status {
	case shard.Executed:
		return outcome.Error{}
	case shard.NotOwner:
		return outcome.NewRefusal(outcome.Moved)
	case shard.Unavailable:
		return outcome.NewRefusal(outcome.NoQuorum)
	case shard.Overloaded:
		return outcome.NewRefusal(outcome.Overloaded)
	case shard.Throttled:
		return outcome.NewRefusal(outcome.Throttled)
	case shard.Refused:
		return outcome.Classify(result.Err)
	default:
		return outcome.NewRefusal(outcome.NotLeader)
	}
}

// checkBarrier returns the result of a request that would pass a refused one. Its Status is Executed if the request may run.
// Only a redirect stops a subscription, which node-redis would not repeat after an error.
func (w *replyWriter) checkBarrier(target *route, isWrite bool) shard.Result {
	if w.barriers.IsEmpty() || !target.hasSlot {
		return shard.Result{}
	}
	switch cause, isRefused := w.barriers.Check(target.slot, isWrite, time.Now()); {
	case refusal.IsRedirectable(cause):
		return shard.Result{Status: shard.NotOwner}
	case isRefused && target.kind != refusal.Subscription:
		return shard.Result{Status: shard.Refused, Err: cause}
	default:
		return shard.Result{}
	}
}

func (w *replyWriter) hasBarrier(target route) bool {
	return w.checkBarrier(&target, false).Status != shard.Executed
}

func (w *replyWriter) isRedirected(target route) bool {
	return w.checkBarrier(&target, false).Status == shard.NotOwner
}

// advanceBarriers precedes the sending of replies. Whatever has arrived by now was sent before the client saw them.
func (w *replyWriter) advanceBarriers() {
	if !w.barriers.CoversInput() {
		return
	}
	hadUnreadInput := w.socket.Stream.HasUnreadInput()
	mayBeSending := w.socket.DrainKernel()
	position := w.measureInput()
	position.HasBacklog = (position.HasBacklog || hadUnreadInput) && mayBeSending
	w.barriers.Advance(position, time.Now())
}

// writeRefusal answers a request that was not executed because of cause. It returns the redirect, if that is the reply.
func (w *replyWriter) writeRefusal(output *resp.Writer, target route, cause outcome.Error) (redirect string) {
	if cause.Cause == outcome.Overloaded {
		w.server.counters.OverloadCount.Add(1)
	}
	switch form, err := refusal.ChooseReply(w.describeSituation(target, cause)); form {
	case refusal.NullReply:
		output.WriteNullArray()
	case refusal.OKReply:
		output.WriteOK()
	case refusal.ErrorReply:
		if err == refusal.ErrJustStarted {
			target.watches.markRedirected()
		}
		if err == refusal.ErrWatchActive {
			target.watches.markStale()
		}
		w.writeError(output, target, err)
	case refusal.RedirectReply:
		redirect = w.writeRedirect(output, target)
	}
	// phpredis reports a refusal like a missing key, on which no transaction may build. A redirected command still runs.
	if redirect == "" {
		target.watches.abortAfterRefusal(target.kind)
	}
	return redirect
}

// describeSituation gathers the input of refusal.ChooseReply. It may wait for an election.
func (w *replyWriter) describeSituation(target route, cause outcome.Error) refusal.Situation {
	situation := refusal.Situation{Request: target.kind, Refusal: cause}
	if !refusal.IsRedirectable(cause) || target.kind == refusal.WatchedExec {
		return situation
	}
	// An earlier command may have been refused since this one was submitted.
	switch barred := w.checkBarrier(&target, false); {
	case barred.Status == shard.Refused:
		situation.Refusal = describeRefusal(barred)
	case cause.Cause == outcome.NotLeader && !w.waitForLeader():
		situation.Refusal = outcome.NewRefusal(outcome.NoQuorum)
	case target.kind == refusal.FirstWatch:
		situation.IsRedirectIgnored = target.watches.client.mayBeLastAttemptAtWatch()
	case target.kind == refusal.Plain, target.kind == refusal.Subscription:
		situation.RedirectDropsWatch = target.watches.suppressesRedirects()
	}
	return situation
}

// writeError answers the request on target with err. Every refusal passes through it or writeRedirect, and so raises a barrier.
func (w *replyWriter) writeError(output *resp.Writer, target route, err outcome.Error) {
	if err.IsRefusal() && target.hasSlot && target.kind != refusal.Subscription {
		w.barriers.Raise(target.slot, err.Cause, time.Now())
	}
	w.server.countError(err)
	switch {
	case target.execLength > 0:
		mustClose := target.library.WriteExecError(output, err, target.execLength)
		w.isClosing = w.isClosing || mustClose
	case target.kind == refusal.Subscription:
		output.WriteError(target.library.FormatSubscriptionError(err))
	default:
		output.WriteError(target.library.FormatError(err))
	}
}

func (s *Server) countError(err outcome.Error) {
	switch {
	case err.Kind == outcome.Unknown:
		s.counters.UnknownOutcomeCount.Add(1)
	case err.Kind == outcome.NotExecuted && err.GetCode() == outcome.CodeUnavailable:
		s.counters.UnavailableCount.Add(1)
	}
}
