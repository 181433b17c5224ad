package protocol

import (
	"slices"
	"time"
)

// Path is one way to carry a part to the replicas of a chain. The leader forwards on none, because
// its replies and its Raft messages would queue behind the tables. See journal/pacing.md.
type Path int

const (
	// pathForward and pathReverse pass through the followers in opposite orders.
	pathForward Path = iota
	pathReverse
	// PathFanOut needs no replica to forward, and takes the sender's link once for each.
	PathFanOut
	pathCount

	// minPathWeight lets a path that was very slow get a part again.
	minPathWeight = 1.0 / 16
	// A path that costs more than another gets parts only while it is minCostlyGain times as fast as the cheapest, and one
	// in explorationInterval, which measures it.
	minCostlyGain       = 1.5
	explorationInterval = 16
)

// ListChains returns the disjoint chains along which p reaches the replicas of chain, whose leader is last.
func (p Path) ListChains(chain []string) [][]string {
	if p == PathFanOut {
		return slices.Collect(slices.Chunk(chain, 1))
	}
	order := slices.Clone(chain)
	if p == pathReverse {
		slices.Reverse(order[:len(order)-1])
	}
	return [][]string{order}
}

// PathCosts counts, for each path, the copies of a part that leave its sender or cross between zones.
type PathCosts [pathCount]int

// ComputePathCosts returns the costs of the paths from sender to the replicas of chain.
func ComputePathCosts(sender string, chain []string, getZone func(address string) string) (costs PathCosts) {
	for path := range pathCount {
		for _, order := range path.ListChains(chain) {
			costs[path]++
			previous := sender
			for _, address := range order {
				if getZone(address) != getZone(previous) {
					costs[path]++
				}
				previous = address
			}
		}
	}
	return costs
}

// PathBalancer divides the parts of one sender among the paths by their measured rates, so that one slow
// machine or link does not set the rate of all. Its zero value is ready. See journal/transfer-paths.md.
type PathBalancer struct {
	inFlightCounts [pathCount]int
	// rates holds the recent bytes per second of one part, or 0 before the first.
	rates [pathCount]float64
	// partCount counts the calls of BeginPart, and chosenAt holds it at each path's last part.
	partCount int
	chosenAt  [pathCount]int
}

// BeginPart returns the path of the next part, below pathLimit. Each path gets parts in flight in proportion to the square of
// its rate, which grows as it gets fewer.
func (b *PathBalancer) BeginPart(pathLimit Path, costs PathCosts) (chosen Path) {
	pathLimit = min(max(pathLimit, 1), pathCount)
	bestRate, highestPriority, lowestCost, cheapRate := slices.Max(b.rates[:]), 0.0, slices.Min(costs[:pathLimit]), 0.0
	for path := range pathLimit {
		if costs[path] == lowestCost {
			cheapRate = max(cheapRate, b.rates[path])
		}
	}
	b.partCount++
	for path := range pathLimit {
		if costs[path] > lowestCost && b.partCount-b.chosenAt[path] >= explorationInterval {
			chosen = path
			break
		} else if costs[path] > lowestCost && b.rates[path] <= minCostlyGain*cheapRate {
			continue
		}
		weight := 1.0
		if rate := b.rates[path]; rate > 0 {
			weight = max(rate*rate/(bestRate*bestRate), minPathWeight)
		}
		if priority := weight / (float64(b.inFlightCounts[path]) + 0.5); priority > highestPriority {
			chosen, highestPriority = path, priority
		}
	}
	b.inFlightCounts[chosen]++
	b.chosenAt[chosen] = b.partCount
	return chosen
}

// EndPart records that a part has taken duration for byteCount, which is 0 if it has failed.
func (b *PathBalancer) EndPart(path Path, byteCount int64, duration time.Duration) {
	b.inFlightCounts[path]--
	if byteCount < MinStagedBytes || duration <= 0 {
		return // Its syncs and round trips hide the rate.
	}
	rate := float64(byteCount) / duration.Seconds()
	if previous := b.rates[path]; previous > 0 {
		rate = (previous + rate) / 2
	}
	b.rates[path] = rate
}
