package history

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// searchTimeout bounds Porcupine for one object. A timeout counts as a violation.
	searchTimeout          = 5 * time.Minute
	maxViolationsPerObject = 3
	neverReturned          = math.MaxInt64
)

type objectKind string

const (
	registerKind objectKind = "register"
	leaseKind    objectKind = "lease"
	accountKind  objectKind = "account"
)

var kindByAction = map[Action]objectKind{
	ReadRegister: registerKind, WriteRegister: registerKind, SwapRegister: registerKind,
	ReadLease: leaseKind, WriteLease: leaseKind,
	BuyByScript: accountKind, BuyByTransaction: accountKind, BuyOnce: accountKind, Audit: accountKind, ListReceipts: accountKind,
}

// object is the unit of linearizability.
type object struct {
	kind objectKind
	slot slot.ID
}

// Result is the verdict on a history.
type Result struct {
	ObjectCount   int             `json:"objects"`
	OutcomeCounts map[Outcome]int `json:"outcomes"`
	Violations    []string        `json:"violations"`
}

// Check verifies that each object is linearizable and that each account conserves
// coins and items. If outputDirectory is not empty, it draws each object that is
// not linearizable there.
func Check(operations []*Operation, outputDirectory string) Result {
	result := Result{OutcomeCounts: map[Outcome]int{}}
	operationsByObject := map[object][]*Operation{}
	for _, operation := range operations {
		result.OutcomeCounts[operation.Outcome]++
		key := object{kindByAction[operation.Action], operation.Slot}
		operationsByObject[key] = append(operationsByObject[key], operation)
	}
	result.ObjectCount = len(operationsByObject)
	if result.OutcomeCounts[OK] == 0 {
		result.Violations = append(result.Violations, "no operation succeeded")
	}
	var mutex sync.Mutex
	var checks errgroup.Group
	checks.SetLimit(min(runtime.GOMAXPROCS(0), 4))
	for key := range operationsByObject {
		checks.Go(func() error {
			violations := checkObject(key, operationsByObject[key], outputDirectory)
			mutex.Lock()
			defer mutex.Unlock()
			for _, violation := range violations[:min(len(violations), maxViolationsPerObject)] {
				result.Violations = append(result.Violations, fmt.Sprintf("%s in slot %d: %s", key.kind, key.slot, violation))
			}
			return nil
		})
	}
	_ = checks.Wait()
	slices.Sort(result.Violations)
	return result
}

func checkObject(key object, operations []*Operation, outputDirectory string) (violations []string) {
	slices.SortFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.CallNanos, b.CallNanos) })
	for _, operation := range operations {
		if operation.Outcome == Unexpected {
			violations = append(violations, "unexpected reply to "+operation.String())
		}
	}
	var model porcupine.Model
	var steps []porcupine.Operation
	switch key.kind {
	case registerKind, leaseKind:
		model, steps = stringModel, listStringSteps(operations)
	case accountKind:
		var accountViolations []string
		steps, accountViolations = listAccountSteps(operations)
		model, violations = accountModel, append(violations, accountViolations...)
	default:
		return append(violations, fmt.Sprintf("unknown action %q", operations[0].Action))
	}
	if len(violations) > 0 {
		return violations
	}
	verdict := porcupine.CheckOperationsTimeout(model, steps, searchTimeout)
	if verdict == porcupine.Unknown {
		return []string{fmt.Sprintf("Porcupine found no verdict on %d operations within %s", len(steps), searchTimeout)}
	}
	if verdict == porcupine.Illegal {
		return []string{explainViolation(key, model, steps, outputDirectory)}
	}
	return nil
}

// explainViolation names the earliest operation that the longest partial linearization lacks.
func explainViolation(key object, model porcupine.Model, steps []porcupine.Operation, outputDirectory string) string {
	_, info := porcupine.CheckOperationsVerbose(model, steps, searchTimeout)
	isLinearized := map[int]bool{}
	if partials := info.PartialLinearizations()[0]; len(partials) > 0 {
		for _, index := range slices.MaxFunc(partials, func(a, b []int) int { return cmp.Compare(len(a), len(b)) }) {
			isLinearized[index] = true
		}
	}
	first := porcupine.Operation{Return: neverReturned}
	for index, step := range steps {
		if !isLinearized[index] && step.Return <= first.Return {
			first = step
		}
	}
	message := fmt.Sprintf("not linearizable at %v", first.Input)
	if outputDirectory != "" {
		path := filepath.Join(outputDirectory, fmt.Sprintf("violation-%s-%d.html", key.kind, key.slot))
		if porcupine.VisualizePath(model, info, path) == nil {
			message += "; see " + path
		}
	}
	return message
}

func (o *Operation) String() string {
	return fmt.Sprintf("%s(%s) by client %d on %s from %.4f s to %.4f s: %s %s",
		o.Action, o.Value, o.Client, o.Node, float64(o.CallNanos)/1e9, float64(o.ReturnNanos)/1e9, o.Outcome, o.describeReply())
}

func (o *Operation) describeReply() string {
	switch {
	case o.Error != "":
		return o.Error
	case kindByAction[o.Action] == accountKind:
		return fmt.Sprintf("coins=%d receipts=%d", o.Coins, o.ReceiptCount)
	}
	return fmt.Sprintf("%q", o.Observed)
}

func (o *Operation) mayHaveApplied() bool { return o.Value != "" && o.Outcome != Rejected }

func describeStep(input, _ any) string {
	operation := input.(*Operation)
	return fmt.Sprintf("%s(%s) %s", operation.Action, operation.Value, operation.describeReply())
}
