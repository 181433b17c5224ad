package admin

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/session"
)

const (
	// ControllerCallTimeout ends a call while the controller has no leader.
	ControllerCallTimeout = 25 * time.Second
	// statusCallTimeout applies where the node can answer without the controller.
	statusCallTimeout = time.Second
)

// TimedCall runs a method of package api for one client, with its request and response in JSON.
type TimedCall func(timeout time.Duration, method string, request []byte) ([]byte, error)

// SlotMigrations runs the CLUSTER subcommands on the migrations of Shard. Its errors are RESP errors.
type SlotMigrations struct {
	View                     *topology.View
	Shard                    api.ShardID
	CallController, CallNode TimedCall
}

func callMethod[Request, Response any](call TimedCall, timeout time.Duration, method transport.Method[Request, Response], request Request) (Response, error) {
	response, err := method.CallWith(request, func(encoded []byte) ([]byte, error) { return call(timeout, method.Name(), encoded) })
	if err != nil {
		return response, ConvertMethodError(err)
	}
	return response, nil
}

// StartMigrations takes the whole command MIGRATESLOTS.
func (m SlotMigrations) StartMigrations(args [][]byte) error {
	request := api.AdmitRequest{RequestID: rand.Text(), Source: &m.Shard}
	var requested slot.Set
	for rest := args[2:]; len(rest) > 0; {
		var move api.Move
		var err error
		if move, rest, err = m.parseMove(rest, &requested); err != nil {
			return err
		}
		request.Moves = append(request.Moves, move)
	}
	active, err := m.listActiveExports()
	if err != nil {
		return err
	}
	for _, migration := range active {
		if ranges := migration.Slots.Intersect(requested).ListRanges(); len(ranges) > 0 {
			return command.Errorf("ERR I am already migrating slot %d.", ranges[0].First)
		}
	}
	_, err = callMethod(m.CallController, ControllerCallTimeout, api.AdmitMigrations, request)
	return err
}

// parseMove parses "SLOTSRANGE first last [first last ...] NODE id" and adds the slots to requested.
func (m SlotMigrations) parseMove(args [][]byte, requested *slot.Set) (move api.Move, rest [][]byte, err error) {
	nodeIndex := slices.IndexFunc(args, func(argument []byte) bool { return command.IsKeyword(argument, "node") })
	if !command.IsKeyword(args[0], "slotsrange") || nodeIndex < 3 || nodeIndex%2 == 0 || nodeIndex == len(args)-1 {
		return move, nil, command.ErrSyntax
	}
	owners := map[api.ShardID]bool{}
	for index := 1; index < nodeIndex; index += 2 {
		slotRange, err := ParseSlotRange(args[index], args[index+1])
		if err != nil {
			return move, nil, err
		}
		for id := slotRange.First; id <= slotRange.Last; id++ {
			if requested.Contains(id) {
				return move, nil, command.Error("ERR Slot ranges in migrations overlap")
			}
			requested.Add(id)
			move.Slots.Add(id)
			owner, _ := m.View.GetOwner(id)
			owners[owner.Shard] = true
		}
	}
	target, isKnown := m.View.FindNode(string(args[nodeIndex+1]))
	switch {
	case len(owners) > 1:
		err = command.Error("ERR Requested slots span multiple shards")
	case !owners[m.Shard]:
		err = command.Error("ERR Slots are not served by this node.")
	case !isKnown:
		err = command.Errorf("ERR Unknown node name: %.128s", args[nodeIndex+1])
	case target.Shard == nil:
		err = command.Error("ERR Target node is a spare and belongs to no shard.")
	case *target.Shard == m.Shard:
		err = command.Error("ERR Target node can not be this node.")
	default:
		move.Destination = *target.Shard
	}
	return move, args[nodeIndex+2:], err
}

func (m SlotMigrations) listActiveExports() ([]api.Migration, error) {
	migrations, err := callMethod(m.CallController, ControllerCallTimeout,
		api.ListMigrations, api.ListMigrationsRequest{Shard: &m.Shard})
	return slices.DeleteFunc(migrations, func(migration api.Migration) bool {
		return migration.Source != m.Shard || migration.State.IsTerminal()
	}), err
}

// CancelMigrations returns nil once every export has been rolled back.
func (m SlotMigrations) CancelMigrations() error {
	active, err := m.listActiveExports()
	if err != nil {
		return err
	}
	if len(active) == 0 {
		return command.Error("ERR No migrations ongoing")
	}
	var firstError error
	for _, migration := range active {
		_, err := callMethod(m.CallController, ControllerCallTimeout,
			api.CancelMigration, api.CancelRequest{ID: migration.ID})
		firstError = cmp.Or(firstError, err)
	}
	return firstError
}

// DescribeMigrations prefers the controller, which knows a migration from its
// admission on. Without the controller the shard's own records serve.
func (m SlotMigrations) DescribeMigrations() ([]any, error) {
	migrations, err := callMethod(m.CallController, statusCallTimeout,
		api.ListMigrations, api.ListMigrationsRequest{Shard: &m.Shard})
	if err != nil {
		if migrations, err = callMethod(m.CallNode, statusCallTimeout, api.ListShardMigrations, api.Empty{}); err != nil {
			return nil, err
		}
	}
	var descriptions []any
	for _, migration := range migrations {
		descriptions = append(descriptions, m.describeMigration(migration))
	}
	return descriptions, nil
}

func (m SlotMigrations) describeMigration(migration api.Migration) []session.Field {
	operation := "IMPORT"
	if migration.Source == m.Shard {
		operation = "EXPORT"
	}
	var ranges []string
	for _, slotRange := range migration.Slots.ListRanges() {
		ranges = append(ranges, fmt.Sprintf("%d-%d", slotRange.First, slotRange.Last))
	}
	source, _ := m.View.GetShard(migration.Source)
	destination, _ := m.View.GetShard(migration.Destination)
	progress, updateTime := migration.Progress, max(migration.UpdatedAt.Unix(), migration.CreatedAt.Unix())
	return []session.Field{
		{"name", fmt.Sprintf("%040x", migration.ID)}, {"operation", operation}, {"slot_ranges", strings.Join(ranges, " ")},
		{"target_node", destination.Primary.ID}, {"source_node", source.Primary.ID},
		{"create_time", migration.CreatedAt.Unix()}, {"last_update_time", updateTime}, {"last_ack_time", updateTime},
		{"state", string(migration.State)}, {"message", migration.Message},
		{"cow_size", int64(0)}, {"remaining_repl_size", progress.LagBytes},
		{"epoch", int64(migration.ID)}, {"estimated_bytes", progress.EstimatedBytes},
		{"snapshot_bytes", progress.SnapshotBytes}, {"change_bytes", progress.ChangeBytes},
		{"bytes_per_second", int64(progress.BytesPerSecond)}, {"writes_per_second", int64(progress.WritesPerSecond)},
		{"applies_per_second", int64(progress.AppliesPerSecond)}, {"throttle_per_second", int64(progress.ThrottlePerSecond)},
		{"pause_micros", progress.PauseMicros}, {"slowest_request_micros", progress.SlowestRequestMicros},
		{"moved_bytes", migration.GetMovedBytes()}, {"remaining_seconds", int64(math.Ceil(progress.RemainingSeconds))},
	}
}
