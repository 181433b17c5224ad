//go:build extended

package consistency

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

var chaosHistoriesFlag = flag.String("chaos-histories", "", "glob of history.jsonl files from `slotkv chaos`; by default the test records one")

// chaosLine is a line of the format in docs/design/chaos.md.
type chaosLine struct {
	Operation *struct {
		Node, Action, Value, Outcome, Error, Observed string
		Slot, Coins                                   int
		Call, Return                                  time.Duration
		ReceiptCount                                  int `json:"receipt_count"`
		ItemCount                                     int `json:"item_count"`
		Receipts                                      []string
	}
	Event *struct {
		Kind, Detail string
		End          time.Duration
	}
}

func readChaosHistory(t *testing.T, path string) *history {
	const initialCoins, itemPrice = 1_000_000_000, 10
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	h, lastEnds := &history{InitialOwners: map[slot.ID]int{}}, map[string]time.Duration{}
	for decoder := json.NewDecoder(file); decoder.More(); {
		var line chaosLine
		require.NoError(t, decoder.Decode(&line))
		if event := line.Event; event != nil && event.Kind == "migration" {
			m, slots := migrationRecord{Ended: event.End, TerminalStates: []string{""}}, ""
			_, err := fmt.Sscanf(event.Detail, "%d: slots %s from shard %d to %d: %s", &m.ID, &slots, &m.Source, &m.Destination, &m.TerminalStates[0])
			require.NoError(t, errors.Join(err, m.Slots.UnmarshalText([]byte(slots))), event.Detail)
			// An event starts at the reply to its admission, which may follow the cutover. The only lower
			// bound on the admission is the end of the previous migration of the slots.
			m.Created, lastEnds[slots] = lastEnds[slots], m.Ended
			h.Migrations = append(h.Migrations, m)
		}
		source := line.Operation
		if source == nil {
			continue
		}
		o := operation{
			Model: sequenceModel, Slot: slot.ID(source.Slot), Node: source.Node, Value: source.Value, Call: source.Call, Return: source.Return,
			Outcome: source.Outcome, Error: source.Error, Observed: source.Observed, Elements: source.Receipts,
		}
		counts := []int{source.ReceiptCount, (initialCoins - source.Coins) / itemPrice, (initialCoins - source.Coins + itemPrice - 1) / itemPrice}
		switch source.Action {
		case "read", "write", "swap":
			o.Model = registerModel
			o.Action = map[string]string{"read": getAction, "write": setAction, "swap": swapAction}[source.Action]
		case "read-lease":
			o.Model, o.Action = leaseModel, getAction
		case "write-lease":
			o.Model, o.Action = leaseModel, setAction
		case "buy-script", "buy-multi", "buy-once":
			o.Action, o.Counts = appendAction, counts
		case "audit":
			o.Action, o.Counts = countAction, append(counts, source.ItemCount)
		default:
			require.Equal(t, "list-receipts", source.Action)
			o.Action = listAction
		}
		o.Object = fmt.Sprintf("%s of slot %d", o.Model, source.Slot)
		h.Operations = append(h.Operations, o)
	}
	h.sortMigrations()
	for _, m := range slices.Backward(h.Migrations) {
		for id := range m.Slots.All() {
			h.InitialOwners[id] = m.Source
		}
	}
	// A local cluster assigns each three consecutive ports from its base port on to one shard, and far higher ones to routers.
	const maxNodePortOffset = 1000
	getPort := func(o operation) int { return int(netip.MustParseAddrPort(o.Node).Port()) }
	lowestPort := getPort(slices.MinFunc(h.Operations, func(a, b operation) int { return getPort(a) - getPort(b) }))
	basePort := lowestPort - lowestPort%localcluster.PortBlockSize
	for i, o := range h.Operations {
		if getPort(o)-basePort > maxNodePortOffset {
			h.Operations[i].Shard = routerShard
			continue
		}
		h.Operations[i].Shard = (getPort(o) - basePort) / localcluster.ReplicasPerShard
		// A slot that no migration names belongs to the first shard that serves it, for the whole run.
		if _, hasOwner := h.InitialOwners[o.Slot]; !hasOwner && o.Outcome == okOutcome {
			h.InitialOwners[o.Slot] = h.Operations[i].Shard
		}
	}
	return h
}

// checkUniqueValues checks registers whose writes are unique, without a search (Gibbons and Korach).
// A blind write, the swaps that follow it and their reads form a chain with a known order. A history is
// linearizable if each chain respects real time and no two chains must each precede the other.
// A lease may vanish at any time, so each nil read of it is a chain of its own.
func checkUniqueValues(h *history) (v violations) {
	for _, model := range []string{registerModel, leaseModel} {
		for _, operations := range h.groupByObject(model) {
			v.checkChainOverlaps(v.buildChains(operations))
		}
	}
	return v
}

