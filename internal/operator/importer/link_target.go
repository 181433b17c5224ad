package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/slotkv/slotkv/internal/operator/admin"
)

// linkTarget is the node that sends a shard's snapshot and stream.
type linkTarget struct {
	address, primary string
	// primaryReplicationID is set if the node is a replica. Its promotion or a new primary changes its ID.
	primaryReplicationID string
}

// selectLinkTarget returns a replica, which forwards the same stream with the same offsets. A primary counts every link of
// its own toward min-replicas-to-write, and does not announce that setting. So it is selected only while its writes are
// paused, or if followsPrimary is set and the setting is off.
func (f *follower) selectLinkTarget(ctx context.Context) (*linkTarget, error) {
	primary := f.getPrimary()
	info, err := f.source.readLinkInfo(ctx, primary)
	if err != nil {
		return nil, err
	} else if info["role"] != "master" {
		// It may have discarded its backlog, which its successor still has.
		return nil, errors.New("the node is no longer a primary")
	} else if err := f.findLinkConflict(info); (f.followsPrimary || f.isSourcePaused) && !errors.Is(err, errCountsAsReplica) {
		return &linkTarget{address: primary, primary: primary}, err
	}
	address, err := f.selectReplica(ctx, primary, info)
	if err != nil {
		reason := cmp.Or(f.findLinkConflict(info), errors.New("--follow-primary is not set"))
		return nil, fmt.Errorf("%w, and the importer can follow none of its replicas: %w", reason, err)
	}
	return &linkTarget{address: address, primary: primary, primaryReplicationID: info["master_replid"]}, nil
}

// requireReplicas fails for the first of shards whose primary has no replica.
func (s *source) requireReplicas(ctx context.Context, shards []*admin.Shard) error {
	for _, shard := range shards {
		info, err := s.readLinkInfo(ctx, shard.Primary)
		if err != nil {
			return err
		} else if info["connected_slaves"] == "0" {
			return fmt.Errorf("source %s has no replica to follow; add one, or use --follow-primary and keep min-replicas-to-write off", shard.Primary)
		}
	}
	return nil
}

// selectReplica prefers a replica that needs no new snapshot. After each failed snapshot it selects the next one.
func (f *follower) selectReplica(ctx context.Context, primary string, primaryInfo map[string]string) (string, error) {
	addresses := listOnlineReplicas(primaryInfo)
	if len(addresses) == 0 {
		return "", errors.New("none is online")
	}
	// Clients may reach a replica at another address than its primary does.
	f.runLocked(func() { addresses = slices.Concat(f.replicas, addresses) })
	state := f.getState()
	var failures, snapshotAddresses []string
	for index, address := range addresses {
		if address == primary || slices.Index(addresses, address) < index {
			continue
		}
		info, err := f.source.readLinkInfo(ctx, address)
		switch {
		case err != nil:
		case info["role"] != "slave" || info["master_replid"] != primaryInfo["master_replid"]:
			err = errors.New("it does not replicate this primary")
		case info["master_replid"] == state.ReplicationID && parseOffset(info["master_repl_offset"]) < state.ReceivedOffset:
			err = errors.New("it has fewer writes than the importer")
		case info["master_link_status"] != "up":
			err = errReplicaOffline
		default:
			err = f.findLinkConflict(info)
		}
		if err != nil {
			failures = append(failures, fmt.Sprintf("%s: %v", address, err))
		} else if canContinueStream(info, state, false) {
			return address, nil
		} else {
			snapshotAddresses = append(snapshotAddresses, address)
		}
	}
	if len(snapshotAddresses) == 0 {
		return "", errors.New(strings.Join(failures, "; "))
	}
	return snapshotAddresses[f.failedSnapshotCount%len(snapshotAddresses)], nil
}

// listOnlineReplicas reads the fields "slaveN:ip=...,port=...,state=...,offset=...,lag=...". An importer has port 0.
func listOnlineReplicas(info map[string]string) (addresses []string) {
	for index := 0; info["slave"+strconv.Itoa(index)] != ""; index++ {
		fields := map[string]string{}
		for field := range strings.SplitSeq(info["slave"+strconv.Itoa(index)], ",") {
			name, value, _ := strings.Cut(field, "=")
			fields[name] = value
		}
		if fields["port"] != "0" && fields["state"] == "online" {
			addresses = append(addresses, net.JoinHostPort(fields["ip"], fields["port"]))
		}
	}
	return addresses
}
