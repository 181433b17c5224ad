package api

import (
	"cmp"
	"net"
	"strings"
)

// NormalizeLabel returns the form in which the labels of machines and zones are compared.
func NormalizeLabel(label string) string { return strings.ToLower(strings.TrimSpace(label)) }

// GetHost returns the normalized host of the peer address.
func (n NodeIdentity) GetHost() string {
	host, _, _ := net.SplitHostPort(n.PeerAddress) // A process validates its address when it starts.
	return NormalizeLabel(host)
}

// GetMachine returns the normalized machine label, or the host of a node without one.
func (n NodeIdentity) GetMachine() string { return cmp.Or(NormalizeLabel(n.Machine), n.GetHost()) }

// ResolveLabels returns the identity with the labels that GetMachine and NormalizeLabel give.
func (n NodeIdentity) ResolveLabels() NodeIdentity {
	n.Machine, n.Zone = n.GetMachine(), NormalizeLabel(n.Zone)
	return n
}