func (v *violations) buildChains(operations []operation) (chains [][]rankedOperation) {
	observers := groupOperations(operations, func(o operation) string {
		if o.Outcome != okOutcome || o.Action == setAction {
			return ""
		}
		return cmp.Or(o.Observed, "nil")
	})
	if operations[0].Model == leaseModel {
		for _, o := range observers["nil"] {
			chains = append(chains, []rankedOperation{{o, 1}})
		}
		delete(observers, "nil")
	}
	initialWrite := operation{Action: setAction, Value: "nil", Outcome: okOutcome}
	for _, o := range append(operations, initialWrite) {
		// A swap with an unknown outcome has no known predecessor, so it counts as a blind write.
		if o.Outcome == unknownOutcome && o.Action != getAction {
			o.Return = noReturn
		} else if o.Outcome != okOutcome || o.Action != setAction {
			continue
		}
		chain := []rankedOperation{{o, 0}}
		for value, rank := o.Value, 1; value != ""; rank += 2 {
			readers := observers[value]
			delete(observers, value)
			value = ""
			for _, reader := range readers {
				if reader.Action == getAction {
					chain = append(chain, rankedOperation{reader, rank})
				} else if value == "" {
					chain, value = append(chain, rankedOperation{reader, rank + 1}), reader.Value
				} else {
					v.addf("two swaps replaced one value: %v", reader)
				}
			}
		}
		v.checkRealTimeOrder(chain)
		chains = append(chains, chain)
	}
	for _, readers := range observers {
		v.addf("value of a rejected write, or of none: %v", readers[0])
	}
	return chains
}

func (v *violations) checkChainOverlaps(chains [][]rankedOperation) {
	type zone struct{ firstReturn, lastCall *rankedOperation }
	var zones []zone
	for _, chain := range chains {
		z := zone{&chain[0], &chain[0]}
		for i := range chain {
			if chain[i].Return < z.firstReturn.Return {
				z.firstReturn = &chain[i]
			}
			if chain[i].Call > z.lastCall.Call {
				z.lastCall = &chain[i]
			}
		}
		zones = append(zones, z)
	}
	slices.SortFunc(zones, func(a, b zone) int { return cmp.Compare(a.firstReturn.Return, b.firstReturn.Return) })
	for i, z := range zones {
		for j := i + 1; j < len(zones) && zones[j].firstReturn.Return < z.lastCall.Call; j++ {
			if z.firstReturn.Return < zones[j].lastCall.Call {
				v.addf("stale value: %v was called after %v returned", z.lastCall.operation, zones[j].firstReturn.operation)
			}
		}
	}
}

func TestUniqueValueCheckDetectsViolations(t *testing.T) {
	for steps, expectedMessage := range map[string]string{
		"register set:a: set:b: get::a":           "stale value",
		"register set:a: get::":                   "stale value",
		"register set:a: swap:b:a get::a":         "real-time order",
		"register get::a set:a:":                  "real-time order",
		"register set:a: swap:b:a swap:c:a":       "two swaps",
		"register set:a: get::b":                  "rejected write",
		"lease set:a: get:: get::a":               "stale value",
		"register get:: set:a: swap:b:a get::b":   "",
		"lease set:a: get::a get:: set:b: get::b": "",
	} {
		fields, h := strings.Fields(steps), &history{}
		for i, step := range fields[1:] {
			parts := strings.Split(step, ":")
			h.Operations = append(h.Operations, operation{
				Object: "key", Model: fields[0], Action: parts[0], Value: parts[1], Observed: parts[2],
				Outcome: okOutcome, Call: time.Duration(2*i + 1), Return: time.Duration(2*i + 2),
			})
		}
		if expectedMessage == "" {
			require.Empty(t, checkUniqueValues(h))
		} else {
			requireViolation(t, checkUniqueValues(h), steps, expectedMessage)
		}
	}
}

func TestChaosHistoriesKeepPromises(t *testing.T) {
	pattern := *chaosHistoriesFlag
	if pattern == "" {
		directory := t.TempDir()
		clustertest.RequireSuccess(t, "chaos", "--dir", directory, "--shards", "2", "--rate", "500", "--duration", "0", "--min-faults", "4")
		pattern = filepath.Join(directory, "history.jsonl")
	}
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(path, func(t *testing.T) {
			h := readChaosHistory(t, path)
			require.NotEmpty(t, h.Operations)
			logCounts(t, h)
			reportViolations(t, slices.Concat(checkErrors(h), checkSequences(h), checkUniqueValues(h), checkMigrations(h)))
		})
	}
}
