package session

import (
	"slices"
	"time"
)

// answerTimeout is how long a heartbeat waits for its answer before another controller is asked to relay one.
const answerTimeout = time.Second

const noController = -1

// controllerState is what a node knows about one controller. It is zero while no stream is open.
type controllerState struct {
	hasSession bool
	// leaderTerm is the last api.ControllerMessage.LeaderTerm.
	leaderTerm uint64
	// sentAt is zero unless a heartbeat awaits its answer.
	sentAt time.Time
}

// routing chooses the recipient of a heartbeat and the source of the map. It has no I/O and no clock.
type routing struct {
	controllers []controllerState
	// relayIndex is the last controller that was asked to relay.
	relayIndex int
}

// findLeader returns the controller that claims the highest term. It may have been deposed without knowing it.
func (r *routing) findLeader() int {
	leader, term := noController, uint64(0)
	for index, controller := range r.controllers {
		if controller.leaderTerm > term {
			leader, term = index, controller.leaderTerm
		}
	}
	return leader
}

// chooseRecipient returns noController if the heartbeat has to wait. So a slow controller gets fewer, and never two at once.
func (r *routing) chooseRecipient(now time.Time) int {
	leader := r.findLeader()
	if leader != noController && r.controllers[leader].sentAt.IsZero() {
		return leader
	}
	isAwaited := func(c controllerState) bool { return !c.sentAt.IsZero() && now.Sub(c.sentAt) < answerTimeout }
	if slices.ContainsFunc(r.controllers, isAwaited) {
		return noController
	}
	relay := r.findNext(r.relayIndex, func(c controllerState) bool { return c.hasSession && c.sentAt.IsZero() })
	if relay != noController {
		r.relayIndex = relay
	}
	return relay
}

// chooseMapSource returns the first controller after previous that has a session.
func (r *routing) chooseMapSource(previous int) int {
	return r.findNext(previous, func(c controllerState) bool { return c.hasSession })
}

func (r *routing) findNext(previous int, isEligible func(controllerState) bool) int {
	for offset := range r.controllers {
		if index := (previous + 1 + offset) % len(r.controllers); isEligible(r.controllers[index]) {
			return index
		}
	}
	return noController
}
