package importer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
)

const concurrentNodeCheckCount = 16

var errOpenSlot = errors.New("complete or revert the slot migration at the source, for example with 'valkey-cli --cluster fix', and repeat the command")

var errNodesDisagree = errors.New("repeat the command when the source's nodes agree")

// clusterNode is a line of CLUSTER NODES.
type clusterNode struct {
	id, address, hostname string
	flags                 []string
	slots                 slot.Set
	configEpoch           uint64
	// openSlots has entries such as "[5->-ID]". A node reports only its own.
	openSlots []string
}

func (n *clusterNode) hasAnyFlag(flags ...string) bool {
	return slices.ContainsFunc(n.flags, func(flag string) bool { return slices.Contains(flags, flag) })
}

func parseClusterNodes(text string) (nodes []clusterNode, err error) {
	const configEpochIndex, firstSlotIndex = 6, 8
	for line := range strings.Lines(text) {
		fields := strings.Fields(line)
		if len(fields) < firstSlotIndex {
			return nil, fmt.Errorf("line %.200q has %d fields, expected at least %d", line, len(fields), firstSlotIndex)
		}
		// The endpoint is ip:port@bus-port[,hostname[,...]], with an IPv6 address not in brackets.
		endpoint := append(strings.Split(fields[1], ","), "")
		address, _, _ := strings.Cut(endpoint[0], "@")
		separatorIndex := strings.LastIndex(address, ":")
		node := clusterNode{
			id: fields[0], address: net.JoinHostPort(address[:max(separatorIndex, 0)], address[separatorIndex+1:]),
			hostname: endpoint[1], flags: strings.Split(fields[2], ","),
		}
		if node.configEpoch, err = strconv.ParseUint(fields[configEpochIndex], 10, 64); err != nil {
			return nil, err
		}
		for _, field := range fields[firstSlotIndex:] {
			if strings.HasPrefix(field, "[") {
				node.openSlots = append(node.openSlots, field)
			} else if slots, err := slot.ParseSet(field); err != nil {
				return nil, err
			} else {
				node.slots = node.slots.Union(slots)
			}
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

func (s *source) listClusterNodes(ctx context.Context, address string) (nodes []clusterNode, _ error) {
	reply, err := s.call(ctx, address, "CLUSTER", "NODES")
	if err == nil {
		nodes, err = parseClusterNodes(string(reply.Bytes))
	}
	if err != nil {
		return nil, fmt.Errorf("CLUSTER NODES on source %s: %w", address, err)
	}
	return nodes, nil
}

// readClusterNodes returns the line of the node at address, and those of its peers. It fails if that node has an open slot.
func (s *source) readClusterNodes(ctx context.Context, address string) (self clusterNode, peers []clusterNode, err error) {
	if peers, err = s.listClusterNodes(ctx, address); err != nil {
		return self, nil, err
	}
	index := slices.IndexFunc(peers, func(node clusterNode) bool { return node.hasAnyFlag("myself") })
	if index < 0 {
		return self, nil, fmt.Errorf("CLUSTER NODES on source %s has no line with the flag myself", address)
	} else if self = peers[index]; len(self.openSlots) > 0 {
		return self, nil, fmt.Errorf("source %s has the open slots %.200s; %w", address, strings.Join(self.openSlots, " "), errOpenSlot)
	}
	return self, slices.Delete(peers, index, index+1), nil
}

// listVerifiedShards is listShards with checkSlotOwnership. It waits for the nodes to learn of a failover.
func (s *source) listVerifiedShards(ctx context.Context) ([]*admin.Shard, error) {
	const agreementTimeout = 10 * time.Second
	for deadline := time.Now().Add(agreementTimeout); ; {
		shards, err := s.listShards(ctx)
		if err == nil {
			err = s.checkSlotOwnership(ctx, shards)
		}
		if !errors.Is(err, errNodesDisagree) || time.Now().After(deadline) {
			return shards, err
		} else if err := clock.Sleep(ctx, retryInterval); err != nil {
			return nil, err
		}
	}
}

// checkSlotOwnership fails unless the primaries of shards hold every key of the source. CLUSTER SLOTS does not
// prove that: it shows no migration in progress, omits a primary without slots, and may be out of date.
func (s *source) checkSlotOwnership(ctx context.Context, shards []*admin.Shard) error {
	if !s.isCluster && s.requiredAddresses != nil {
		return s.requireSinglePrimary(ctx, shards[0].Primary)
	} else if !s.isCluster {
		return nil
	} else if err := requireAgreement(s.readViews(ctx, s.requiredAddresses), shards); err != nil {
		return err
	}
	addressesByShard := make([][]string, len(shards))
	err := runConcurrently(ctx, shards, concurrentNodeCheckCount, func(ctx context.Context, shard *admin.Shard) error {
		self, peers, err := s.readClusterNodes(ctx, shard.Primary)
		if err != nil {
			return err
		} else if self.slots != shard.Slots {
			return fmt.Errorf("source %s claims slots %q, but CLUSTER SLOTS gives it %q; %w", shard.Primary, self.slots, shard.Slots, errNodesDisagree)
		}
		addressesByShard[slices.Index(shards, shard)] = listUnfollowedPrimaries(peers, shards)
		return nil
	})
	if err != nil {
		return err
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(addressesByShard...))))
	return runConcurrently(ctx, addresses, concurrentNodeCheckCount, s.requireNoKeys)
}

// listUnfollowedPrimaries omits failed nodes, because a replaced primary stays listed. No client is
// redirected to one unless the slot's owner reports an open slot.
func listUnfollowedPrimaries(nodes []clusterNode, shards []*admin.Shard) (addresses []string) {
	host, _, _ := net.SplitHostPort(shards[0].Primary)
	usesHostnames := net.ParseIP(host) == nil
	for _, node := range nodes {
		isFollowed := slices.ContainsFunc(shards, func(shard *admin.Shard) bool { return shard.PrimaryID == node.id })
		if isFollowed || !node.hasAnyFlag("master") || node.hasAnyFlag("fail", "noaddr", "handshake") {
			continue
		}
		if _, port, _ := net.SplitHostPort(node.address); usesHostnames && node.hostname != "" {
			node.address = net.JoinHostPort(node.hostname, port)
		}
		addresses = append(addresses, node.address)
	}
	return addresses
}

func (s *source) requireNoKeys(ctx context.Context, address string) error {
	self, _, err := s.readClusterNodes(ctx, address)
	if err != nil || !self.hasAnyFlag("master") {
		return err
	} else if !self.slots.IsEmpty() {
		return fmt.Errorf("source %s claims slots %q, but CLUSTER SLOTS gives it none; %w", address, self.slots, errNodesDisagree)
	}
	reply, err := s.call(ctx, address, "DBSIZE")
	if err != nil {
		return fmt.Errorf("DBSIZE on source %s: %w", address, err)
	} else if reply.Integer > 0 {
		return fmt.Errorf("source %s is a primary with %d keys and no slot; %w", address, reply.Integer, errOpenSlot)
	}
	return nil
}

// recordMovedSlots saves the slots that the primary is migrating or has lost, for Release. The stream shows only a DEL for each moved key.
func (f *follower) recordMovedSlots(ctx context.Context) error {
	if !f.source.isCluster {
		return nil
	}
	f.runLocked(func() { f.deletedSincePoll = slot.Set{} })
	self, peers, _ := f.source.readClusterNodes(ctx, f.getPrimary()) // self is empty if the primary does not answer.
	if !self.hasAnyFlag("master") {
		return nil
	}
	f.runLocked(func() {
		f.mayBeIsolated = slices.ContainsFunc(peers, func(peer clusterNode) bool { return peer.hasAnyFlag("fail?") })
	})
	moved := f.slots.Subtract(self.slots)
	for _, openSlot := range self.openSlots {
		var id slot.ID
		if _, err := fmt.Sscanf(openSlot, "[%d-", &id); err == nil && id < slot.Count {
			moved.Add(id)
		}
	}
	err := f.plan.addMovedSlots(moved)
	if unverified := f.getState().UnverifiedSlots; err != nil || unverified.IsEmpty() {
		return err
	}
	return f.saveState(func(state *followerState) { state.UnverifiedSlots = f.deletedSincePoll })
}
