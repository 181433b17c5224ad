package protocol

import (
	"fmt"
	"maps"
	"slices"

	"github.com/stretchr/testify/require"
)

// drawFollowers returns the followers of a destination, which may be down or not yet voters.
func (w *world) drawFollowers() (followers []Follower) {
	for index := range 2 + w.random.IntN(2) {
		followers = append(followers, Follower{Address: fmt.Sprint("follower", index), IsVoter: index < 2, IsActive: w.random.IntN(5) > 0})
	}
	return followers
}

// stageChunk sends chunk along the chain that route chooses, whose links may fail, and then calls
// propose. A staged chunk carries stale keys first, as a base table does, and then what corrects them.
func (w *world) stageChunk(route *SnapshotRoute, chunk Chunk, puts []operation, propose func(Chunk)) {
	route.Leader, route.Followers = "leader", w.drawFollowers()
	chain := route.ChooseChain(w.now)
	if chain == nil {
		propose(chunk)
		return
	}
	path := Path(w.random.IntN(int(route.GetPathLimit())))
	holders := map[string]bool{}
	for _, address := range slices.Concat(path.ListChains(chain)...) {
		if w.drawFault() || slices.ContainsFunc(route.Followers, func(f Follower) bool { return f.Address == address && !f.IsActive }) {
			w.scheduleAfter(w.drawDelay(), func() {
				route.HandleFailure(w.now, path, chain, address)
				w.stageChunk(route, chunk, puts, propose)
			})
			return
		}
		holders[address] = true
	}
	maps.DeleteFunc(holders, func(address string, _ bool) bool {
		return slices.Contains(route.Followers, Follower{Address: address, IsActive: true})
	})
	require.GreaterOrEqual(w.t, len(holders), 2, "the loss of one voter of chain %v would lose a committed table", chain)
	var base []operation
	for _, put := range puts {
		if w.random.IntN(2) == 0 {
			base = append(base, operation{put.Slot, put.Key, -put.Value})
		}
	}
	chunk.Payload, chunk.IsStaged = encodePayload(append(base, puts...)), true
	w.scheduleAfter(w.drawDelay(), func() { propose(chunk) })
}
