package controller

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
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
		if absent == nil || state.Nodes[request.PeerAddress] == nil {
			return 0, nil
		} else if isPlanned, err := r.hasStoppedAsPlanned(absent); isPlanned || err != nil {
			return 0, err
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.tokens[request.PeerAddress] = new(core.NewStopToken(rand.Uint64()))
		return r.tokens[request.PeerAddress].Value, nil
	})
}

func (r *stopTokenRegistry) hasStoppedAsPlanned(node *clusterstate.Node) (bool, error) {
	if heartbeat := r.heartbeats.get(node.PeerAddress); heartbeat.PeerAddress != "" {
		return heartbeat.IsFinal, nil
	} else if !node.IsDown {
		return false, transport.Errorf(api.CodeFailureUndecided, "the controllers' leader has not heard from %s, and has not marked it down yet", node.PeerAddress)
	}
	return node.IsStopPlanned, nil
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
