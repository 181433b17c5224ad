package server

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/admin"
)

func handleMigrateSlots(c *client, args [][]byte, source api.ShardID) error {
	request := api.AdmitRequest{RequestID: rand.Text(), Source: &source}
	var requested slot.Set
	for rest := args[2:]; len(rest) > 0; {
		var move api.Move
		var err error
		if move, rest, err = c.server.parseMove(rest, source, &requested); err != nil {
			return err
		}
		request.Moves = append(request.Moves, move)
	}
	active, err := listActiveExports(c, source)
	if err != nil {
		return err
	}
	for _, migration := range active {
		if ranges := migration.Slots.Intersect(requested).ListRanges(); len(ranges) > 0 {
			return command.Errorf("ERR I am already migrating slot %d.", ranges[0].First)
		}
	}
	if _, err := callMethod(c, c.server.controllerRelay.CallController, controllerCallTimeout, api.AdmitMigrations, request); err != nil {
		return err
	}
	return replyOK(c, nil)
}

// parseMove parses "SLOTSRANGE first last [first last ...] NODE id" and adds the slots to requested.
func (s *Server) parseMove(args [][]byte, source api.ShardID, requested *slot.Set) (move api.Move, rest [][]byte, err error) {
	nodeIndex := slices.IndexFunc(args, func(argument []byte) bool { return command.IsKeyword(argument, "node") })
	if !command.IsKeyword(args[0], "slotsrange") || nodeIndex < 3 || nodeIndex%2 == 0 || nodeIndex == len(args)-1 {
		return move, nil, command.ErrSyntax
	}
	owners := map[api.ShardID]bool{}
	for index := 1; index < nodeIndex; index += 2 {
		slotRange, err := admin.ParseSlotRange(args[index], args[index+1])
		if err != nil {
			return move, nil, err
		}
		for id := slotRange.First; id <= slotRange.Last; id++ {
			if requested.Contains(id) {
				return move, nil, command.Error("ERR Slot ranges in migrations overlap")
			}
			requested.Add(id)
			move.Slots.Add(id)
			owner, _ := s.config.View.GetOwner(id)
			owners[owner.Shard] = true
		}
	}
	target, isKnown := s.config.View.FindNode(string(args[nodeIndex+1]))
	switch {
	case len(owners) > 1:
		err = command.Error("ERR Requested slots span multiple shards")
	case !owners[source]:
		err = command.Error("ERR Slots are not served by this node.")
	case !isKnown:
		err = command.Errorf("ERR Unknown node name: %.128s", args[nodeIndex+1])
	case target.Shard == nil:
		err = command.Error("ERR Target node is a spare and belongs to no shard.")
	case *target.Shard == source:
		err = command.Error("ERR Target node can not be this node.")
	default:
		move.Destination = *target.Shard
	}
	return move, args[nodeIndex+2:], err
}

func listActiveExports(c *client, source api.ShardID) ([]api.Migration, error) {
	migrations, err := callMethod(c, c.server.controllerRelay.CallController, controllerCallTimeout,
		api.ListMigrations, api.ListMigrationsRequest{Shard: &source})
	return slices.DeleteFunc(migrations, func(migration api.Migration) bool {
		return migration.Source != source || migration.State.IsTerminal()
	}), err
}

func handleCancelSlotMigrations(c *client, _ [][]byte, source api.ShardID) error {
	active, err := listActiveExports(c, source)
	if err != nil {
		return err
	}
	if len(active) == 0 {
		return command.Error("ERR No migrations ongoing")
	}
	var firstError error
	for _, migration := range active {
		_, err := callMethod(c, c.server.controllerRelay.CallController, controllerCallTimeout,
			api.CancelMigration, api.CancelRequest{ID: migration.ID})
		firstError = cmp.Or(firstError, err)
	}
	if firstError != nil {
		return firstError
	}
	return replyOK(c, nil)
}

// handleGetSlotMigrations prefers the controller, which knows a migration from its
// admission on. Without the controller the shard's own records serve.
func handleGetSlotMigrations(c *client, _ [][]byte, id api.ShardID) error {
	migrations, err := callMethod(c, c.server.controllerRelay.CallController, statusCallTimeout,
		api.ListMigrations, api.ListMigrationsRequest{Shard: &id})
	if err != nil {
		if migrations, err = callMethod(c, c.server.config.Admin.CallNode, statusCallTimeout, api.ListShardMigrations, api.Empty{}); err != nil {
			return err
		}
	}
	var descriptions []any
	for _, migration := range migrations {
		descriptions = append(descriptions, c.server.describeMigration(migration, id))
	}
	return c.reply(descriptions)
}

func (s *Server) describeMigration(migration api.Migration, local api.ShardID) []field {
	operation := "IMPORT"
	if migration.Source == local {
		operation = "EXPORT"
	}
	var ranges []string
	for _, slotRange := range migration.Slots.ListRanges() {
		ranges = append(ranges, fmt.Sprintf("%d-%d", slotRange.First, slotRange.Last))
	}
	source, _ := s.config.View.GetShard(migration.Source)
	destination, _ := s.config.View.GetShard(migration.Destination)
	progress, updateTime := migration.Progress, max(migration.UpdatedAt.Unix(), migration.CreatedAt.Unix())
	return []field{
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
