package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const sourceCallTimeout = 5 * time.Second

var errResharded = errors.New("the source has moved slots between shards; repeat the command with --restart when it has finished")

var errPrimaryReplaced = errors.New("a primary of the source has been replaced")

// source is a Redis or Valkey cluster, or a standalone primary with its replicas.
type source struct {
	*admin.Client
	isCluster bool
	// omitsReadCounts is set for versions 7.0 and 7.2, which replicate a group's position without its entries-read.
	omitsReadCounts bool
	// requiredAddresses is --source for --finish, and otherwise nil. A node that does not answer may have been promoted.
	requiredAddresses []string
}

func (s *source) call(ctx context.Context, address string, args ...any) (resp.Value, error) {
	ctx, cancel := context.WithTimeout(ctx, sourceCallTimeout)
	defer cancel()
	return s.Do(ctx, address, args...)
}

// readInfo returns the fields of one section of INFO.
func (s *source) readInfo(ctx context.Context, address, section string) (map[string]string, error) {
	ctx, cancel := context.WithTimeout(ctx, sourceCallTimeout)
	defer cancel()
	return s.ReadInfo(ctx, address, section)
}

// inspect checks the version of the first node that answers, and finds out whether it is part of a cluster.
func (s *source) inspect(ctx context.Context) (err error) {
	const minMajorVersion = 7
	for _, address := range s.ListSeeds() {
		var info map[string]string
		if info, err = s.readInfo(ctx, address, "default"); err != nil {
			continue
		}
		major, _, _ := strings.Cut(info["redis_version"], ".")
		if number, _ := strconv.Atoi(major); number < minMajorVersion {
			return fmt.Errorf("source %s has version %q; a live import requires Redis %d or later, or Valkey", address, info["redis_version"], minMajorVersion)
		}
		version := cmp.Or(info["valkey_version"], info["redis_version"])
		s.omitsReadCounts = strings.HasPrefix(version, "7.0.") || strings.HasPrefix(version, "7.2.")
		s.isCluster = info["cluster_enabled"] == "1"
		return nil
	}
	return err
}

// listShards returns the source's shards in slot order.
func (s *source) listShards(ctx context.Context) ([]*admin.Shard, error) {
	if !s.isCluster {
		return s.findStandalonePrimary(ctx)
	}
	return mergeViews(s.readViews(ctx, s.ListSeeds()))
}

func (s *source) findStandalonePrimary(ctx context.Context) ([]*admin.Shard, error) {
	var primaries, replicas []string
	var failure error
	for _, address := range s.ListSeeds() {
		info, err := s.readInfo(ctx, address, "replication")
		if failure = errors.Join(failure, err); info["role"] == "master" {
			primaries = append(primaries, address)
		} else if info["role"] == "slave" {
			replicas = append(replicas, address)
		}
	}
	if len(primaries) > 1 {
		failure = errors.Join(failure, errPrimaryReplaced)
	}
	if len(primaries) != 1 {
		return nil, errors.Join(fmt.Errorf("%d of the standalone sources %v are primaries, expected 1", len(primaries), s.ListSeeds()), failure)
	}
	return []*admin.Shard{{Primary: primaries[0], Replicas: replicas, Slots: slot.NewFullSet()}}, nil
}

// requireSinglePrimary fails unless every standalone source but primary answers as a replica with its history.
func (s *source) requireSinglePrimary(ctx context.Context, primary string) error {
	primaryInfo, err := s.readInfo(ctx, primary, "replication")
	if err != nil {
		return err
	}
	for _, address := range s.ListSeeds() {
		switch info, err := s.readInfo(ctx, address, "replication"); {
		case address == primary:
		case info["role"] != "slave":
			return errors.Join(fmt.Errorf("source %s does not answer as a replica, and may have replaced the primary %s; if it has not, remove it from --source", address, primary), err)
		case info["master_replid"] != primaryInfo["master_replid"]:
			return fmt.Errorf("source %s replicates %s, which has another replication ID than the primary %s and may have replaced it; add that node to --source, or remove %[1]s",
				address, net.JoinHostPort(info["master_host"], info["master_port"]), primary)
		}
	}
	return nil
}

// requireNoSentinel fails while a Sentinel monitors a standalone source. The pause holds its messages, so it would promote
// a replica, which is not paused.
func (s *source) requireNoSentinel(ctx context.Context, shards []*admin.Shard) error {
	const sentinelChannel = "__sentinel__:hello"
	if s.isCluster {
		return nil
	}
	for _, address := range append([]string{shards[0].Primary}, shards[0].Replicas...) {
		info, err := s.readInfo(ctx, address, "stats")
		if err != nil {
			return err
		} else if channelCount, _ := strconv.Atoi(info["pubsub_channels"]); channelCount == 0 {
			continue // The user then needs no permission for PUBSUB.
		}
		reply, err := s.call(ctx, address, "PUBSUB", "NUMSUB", sentinelChannel)
		if err != nil {
			return fmt.Errorf("check whether Sentinel monitors source %s: %w", address, err)
		} else if len(reply.Elements) != 2 || reply.Elements[1].Integer != 0 {
			return fmt.Errorf("source %s is monitored by Sentinel, which takes the pause for a failure and promotes a replica that accepts writes; "+
				"if SENTINEL GET-MASTER-ADDR-BY-NAME does not name %s, Sentinel has replaced it, so list all nodes in --source; "+
				"otherwise run SENTINEL REMOVE on every Sentinel, check that the primary is still paused, and repeat the command", address, shards[0].Primary)
		}
	}
	return nil
}

func listSlotSets(shards []*admin.Shard) (sets []slot.Set) {
	for _, shard := range shards {
		sets = append(sets, shard.Slots)
	}
	return sets
}
