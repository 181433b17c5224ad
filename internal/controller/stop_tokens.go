package controller

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// stopTokenRegistry serves replica.StopRegistry. The tokens must not be in the replicated state, because restored
// controllers would then grant a used one again.
type stopTokenRegistry struct {
	*term
	mutex sync.Mutex
	// tokens is keyed by peer address.
	tokens map[string]*core.StopToken
}

func newStopTokenRegistry(t *term) *stopTokenRegistry {
	return &stopTokenRegistry{term: t, tokens: map[string]*core.StopToken{}}
}

// issueToken issues none beside a planned stop. A whole cluster stops that way, and any two replicas must then restart without the third.
func (r *stopTokenRegistry) issueToken(ctx context.Context, request api.StopTokenRequest) (uint64, error) {
	return queryState(ctx, r, func(state *clusterstate.State) (uint64, error) {
		absent := state.Nodes[request.AbsentAddress]
		if absent == nil || state.Nodes[request.PeerAddress] == nil || r.mayHaveStoppedAsPlanned(absent) {
			return 0, nil
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.tokens[request.PeerAddress] = &core.StopToken{Value: rand.Uint64() | 1}
		return r.tokens[request.PeerAddress].Value, nil
	})
}

func (r *stopTokenRegistry) mayHaveStoppedAsPlanned(node *clusterstate.Node) bool {
	if heartbeat := r.heartbeats.get(node.PeerAddress); heartbeat.PeerAddress != "" {
		return heartbeat.IsFinal
	}
	return !node.IsDown || node.IsStopPlanned
}

// claimToken needs the confirmation of queryState: a process may have started because a later leader has refused it the token.
func (r *stopTokenRegistry) claimToken(ctx context.Context, claim api.StopTokenClaim) (bool, error) {
	return queryState(ctx, r, func(*clusterstate.State) (bool, error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		token := r.tokens[claim.PeerAddress]
		return token != nil && token.Claim(claim.Token, claim.Incarnation), nil
	})
}
