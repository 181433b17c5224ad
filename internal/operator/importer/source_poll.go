package importer

import (
	"fmt"
	"time"
)

// pollSaveInterval spaces the saves of a sourcePoll in which only the time has changed.
const pollSaveInterval = 5 * time.Second

// sourcePoll is what the primary has last reported. Release cannot ask it.
type sourcePoll struct {
	// SourceOffset, if above ReceivedOffset, is the offset of the primary at the last poll.
	SourceOffset int64 `json:"source_offset,omitempty"`
	// ConfirmedAtSeconds is the Unix time at which the only primary had no write beyond SourceOffset and ReceivedOffset, or 0.
	ConfirmedAtSeconds int64 `json:"confirmed_at_seconds,omitempty"`
	// HasOtherHistory is set while the primary's writes do not continue the received ones, so that offsets are not comparable.
	HasOtherHistory bool `json:"has_other_history,omitempty"`
}

// evaluatePoll returns state.sourcePoll, updated by the primary's INFO of the time now. info is nil without an answer.
func evaluatePoll(info map[string]string, state followerState, mayBeReplaced bool, now time.Time) sourcePoll {
	poll := state.sourcePoll
	if info["role"] == "" || state.ReplicationID == "" {
		return poll
	}
	isPastPromotion := state.ReplicationID != info["master_replid"] && state.ReceivedOffset >= parseOffset(info["second_repl_offset"])
	if poll.HasOtherHistory = isPastPromotion || !canContinueStream(info, state, true); poll.HasOtherHistory {
		return poll
	}
	if offset := parseOffset(info["master_repl_offset"]); max(offset, poll.SourceOffset) > state.ReceivedOffset {
		poll.SourceOffset = offset
	}
	isDue := poll != state.sourcePoll || now.Sub(time.Unix(poll.ConfirmedAtSeconds, 0)).Abs() >= pollSaveInterval
	if isDue && info["role"] == "master" && !mayBeReplaced {
		poll.ConfirmedAtSeconds = now.Unix()
	}
	return poll
}

// reportMissingWrites names what the source had, or may have had, beyond the received stream.
func (f *follower) reportMissingWrites() {
	state := f.getState()
	if state.ReplicationID == "" {
		return // applyReceivedData reports the missing snapshot.
	} else if state.HasOtherHistory {
		f.reporter.reportFinding(Finding{Reason: fmt.Sprintf(
			"slots %s lack all writes since their primary restarted or was replaced, because its new snapshot has not arrived", f.slots)})
	} else if state.SourceOffset > state.ReceivedOffset {
		f.reporter.reportFinding(Finding{Reason: fmt.Sprintf(
			"slots %s lack at least the last %d bytes of the source's replication stream", f.slots, state.SourceOffset-state.ReceivedOffset)})
	}
	lastContact := "the last received one"
	if state.ConfirmedAtSeconds != 0 {
		lastContact = time.Unix(state.ConfirmedAtSeconds, 0).UTC().Format(time.RFC3339) + ", when their primary last confirmed its offset"
	}
	f.reporter.reportFinding(Finding{Reason: fmt.Sprintf("slots %s do not have any writes that the source may have accepted after %s", f.slots, lastContact)})
}
