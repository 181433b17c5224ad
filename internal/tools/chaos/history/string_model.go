package history

import "github.com/anishathalye/porcupine"

// stringModel is a register or a lease. Its state is the value, or "" for none.
var stringModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		switch operation := input.(*Operation); operation.Action {
		case ReadRegister:
			return operation.Observed == state, state
		case ReadLease:
			return operation.Observed == state || operation.Observed == "", operation.Observed
		case SwapRegister:
			return operation.Observed == state || operation.Outcome != OK, operation.Value
		default:
			return true, operation.Value
		}
	},
	DescribeOperation: describeStep,
}

// listStringSteps resolves unknown outcomes, which would otherwise stay
// concurrent with all later operations and make the search exponential. Values
// are unique, so a write that was observed took effect before its first observer
// returned. One that nobody observed can be ordered last, which is the same as omitting it.
func listStringSteps(operations []*Operation) (steps []porcupine.Operation) {
	firstObservedAt := map[string]int64{}
	for _, operation := range operations {
		if at, ok := firstObservedAt[operation.Observed]; operation.Outcome == OK && (!ok || operation.ReturnNanos < at) {
			firstObservedAt[operation.Observed] = operation.ReturnNanos
		}
	}
	for _, operation := range operations {
		step := porcupine.Operation{ClientId: operation.Client, Input: operation, Call: operation.CallNanos, Return: operation.ReturnNanos}
		if operation.Outcome != OK {
			observedAt, isObserved := firstObservedAt[operation.Value]
			if !isObserved || !operation.mayHaveApplied() {
				continue
			}
			step.Return = max(step.Call, observedAt)
		}
		steps = append(steps, step)
	}
	return steps
}
