package leaderplan

import "slices"

// maxVisitedCount bounds the machines from which one search continues.
const maxVisitedCount = 32

// option is a step that moves load to the machine with index destination.
type option struct {
	step
	destination int
	gain        cost
	// margin is the gain that justifies the step alone.
	margin cost
}

// chain is a sequence of steps, each of which relieves the destination of the previous one.
type chain struct {
	steps        []step
	destination  int
	gain, margin cost
}

// extend charges the full margin once, because it covers an error in the estimates of the chain's two ends.
func (c chain) extend(next option) chain {
	const laterMarginShare = 0.15
	if len(c.steps) > 0 {
		next.margin = cost{laterMarginShare * next.margin.now, laterMarginShare * next.margin.loss}
	}
	return chain{append(slices.Clip(c.steps), next.step), next.destination, c.gain.add(next.gain), c.margin.add(next.margin)}
}

// isJustified requires a lower total cost, so no sequence of chains returns to an earlier assignment.
func (c chain) isJustified(isForLoss bool) bool {
	return c.gain.getTotal() > 0 && (c.gain.now > c.margin.now || isForLoss && c.gain.loss > c.margin.loss)
}

func (c chain) getScore() float64 { return c.gain.subtract(c.margin).getTotal() }

// findChain returns the best of the shortest justified chains from origin, by a breadth-first search. A direct step may gain
// nothing although a farther machine has room. isForLoss also accepts a gain that shows only after the loss of a domain.
func (m *model) findChain(origin, maxLength int, isForLoss bool, listOptions func(machineIndex int) []option) (best chain, isFound bool) {
	visited := []int{origin}
	for level := []chain{{destination: origin}}; len(level) > 0 && !isFound; {
		var nextLevel []chain
		for _, prefix := range level {
			undoSteps := make([]step, len(prefix.steps))
			for index, s := range prefix.steps {
				undoSteps[index], _ = m.applyStep(s)
			}
			for _, next := range listOptions(prefix.destination) {
				if slices.ContainsFunc(prefix.steps, func(s step) bool { return s.shardIndex == next.shardIndex }) {
					continue
				}
				extended := prefix.extend(next)
				if extended.isJustified(isForLoss) && m.hasRoom(extended) && (!isFound || extended.getScore() > best.getScore()) {
					best, isFound = extended, true
				}
				if index := slices.IndexFunc(nextLevel, func(c chain) bool { return c.destination == next.destination }); index >= 0 {
					if extended.getScore() > nextLevel[index].getScore() {
						nextLevel[index] = extended
					}
				} else if len(extended.steps) < maxLength && len(visited) < maxVisitedCount && !slices.Contains(visited, next.destination) {
					visited, nextLevel = append(visited, next.destination), append(nextLevel, extended)
				}
			}
			for _, undo := range slices.Backward(undoSteps) {
				m.applyStep(undo)
			}
		}
		level = nextLevel
	}
	return best, isFound
}

// hasRoom reports whether the last step of c, the only one that is not applied, respects Machine.MaxAddedCount.
func (m *model) hasRoom(c chain) bool {
	last, destination := c.steps[len(c.steps)-1], &m.machines[c.destination]
	return last.leader == m.roles[last.shardIndex].leader || destination.addedCount < destination.MaxAddedCount
}

func (m *model) applyChain(c chain) {
	for _, s := range c.steps {
		m.applyStep(s)
	}
}
