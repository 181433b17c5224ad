package history

import (
	"fmt"

	"github.com/anishathalye/porcupine"
)

// accountModel counts purchases. A step's output is the count after it.
var accountModel = porcupine.Model{
	Init: func() any { return int64(0) },
	Step: func(state, input, output any) (bool, any) {
		count := state.(int64)
		if input.(*Operation).Value != "" {
			count++
		}
		return output == count, count
	},
	DescribeOperation: describeStep,
}

// listAccountSteps checks conservation, and resolves unknown outcomes from the
// final receipts, which give the position of every purchase that took effect.
func listAccountSteps(operations []*Operation) (steps []porcupine.Operation, violations []string) {
	var final *Operation
	for _, operation := range operations {
		if operation.Action == ListReceipts && operation.Outcome == OK {
			final = operation
		}
	}
	if final == nil {
		return nil, []string{"the history lacks the final list of receipts"}
	}
	positions := map[string]int64{}
	for index, receipt := range final.Receipts {
		if positions[receipt] != 0 {
			violations = append(violations, fmt.Sprintf("purchase %s was applied twice", receipt))
		}
		positions[receipt] = int64(index + 1)
	}

	stepIndexByReceipt := map[string]int{}
	for _, operation := range operations {
		if violation := checkAccountReply(operation, positions); violation != "" {
			violations = append(violations, violation+": "+operation.String())
		}
		step := porcupine.Operation{
			ClientId: operation.Client, Input: operation, Output: operation.ReceiptCount, Call: operation.CallNanos, Return: operation.ReturnNanos,
		}
		if operation.Value == "" && operation.Outcome == OK {
			steps = append(steps, step)
		}
		if !operation.mayHaveApplied() || positions[operation.Value] == 0 {
			continue
		}
		if step.Output = positions[operation.Value]; operation.Outcome != OK {
			step.Return = max(step.Call, final.ReturnNanos)
		}
		// The attempts of one purchase span from the first call to the first acknowledgement.
		if index, isRetry := stepIndexByReceipt[operation.Value]; isRetry {
			steps[index].Return = min(steps[index].Return, step.Return)
		} else {
			stepIndexByReceipt[operation.Value], steps = len(steps), append(steps, step)
		}
	}
	for _, receipt := range final.Receipts {
		if _, wasSent := stepIndexByReceipt[receipt]; !wasSent {
			violations = append(violations, fmt.Sprintf("purchase %s was applied, although it was rejected or never sent", receipt))
		}
	}
	return steps, violations
}

func checkAccountReply(operation *Operation, positions map[string]int64) (violation string) {
	switch {
	case operation.Outcome != OK || operation.Action == ListReceipts:
		return ""
	case operation.Coins+ItemPrice*operation.ReceiptCount != InitialCoins:
		return "coins are not conserved"
	case operation.Action == Audit && operation.ItemCount != operation.ReceiptCount:
		return fmt.Sprintf("items are not conserved (%d in the inventory)", operation.ItemCount)
	case operation.Action == Audit:
		return ""
	case positions[operation.Value] == 0:
		return "an acknowledged purchase is lost"
	case positions[operation.Value] != operation.ReceiptCount:
		return fmt.Sprintf("an acknowledged purchase ended at position %d", positions[operation.Value])
	}
	return ""
}
