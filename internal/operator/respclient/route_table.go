package respclient

import (
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// ResolveRedirect returns the address in a MOVED error from senderAddress. An empty host there means the sender's.
func ResolveRedirect(senderAddress, errorText string) (address string, isMoved bool) {
	address, isMoved = resp.ParseMoved(errorText)
	if port, lacksHost := strings.CutPrefix(address, ":"); lacksHost {
		host, _, _ := net.SplitHostPort(senderAddress) // It has been dialed.
		address = net.JoinHostPort(host, port)
	}
	return address, isMoved
}

// RouteTable learns the node of each slot from redirects and failures. It is safe for concurrent use.
type RouteTable struct {
	// Seeds are the addresses to ask about a slot without a known owner. There must be at least one.
	Seeds []string

	addressBySlot sync.Map
}

// LocateSlot returns the address to which a command on slot id goes.
func (t *RouteTable) LocateSlot(id slot.ID) string {
	address, isKnown := t.addressBySlot.Load(id)
	if !isKnown {
		address, _ = t.addressBySlot.LoadOrStore(id, t.Seeds[rand.IntN(len(t.Seeds))])
	}
	return address.(string)
}

// SetRoute records the owner of slot id.
func (t *RouteTable) SetRoute(id slot.ID, address string) { t.addressBySlot.Store(id, address) }

// HandleFailure follows a redirect, a refusal or an unknown outcome of a command on slot id at address.
func (t *RouteTable) HandleFailure(id slot.ID, address, errorText string) {
	if target, isMoved := ResolveRedirect(address, errorText); isMoved {
		t.SetRoute(id, target)
	} else if !IsOverloadRefusal(errorText) {
		// The node may be cut off from a new leader, and then never sends MOVED.
		t.addressBySlot.CompareAndDelete(id, address)
	}
}

// AvoidNode routes every slot of address to the next seed.
func (t *RouteTable) AvoidNode(address string) {
	replacement := t.Seeds[(slices.Index(t.Seeds, address)+1)%len(t.Seeds)]
	for id := range t.addressBySlot.Range {
		t.addressBySlot.CompareAndSwap(id, address, replacement)
	}
}
