package migrator

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// peerMigrationTimeout bounds the wait for a peer's terminal state.
const peerMigrationTimeout = 30 * time.Minute

// peerCluster is a Valkey, Redis or Kvrocks cluster whose primaries do not change.
type peerCluster struct {
	Config
	ends [2]*admin.Shard
}

func (p *peerCluster) sendCommand(ctx context.Context, endIndex int, args ...any) (resp.Value, error) {
	return p.Client.Do(ctx, p.ends[endIndex].Primary, args...)
}

func (p *peerCluster) appendRanges(args []any) []any {
	for _, slotRange := range p.Slots.ListRanges() {
		args = append(args, int(slotRange.First), int(slotRange.Last))
	}
	return args
}

// waitForState polls a command that returns an array of maps, until the state of the first is one of terminalStates.
func (p *peerCluster) waitForState(
	ctx context.Context, endIndex int, terminalStates []string, args ...any,
) (fields map[string]string, err error) {
	err = clock.Retry(ctx, peerMigrationTimeout, pollInterval, func() error {
		entries, err := p.sendCommand(ctx, endIndex, args...)
		if err != nil {
			return err
		}
		if len(entries.Elements) == 0 {
			return fmt.Errorf("%v lists no migration", args)
		}
		pairs := entries.Elements[0].Elements
		fields = map[string]string{}
		for index := 0; index+1 < len(pairs); index += 2 {
			name, value := string(pairs[index].Bytes), pairs[index+1]
			if fields[name] = string(value.Bytes); value.Kind == resp.KindInteger {
				fields[name] = strconv.FormatInt(value.Integer, 10)
			}
		}
		if !slices.Contains(terminalStates, fields["state"]) {
			return fmt.Errorf("state %s", fields["state"])
		}
		return nil
	})
	return fields, err
}

// waitForOwner waits until both primaries agree on the owner, and reports whether that is the end to.
func (p *peerCluster) waitForOwner(ctx context.Context, to int) (isMoved bool, err error) {
	err = clock.Retry(ctx, p.StartTimeout, pollInterval, func() error {
		var owners [2]string
		for endIndex, end := range p.ends {
			shards, err := p.Client.ReadShards(ctx, end.Primary)
			if err != nil {
				return err
			}
			for _, shard := range shards {
				if shard.Slots.ContainsAll(p.Slots) {
					owners[endIndex] = shard.Primary
				}
			}
		}
		if owners[0] == "" || owners[0] != owners[1] {
			return fmt.Errorf("the primaries name %q as the owners of slots %s", owners, p.Slots)
		}
		isMoved = owners[0] == p.ends[to].Primary
		return nil
	})
	return isMoved, err
}

type valkeyDriver struct{ peerCluster }

func (d *valkeyDriver) startMigration(ctx context.Context, from, to int) error {
	args := d.appendRanges([]any{"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE"})
	_, err := d.sendCommand(ctx, from, append(args, "NODE", d.ends[to].PrimaryID)...)
	return err
}

func (d *valkeyDriver) cancelMigration(ctx context.Context, from, _ int) bool {
	_, err := d.sendCommand(ctx, from, "CLUSTER", "CANCELSLOTMIGRATIONS")
	return err == nil
}

func (d *valkeyDriver) waitForMigration(ctx context.Context, from, to int) (Result, error) {
	terminalStates := []string{"success", "failed", "cancelled"}
	fields, err := d.waitForState(ctx, from, terminalStates, "CLUSTER", "GETSLOTMIGRATIONS")
	if err != nil {
		return Result{}, err
	}
	isMoved, err := d.waitForOwner(ctx, to)
	return Result{IsMoved: isMoved, Message: fields["state"] + " " + fields["message"]}, err
}

type redisDriver struct {
	peerCluster
	taskID string
}

func (d *redisDriver) startMigration(ctx context.Context, _, to int) error {
	reply, err := d.sendCommand(ctx, to, d.appendRanges([]any{"CLUSTER", "MIGRATION", "IMPORT"})...)
	d.taskID = string(reply.Bytes)
	return err
}

func (d *redisDriver) cancelMigration(ctx context.Context, _, to int) bool {
	count, err := d.sendCommand(ctx, to, "CLUSTER", "MIGRATION", "CANCEL", "ID", d.taskID)
	return err == nil && count.Integer > 0
}

// waitForMigration waits through the state "failed", after which Redis retries by itself.
func (d *redisDriver) waitForMigration(ctx context.Context, from, to int) (Result, error) {
	statusArgs := []any{"CLUSTER", "MIGRATION", "STATUS", "ID", d.taskID}
	fields, err := d.waitForState(ctx, to, []string{"completed", "canceled"}, statusArgs...)
	if err != nil {
		return Result{}, err
	}
	result := Result{Message: fields["state"] + " " + fields["last_error"]}
	if result.IsMoved, err = d.waitForOwner(ctx, to); !result.IsMoved || err != nil {
		return result, err
	}
	fields, err = d.waitForState(ctx, from, []string{"completed", "canceled", "failed"}, statusArgs...)
	// A missing field leaves the pause unreported.
	pauseMillis, _ := strconv.Atoi(fields["write_pause_ms"])
	result.Pause = time.Duration(pauseMillis) * time.Millisecond
	return result, err
}

type kvrocksDriver struct{ peerCluster }

func (d *kvrocksDriver) startMigration(ctx context.Context, from, to int) error {
	_, err := d.sendCommand(ctx, from, "CLUSTERX", "MIGRATE", d.Slots.String(), d.ends[to].PrimaryID)
	return err
}

// cancelMigration does nothing, because Kvrocks has no such command.
func (d *kvrocksDriver) cancelMigration(context.Context, int, int) bool { return false }

// waitForMigration also publishes the new map, which Kvrocks leaves to the operator.
func (d *kvrocksDriver) waitForMigration(ctx context.Context, from, to int) (Result, error) {
	var state string
	err := clock.Retry(ctx, peerMigrationTimeout, pollInterval, func() error {
		info, err := d.sendCommand(ctx, from, "CLUSTER", "INFO")
		if err != nil {
			return err
		}
		if state = admin.ParseInfo(string(info.Bytes))["migrating_state"]; state != "success" && !strings.HasPrefix(state, "fail") {
			return fmt.Errorf("migrating_state %q", state)
		}
		return nil
	})
	if err != nil || state != "success" {
		return Result{Message: state}, err
	}
	reply, err := d.sendCommand(ctx, from, "CLUSTERX", "VERSION")
	version := reply.Integer
	if err == nil && reply.Kind != resp.KindInteger {
		version, err = strconv.ParseInt(string(reply.Bytes), 10, 64)
	}
	if err != nil {
		return Result{}, err
	}
	addresses := []string{d.ends[to].Primary}
	for _, shard := range d.Shards {
		addresses = append(append(addresses, shard.Replicas...), shard.Primary)
	}
	for index, address := range addresses {
		if index > 0 && address == addresses[0] {
			continue
		}
		if _, err := d.Client.Do(ctx, address, "CLUSTERX", "SETSLOT", d.Slots.String(), "NODE", d.ends[to].PrimaryID, version+1); err != nil {
			return Result{}, fmt.Errorf("CLUSTERX SETSLOT on %s: %w", address, err)
		}
	}
	return Result{IsMoved: true, Message: state}, nil
}
