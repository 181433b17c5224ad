package shardclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// principalTable holds the credentials that a node has accepted.
type principalTable struct {
	// interned maps a Principal to its pointer, so that each user needs one Login on a stream.
	interned sync.Map
	// latest opens streams, so that one caller's wrong password cannot fail a dial for the others.
	latest atomic.Pointer[Principal]
}

// Authenticate has any node check the credentials, and returns their principal and the Detail of wire.ModePing. The error
// is an outcome.Error, and a rejection has the kind outcome.Failed.
func (c *Client) Authenticate(ctx context.Context, username, password string) (_ *Principal, role string, _ error) {
	principal := &Principal{Username: username, Password: password}
	if interned, isInterned := c.principals.interned.Load(*principal); isInterned {
		principal = interned.(*Principal)
	}
	result, err := c.Execute(ctx, Request{Mode: wire.ModePing, Principal: principal})
	if err != nil {
		return nil, "", err
	}
	return c.AdoptPrincipal(principal), string(result.Detail), nil
}

// SendReport passes an api.RouterReport in JSON to any node, and ignores a failure.
func (c *Client) SendReport(ctx context.Context, encoded []byte) {
	_, _ = c.Execute(ctx, Request{Mode: wire.ModePing, Payload: encoded, Principal: c.selectDialPrincipal(nil)}) // The next report replaces it.
}

// AdoptPrincipal returns the principal of credentials that a node has accepted.
func (c *Client) AdoptPrincipal(principal *Principal) *Principal {
	interned, _ := c.principals.interned.LoadOrStore(*principal, principal)
	principal = interned.(*Principal)
	c.principals.latest.Store(principal)
	return principal
}

type dialCredentials struct {
	tls       *tls.Config
	principal *Principal
}

// SetCredentials replaces Config.TLS and Config.Principal for the streams that open later.
func (c *Client) SetCredentials(config *tls.Config, principal *Principal) {
	c.credentials.Store(&dialCredentials{config, principal})
}

// selectDialPrincipal returns the credentials that open a stream for a call of caller.
func (c *Client) selectDialPrincipal(caller *Principal) *Principal {
	return cmp.Or(c.credentials.Load().principal, c.principals.latest.Load(), caller)
}

// recordDenial leaves the opening of streams to another user.
func (t *principalTable) recordDenial(principal *Principal) {
	if principal == nil || !t.interned.CompareAndDelete(*principal, principal) {
		return
	}
	var other *Principal
	for _, interned := range t.interned.Range {
		other = interned.(*Principal)
	}
	t.latest.CompareAndSwap(principal, other)
}
