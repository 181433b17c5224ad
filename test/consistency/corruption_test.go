//go:build extended

package consistency

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// operationCorruption changes the first acknowledged operation that matches.
type operationCorruption struct {
	name            string
	check           func(*history) violations
	expectedMessage string
	isMatch         func(operation) bool
	corrupt         func(*operation)
}

func matchAction(model, action string) func(operation) bool {
	return func(o operation) bool { return o.Model == model && o.Action == action }
}

func matchObserved(object string) func(operation) bool {
	return func(o operation) bool {
		return strings.Contains(o.Object, object) && o.Observed != "" && o.Action != setAction
	}
}

func listOperationCorruptions(h *history) []operationCorruption {
	isListing, isPurchase := matchAction(sequenceModel, listAction), func(o operation) bool { return len(o.Counts) == 5 && o.Value != "" && o.Token == "" }
	// A key whose write has an unknown outcome may legally be absent.
	isAcknowledged := map[string]bool{}
	for _, o := range h.Operations {
		if o.Action == swapAction && o.Outcome == okOutcome {
			isAcknowledged[o.Object] = true
		}
	}
	isFinalRead := func(o operation) bool { return o.Key != "" && isAcknowledged[o.Object] && matchObserved("unique:")(o) }
	markRejected := func(o *operation) { o.Outcome = rejectedOutcome }
	return []operationCorruption{
		{"TRYAGAIN", checkErrors, "undocumented", isPurchase, func(o *operation) { o.Outcome = classifyReply(reply{errorText: "TRYAGAIN"}) }},
		{"lost append", checkSequences, "lost write", isListing, func(o *operation) { o.Elements = o.Elements[:len(o.Elements)/2] }},
		{"repeated append", checkSequences, "applied twice", isListing, func(o *operation) { o.Elements = slices.Repeat(o.Elements, 2) }},
		{"redirected append applies", checkSequences, "although rejected", isPurchase, markRejected},
		{"partial purchase", checkSequences, "keys disagree", isPurchase, func(o *operation) { o.Counts = append([]int{0}, o.Counts...) }},
		{"missing member", checkSequences, "members", matchAction(sequenceModel, membersAction), func(o *operation) { o.Elements = o.Elements[1:] }},
		{"stale count", checkSequences, "real-time", func(o operation) bool { return o.Key != "" && o.Action == countAction }, func(o *operation) { o.Counts = []int{1} }},
		{"ONCE replies differ", checkSequences, "wrong reply", func(o operation) bool { return o.Token != "" && o.Value != "" }, func(o *operation) { o.Counts = []int{0} }},
		{"ignored WATCH", checkSequences, "WATCH", isPurchase, func(o *operation) { o.WatchedCount = &o.Counts[0] }},
		{"lost key", checkRegisters, "Illegal", isFinalRead, func(o *operation) { o.Observed = "" }},
		{"redirected SET applies", checkRegisters, "Illegal", func(o operation) bool { return strings.Contains(o.Object, "unique:") }, markRejected},
		{"expired lease is read", checkRegisters, "Illegal", matchObserved("lease:"), func(o *operation) { o.Call, o.Return = noReturn-2, noReturn-1 }},
		{"partial collection", checkRegisters, "Illegal", matchObserved("large:"), func(o *operation) { o.Observed = identifyTemplate(listTemplateMembers(o.Observed)[1:]) }},
		{"repeated pop", checkQueues, "extra delivery", matchObserved("queue"), func(o *operation) { o.Elements = []string{o.Observed} }},
		{"lost pop", checkQueues, "lost elements", func(o operation) bool { return o.Token != "" && o.Observed != "" }, func(o *operation) { o.Value, o.Action = "lost", pushAction }},
		{"foreign shard", checkMigrations, "not the owner", isFinalRead, func(o *operation) { o.Shard = (o.Shard + 1) % shardCount }},
	}
}

func requireViolation(t *testing.T, found violations, name, expectedMessage string) {
	t.Helper()
	require.True(t, slices.ContainsFunc(found, func(message string) bool { return strings.Contains(message, expectedMessage) }),
		"corruption %q must cause a violation that contains %q", name, expectedMessage)
}

// requireCorruptionsAreDetected shows that each check can fail, by corrupting copies of a correct history.
func requireCorruptionsAreDetected(t *testing.T, h *history) {
	for _, corruption := range listOperationCorruptions(h) {
		isTarget := func(o operation) bool { return o.Outcome == okOutcome && corruption.isMatch(o) }
		index := slices.IndexFunc(h.Operations, isTarget)
		require.GreaterOrEqual(t, index, 0, "no operation matches corruption %q", corruption.name)
		corrupted := *h
		corrupted.Operations = nil
		for _, o := range h.Operations {
			if o.Object == h.Operations[index].Object {
				corrupted.Operations = append(corrupted.Operations, o)
			}
		}
		corruption.corrupt(&corrupted.Operations[slices.IndexFunc(corrupted.Operations, isTarget)])
		requireViolation(t, corruption.check(&corrupted), corruption.name, corruption.expectedMessage)
	}

	reversed := history{Operations: slices.Clone(h.Operations)}
	slices.Reverse(reversed.Operations)
	requireViolation(t, checkSequences(&reversed), "reversed pipelines", "pipeline order")

	index := slices.IndexFunc(h.Migrations, migrationRecord.isSuccessful)
	require.GreaterOrEqual(t, index, 0, "no migration succeeded")
	cancelled, unfinished := h.Migrations[index], h.Migrations[index]
	cancelled.IsCancelConfirmed, unfinished.TerminalStates = true, nil
	found := checkMigrations(&history{Migrations: []migrationRecord{cancelled, unfinished}})
	requireViolation(t, found, "ignored cancel", "confirmed cancel")
	requireViolation(t, found, "unfinished migration", "no single result")
	found = checkMigrations(&history{Operations: []operation{{Outcome: okOutcome, Shard: routerShard}}})
	requireViolation(t, found, "only routed operations", "no direct operation")

	corrupted := *h
	largest := slices.MaxFunc(h.Listings, func(a, b shardListing) int { return a.KeyCount - b.KeyCount })
	corrupted.Listings = []shardListing{{Keys: slices.Repeat(largest.Keys[1:], 2), KeyCount: 1}}
	found = checkListings(&corrupted)
	for _, expectedMessage := range []string{"wrong DBSIZE", "extra key", "missing key"} {
		requireViolation(t, found, "wrong listing", expectedMessage)
	}
}
