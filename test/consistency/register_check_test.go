//go:build extended

package consistency

import (
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	searchTimeout = 2 * time.Minute
	// clockTolerance covers the rounding of expiry times, and drift between the wall clock and the monotonic clock.
	clockTolerance = 20 * time.Millisecond
)

// registerState holds a value and the interval in which it expires.
type registerState struct {
	value                        string
	earliestExpiry, latestExpiry time.Duration
}

// stepRegister returns the states that o can leave behind; none if its reply is impossible.
func stepRegister(state registerState, o operation) (next []any) {
	candidates := []registerState{state}
	if o.Model == leaseModel && state.value != "" {
		candidates = nil
		if o.Call <= state.latestExpiry {
			candidates = append(candidates, state)
		}
		if o.Return >= state.earliestExpiry {
			candidates = append(candidates, registerState{})
		}
	}
	for _, candidate := range candidates {
		switch {
		case o.Outcome == okOutcome && o.Action != setAction && o.Observed != candidate.value:
			continue
		case o.Action == getAction, o.Action == setIfAbsentAction && candidate.value != "":
		case o.Model == leaseModel:
			candidate = registerState{o.Value, o.Call + leaseTTL - clockTolerance, min(o.Return, noReturn/2) + leaseTTL + clockTolerance}
		default:
			candidate = registerState{value: o.Value}
		}
		next = append(next, candidate)
	}
	return next
}

// checkRegisters covers durability and linearizability for values, nil, errors, deletes, expiry and large collections.
func checkRegisters(h *history) (v violations) {
	specification := porcupine.NondeterministicModel{
		Init: func() []any { return []any{registerState{}} },
		Step: func(state, input, _ any) []any { return stepRegister(state.(registerState), input.(operation)) },
	}
	for _, model := range []string{registerModel, leaseModel} {
		for object, operations := range h.groupByObject(model) {
			if result := porcupine.CheckOperationsTimeout(specification.ToModel(), listPossibleOperations(operations), searchTimeout); result != porcupine.Ok {
				v.addf("not linearizable: %s, with %d operations: %s", object, len(operations), result)
			}
		}
	}
	return v
}

// listPossibleOperations omits rejected operations, so that an effect of one is a violation. It also omits
// writes with an unknown outcome whose value no reply shows, because no reply depends on them.
func listPossibleOperations(operations []operation) (possible []porcupine.Operation) {
	isObserved := map[string]bool{"": true}
	for _, o := range operations {
		isObserved[o.Observed] = true
	}
	for _, o := range operations {
		if o.Outcome == unknownOutcome && o.Action != getAction && isObserved[o.Value] {
			o.Return = noReturn
		} else if o.Outcome != okOutcome {
			continue
		}
		possible = append(possible, porcupine.Operation{Input: o, Call: int64(o.Call), Return: int64(o.Return)})
	}
	return possible
}
