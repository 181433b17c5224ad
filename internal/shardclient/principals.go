package shardclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"strings"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// principalCheckInterval separates the checks of the credentials that have a holder.
const principalCheckInterval = time.Second

// principalTable holds the accepted credentials that have a holder, and the latest ones. Its mutex is acquired last.
type principalTable struct {
	mutex sync.Mutex
	// entries gives equal credentials one pointer, so that each user needs one Login on a stream.
	entries map[Principal]*principalEntry
	// latest opens the streams that no accepted caller needs, so that one caller's wrong password cannot fail a dial for the others.
	latest *principalEntry
}

type principalEntry struct {
	principal *Principal
	// holders has the callback of each holder. isChecked is set while a goroutine runs checkPrincipal.
	holders   map[*func()]struct{}
	isChecked bool
	// isDenied is set from a denial by any node until the next acceptance.
	isDenied bool
}

// Authenticate has any node check the credentials, and returns their principal and the result of wire.ModePing. The error
// is an outcome.Error, and a rejection has the kind outcome.Failed.
func (c *Client) Authenticate(ctx context.Context, username, password string) (_ *Principal, _ Result, _ error) {
	result, err := c.Execute(ctx, Request{Mode: wire.ModePing, Principal: &Principal{Username: username, Password: password}})
	if err != nil {
		return nil, result, err
	}
	t := &c.principals
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.addEntry(Principal{Username: username, Password: password, Role: parseRoleName(result.Detail)}).principal, result, nil
}

func parseRoleName(pingDetail []byte) string {
	role, _, _ := strings.Cut(string(pingDetail), " ")
	return role
}

// SendReport passes an api.RouterReport in JSON to any node, and ignores a failure.
func (c *Client) SendReport(ctx context.Context, encoded []byte) {
	_, _ = c.Execute(ctx, Request{Mode: wire.ModePing, Payload: encoded, Principal: c.selectDialPrincipal(nil)}) // The next report replaces it.
}

// ReportOverload tells the leader of slot 0, where all routers meet, that this one lacks CPU time. It returns how many others do.
func (c *Client) ReportOverload(ctx context.Context) (wire.RouterCounts, error) {
	result, err := c.Execute(ctx, Request{Mode: wire.ModeOverloadReport, Principal: c.selectDialPrincipal(nil)})
	if err != nil {
		return wire.RouterCounts{}, err
	}
	return wire.ParseRouterCounts(result.Detail)
}

// HoldPrincipal returns the principal of credentials that a node has accepted. Until release, it calls onRevoked within about
// principalCheckInterval of their removal, or once no node that serves Authenticate grants their role.
// onRevoked must neither block nor call the client.
func (c *Client) HoldPrincipal(credentials Principal, onRevoked func()) (_ *Principal, release func()) {
	t := &c.principals
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.addEntry(credentials)
	entry.holders[&onRevoked] = struct{}{}
	if !entry.isChecked {
		entry.isChecked = true
		time.AfterFunc(principalCheckInterval, func() { c.checkPrincipal(entry) })
	}
	return entry.principal, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(entry.holders, &onRevoked)
		t.removeIfUnused(entry)
	}
}

// IsRevoked asks any node whether the credentials or the role of principal have become invalid. It is false if no node answers.
func (c *Client) IsRevoked(ctx context.Context, principal *Principal) (isRevoked bool, _ error) {
	result, err := c.Execute(ctx, Request{Mode: wire.ModePing, Principal: principal})
	// A node of release 0.5.0 ignores wire.Login.Role.
	if err == nil && parseRoleName(result.Detail) != principal.Role {
		return true, errRoleChanged
	}
	return result.IsDenied, err
}

// checkPrincipal runs while entry has a holder.
func (c *Client) checkPrincipal(entry *principalEntry) {
	for c.principals.continueChecks(entry) {
		isRevoked, err := c.IsRevoked(c.lifetime, entry.principal)
		if isRevoked && c.isRoleStillGranted(entry.principal) {
			isRevoked, err = false, nil
		}
		if isRevoked || err == nil {
			for _, onRevoked := range c.principals.recordCheck(entry, isRevoked) {
				onRevoked()
			}
		}
		if clock.Sleep(c.lifetime, principalCheckInterval) != nil {
			return
		}
	}
}

