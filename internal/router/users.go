package router

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// userRefreshInterval bounds the age of the rights with which the router refuses commands early, and answers its own.
const userRefreshInterval = 2 * time.Second

// userTable holds what the nodes have last reported of each user that has authenticated at this router.
type userTable struct {
	mutex    sync.Mutex
	sessions map[*shardclient.Principal]*auth.Session
}

// updateSession takes the result of auth.Account.EncodeRights, which then applies to all connections of principal.
func (t *userTable) updateSession(principal *shardclient.Principal, rights []byte) (*auth.Session, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	session := t.sessions[principal]
	if session != nil && bytes.Equal(session.GetAccount().EncodeRights(), rights) {
		return session, nil
	}
	account, err := auth.DecodeRights(rights)
	if err != nil {
		return nil, err
	}
	if session == nil {
		session = auth.NewSession(account)
		t.sessions[principal] = session
	}
	session.SetAccount(account)
	return session, nil
}

func (t *userTable) listPrincipals() []*shardclient.Principal {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.sessions))
}

func (t *userTable) hasUser(name string) bool {
	return slices.ContainsFunc(t.listPrincipals(), func(principal *shardclient.Principal) bool { return principal.Username == name })
}

// removeSession follows a denial. The connections of principal close at their next request to a node.
func (t *userTable) removeSession(principal *shardclient.Principal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.sessions, principal)
}

// refreshUsers asks the nodes about each user until ctx ends. Without an answer a user keeps its rights.
func (r *Router) refreshUsers(ctx context.Context) {
	for clock.Sleep(ctx, userRefreshInterval) == nil {
		for _, principal := range r.users.listPrincipals() {
			result, err := r.shards.Execute(ctx, shardclient.Request{Mode: wire.ModePing, Principal: principal})
			if result.IsDenied {
				r.users.removeSession(principal)
			} else if err == nil {
				if _, err := r.users.updateSession(principal, result.Detail); err != nil {
					r.config.Logger.Warn("cannot read the rights of a user; upgrade the router", "user", principal.Username, "error", err)
				}
			}
		}
	}
}

// getRequestTimeout returns the timeout of the connection's user, or that of the router.
func (c *connection) getRequestTimeout() time.Duration {
	if timeout := c.user.GetAccount().RouterTimeout; timeout != 0 {
		return timeout
	}
	return c.router.config.RequestTimeout
}
