//go:build extended

package consistency

import "cmp"

// checkErrors checks that a node answers, redirects or fails with a documented error.
func checkErrors(h *history) (v violations) {
	for _, o := range h.Operations {
		if o.Outcome == unexpectedOutcome {
			v.addf("undocumented reply: %v", o)
		}
	}
	return v
}

// checkQueues requires that each acknowledged element is delivered once or remains. A pop without ONCE
// whose outcome is unknown excuses one missing element.
func checkQueues(h *history) (v violations) {
	for object, operations := range h.groupByObject(queueModel) {
		deliveryCounts, pushOutcomes, unknownPopCount := map[string]int{}, map[string]string{}, 0
		for _, o := range operations {
			switch {
			case o.Action == pushAction:
				pushOutcomes[o.Value] = o.Outcome
			case o.Action == popAction && o.Outcome == unknownOutcome && o.Token == "":
				unknownPopCount++
			case o.Observed != "":
				deliveryCounts[o.Observed]++
			}
			for _, value := range o.Elements {
				deliveryCounts[value]++
			}
		}
		for value, count := range deliveryCounts {
			if outcome := cmp.Or(pushOutcomes[value], rejectedOutcome); count > 1 || outcome == rejectedOutcome {
				v.addf("extra delivery: %s of %s was delivered %d times, and its push is %s", value, object, count, outcome)
			}
		}
		var missing []string
		for value, outcome := range pushOutcomes {
			if outcome == okOutcome && deliveryCounts[value] == 0 {
				missing = append(missing, value)
			}
		}
		if len(missing) > unknownPopCount {
			v.addf("lost elements: %v of %s, with %d unknown pops", missing, object, unknownPopCount)
		}
	}
	return v
}