// isRoleStillGranted reports whether the nodes disagree about only the role of principal, so that Authenticate could return it again.
// Each node limits a request to the lower of that role and its own.
func (c *Client) isRoleStillGranted(principal *Principal) (isGranted bool) {
	credentials := &Principal{Username: principal.Username, Password: principal.Password}
	for _, node := range c.anyNode.listReachableReplicas() {
		result, err := c.Execute(c.lifetime, Request{Mode: wire.ModePing, Principal: credentials, preferredAddress: node.Address})
		if result.IsDenied {
			return false
		}
		isGranted = isGranted || err == nil && parseRoleName(result.Detail) == principal.Role
	}
	return isGranted
}

func (t *principalTable) continueChecks(entry *principalEntry) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry.isChecked = len(entry.holders) > 0
	return entry.isChecked
}

// recordCheck returns the callbacks that are due.
func (t *principalTable) recordCheck(entry *principalEntry, isRevoked bool) (callbacks []func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !isRevoked {
		entry.isDenied, t.latest = false, cmp.Or(t.latest, t.entries[*entry.principal])
		return nil
	}
	t.markDenied(entry)
	for onRevoked := range entry.holders {
		callbacks = append(callbacks, *onRevoked)
	}
	return callbacks
}

func (t *principalTable) addEntry(credentials Principal) *principalEntry {
	entry := t.entries[credentials]
	if entry == nil {
		if t.entries == nil {
			t.entries = map[Principal]*principalEntry{}
		}
		entry = &principalEntry{principal: &credentials, holders: map[*func()]struct{}{}}
		t.entries[credentials] = entry
	}
	previous := t.latest
	t.latest, entry.isDenied = entry, false
	if previous != nil {
		t.removeIfUnused(previous)
	}
	return entry
}

func (t *principalTable) removeIfUnused(entry *principalEntry) {
	if len(entry.holders) == 0 && entry != t.latest && t.entries[*entry.principal] == entry {
		delete(t.entries, *entry.principal)
	}
}

// findAccepted returns nil unless principal has an entry that no node has denied.
func (t *principalTable) findAccepted(principal *Principal) *principalEntry {
	if principal == nil {
		return nil
	}
	if entry := t.entries[*principal]; entry != nil && !entry.isDenied {
		return entry
	}
	return nil
}

// recordDenial leaves the opening of streams to another user. It reports whether principal was accepted until now.
func (t *principalTable) recordDenial(principal *Principal) (wasAccepted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.findAccepted(principal)
	if entry != nil {
		t.markDenied(entry)
	}
	return entry != nil
}

func (t *principalTable) markDenied(entry *principalEntry) {
	entry.isDenied = true
	if t.latest == entry {
		t.latest = nil
		for _, other := range t.entries {
			if !other.isDenied {
				t.latest = other
				break
			}
		}
	}
	t.removeIfUnused(entry)
}

type dialCredentials struct {
	tls       *tls.Config
	principal *Principal
}

// SetCredentials replaces Config.TLS and Config.Principal for the streams that open later.
func (c *Client) SetCredentials(config *tls.Config, principal *Principal) {
	c.credentials.Store(&dialCredentials{config, principal})
}

// ListAcceptedPrincipals returns the configured credentials, and those that no node has denied since their acceptance.
func (c *Client) ListAcceptedPrincipals() (principals []Principal) {
	if configured := c.credentials.Load().principal; configured != nil {
		principals = append(principals, *configured)
	}
	t := &c.principals
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for credentials, entry := range t.entries {
		if !entry.isDenied {
			principals = append(principals, credentials)
		}
	}
	return principals
}

// selectDialPrincipal returns the credentials that open a stream for a call of caller.
func (c *Client) selectDialPrincipal(caller *Principal) *Principal {
	if configured := c.credentials.Load().principal; configured != nil {
		return configured
	}
	t := &c.principals
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.latest == nil || t.findAccepted(caller) != nil {
		return caller
	}
	return t.latest.principal
}
