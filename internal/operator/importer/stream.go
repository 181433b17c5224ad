package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// streamPositionBase puts the units of the stream after those of the snapshot. The units of a command or
// transaction are numbered from its offset on, and are fewer than its bytes.
const streamPositionBase = 1 << 62

// maxCheckpointBytes of the stream are applied between two checkpoints.
const maxCheckpointBytes = 4 << 20

// applySpool applies the stream from the last checkpoint on, until an error, or until its end if f.hasReceived is closed.
func (f *follower) applySpool(ctx context.Context, applier *applier, spool *os.File) error {
	state := f.getState()
	t := &translator{slots: f.slots, reporter: f.reporter, database: state.Database, onForeignSlot: f.onForeignSlot}
	t.omitsReadCounts = f.omitsReadCounts
	t.addUnit = func(key []byte, commands ...[][]byte) error {
		if f.releasedSlots.Contains(slot.HashKey(key)) {
			return nil // countWrites fails unless the unit is an expiry, which the slot does by itself.
		}
		return applier.addUnit(ctx, key, commands...)
	}
	applier.beforeRound = func(ctx context.Context) error { return f.countWrites(ctx, t) }
	if f.reporter.SkipsUnsupported {
		applier.beforeSkip = func(key []byte) error {
			f.plan.addSkippedKey(key)
			return f.plan.saveSkippedSlots()
		}
		// After a skipped command the sides differ, so the destination may reject any later one. --repair copies such keys.
		applier.onSkipped = func(key []byte, rejection error) {
			f.reporter.reportSkipped(key, fmt.Sprintf("command that slotkv rejects with %.200q", rejection))
		}
	} else if f.skipsRejectedWrites {
		applier.onSkipped = func(key []byte, rejection error) {
			f.reporter.reportFinding(Finding{Key: string(key), Reason: fmt.Sprintf("command that slotkv rejects with %.200q, possibly after the key has expired there", rejection)})
		}
	}
	parser := resp.Parser{Limits: resp.Limits{MaxArgumentCount: math.MaxInt, MaxArgumentBytes: math.MaxInt, MaxCommandBytes: math.MaxInt}}
	// unparsed starts at parsedOffset. Its parsed prefix is never overwritten, because an open transaction refers to it.
	var unparsed []byte
	for parsedOffset := state.AppliedOffset; ; {
		readOffset := parsedOffset + int64(len(unparsed))
		count := int(min(f.getState().ReceivedOffset-readOffset, maxCheckpointBytes))
		if count == 0 {
			select {
			case _, isOpen := <-f.hasReceived:
				if !isOpen {
					return nil
				}
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		unparsed = slices.Grow(unparsed, count)[:len(unparsed)+count]
		if _, err := spool.ReadAt(unparsed[len(unparsed)-count:], readOffset-state.SnapshotOffset); err != nil {
			return fmt.Errorf("read %s: %w", spool.Name(), err)
		}
		for len(unparsed) > 0 {
			args, consumed, err := parser.Parse(nil, unparsed)
			if errors.Is(err, resp.ErrIncomplete) {
				break
			} else if err != nil || unparsed[0] != '*' || len(args) == 0 {
				return errors.Join(fmt.Errorf("%s has no command at offset %d; --restart takes a new snapshot", spool.Name(), parsedOffset), err)
			}
			if !t.isInTransaction {
				applier.position = streamPositionBase + parsedOffset
			}
			if err := t.translateCommand(args); err != nil {
				return err
			}
			if unparsed, parsedOffset = unparsed[consumed:], parsedOffset+int64(consumed); !t.isInTransaction {
				state.AppliedOffset, state.Database = parsedOffset, t.database
			}
		}
		if err := f.plan.saveSkippedSlots(); err != nil {
			return err
		} else if err := applier.flush(ctx); errors.Is(err, errPartlyReleased) {
			return err
		} else if err != nil {
			return fmt.Errorf("%w; if repeating the command fails too, --skip-unsupported continues after a rejected command, and --restart takes a new snapshot", err)
		}
		// The receiver saves the checkpoint. An older one only repeats units that the slots then ignore.
		f.runLocked(func() {
			f.state.AppliedOffset, f.state.Database = state.AppliedOffset, state.Database
			if f.isSourceCluster {
				f.state.UnverifiedSlots = f.state.UnverifiedSlots.Union(t.deletedSlots)
				f.deletedSincePoll = f.deletedSincePoll.Union(t.deletedSlots)
			}
		})
		t.deletedSlots = slot.Set{}
	}
}

// translator turns the commands of a replication stream into units. It does no I/O.
type translator struct {
	slots    slot.Set
	reporter *reporter
	addUnit  func(key []byte, commands ...[][]byte) error
	// onForeignSlot, if set, receives the slot of each write outside slots, which is then skipped.
	onForeignSlot   func(slot.ID)
	omitsReadCounts bool
	// deletedSlots has the slot of each deleted key. The caller resets it.
	deletedSlots slot.Set

	database int64
	// writeCount excludes deletions, which may be expirations. The caller resets both.
	writeCount      int64
	deletions       []deletion
	isInTransaction bool
	// pending holds the commands of the open transaction or current command, by slot in the order of first use.
	pending       []slotCommands
	indexesBySlot map[slot.ID]int
}

type slotCommands struct {
	key      []byte
	commands [][][]byte
}

func (t *translator) translateCommand(args [][]byte) (err error) {
	switch name := strings.ToLower(string(args[0])); {
	case name == "ping" || name == "replconf" || name == "publish" || name == "spublish":
	case name == "pfcount" || name == "pfdebug": // They change only the cached count or the encoding.
	case name == "select" && len(args) == 2:
		t.database, err = strconv.ParseInt(string(args[1]), 10, 64)
	case name == "multi":
		t.isInTransaction = true
	case name == "exec":
		if t.isInTransaction = false; len(t.pending) > 1 {
			for _, part := range t.pending {
				t.reporter.reportFinding(Finding{Key: string(part.key), Reason: "transaction across slots, applied as one transaction for each slot"})
			}
		}
	case name == "flushall" || name == "flushdb" && t.database == 0:
		return fmt.Errorf("the source has run %s, so %w", strings.ToUpper(name), errSnapshotNeeded)
	case name == "cluster" || name == "trimslots":
		return errResharded
	default:
		err = t.translateWrite(name, args)
	}
	if err != nil || t.isInTransaction {
		return err
	}
	return t.addPendingUnits()
}

func (t *translator) addPendingUnits() error {
	for _, part := range t.pending {
		if t.omitsReadCounts {
			part.commands = invalidateReadCounts(part.commands)
		}
		if err := t.addUnit(part.key, part.commands...); err != nil {
			return err
		}
	}
	t.pending, t.indexesBySlot = nil, nil
	return nil
}

func (t *translator) queueCommands(key []byte, commands ...[][]byte) error {
	id := slot.HashKey(key)
	if !t.slots.Contains(id) && t.onForeignSlot != nil {
		t.onForeignSlot(id)
		return nil
	} else if !t.slots.Contains(id) {
		return fmt.Errorf("the shard of slots %s has written key %.200q of slot %d: %w", t.slots, key, id, errResharded)
	}
	index, isKnown := t.indexesBySlot[id]
	if !isKnown {
		if t.indexesBySlot == nil {
			t.indexesBySlot = map[slot.ID]int{}
		}
		index, t.indexesBySlot[id], t.pending = len(t.pending), len(t.pending), append(t.pending, slotCommands{key: key})
	}
	for _, args := range commands {
		t.pending[index].commands = appendMergingClaims(t.pending[index].commands, args)
	}
	return nil
}

// skipCommand reports keys, and fails unless skipping is permitted.
func (t *translator) skipCommand(reason string, keys ...[]byte) error {
	for _, key := range keys {
		t.reporter.reportSkipped(key, reason)
	}
	if err := t.reporter.checkSkipped(); err != nil {
		return fmt.Errorf("%w, and --restart takes a new snapshot, which has the results of all commands so far", err)
	}
	return nil
}

func (t *translator) translateWrite(name string, args [][]byte) error {
	switch {
	case name == "del" || name == "unlink":
		for _, key := range args[1:] {
			t.addDeletion(deletion{key: key})
			t.deletedSlots.Add(slot.HashKey(key))
		}
	case name == "hdel" && len(args) > 2:
		t.addDeletion(deletion{key: args[1], fields: args[2:]})
	default:
		t.writeCount++
	}
	firstKey := args[min(1, len(args)-1)]
	if name == "xgroup" && len(args) > 2 {
		firstKey = args[2]
	}
	if translated, err := t.translateStreamWrite(name, args); err != nil {
		return t.skipCommand(err.Error(), firstKey)
	} else if args = translated; args == nil {
		return nil
	}
	row, err := command.LookupImportable(args)
	if err != nil {
		return t.skipCommand("command "+strings.ToUpper(name), firstKey)
	}
	keys := row.AppendKeys(nil, args)
	_, hasKeys, slotErr := row.FindSlot(args)
	switch {
	case !hasKeys:
		return t.skipCommand("command "+strings.ToUpper(name), nil)
	case t.database != 0:
		return t.skipCommand(fmt.Sprintf("key of database %d", t.database), keys...)
	case name == "restore" || name == "restore-asking":
		return t.translateRestore(args)
	case slices.ContainsFunc(args, func(argument []byte) bool { return len(argument) > command.MaxArgumentBytes }):
		return t.skipCommand("command with an argument above 32 MB", keys...)
	}
	if err := deferCommandExpiry(name, args); err != nil {
		return t.skipCommand(err.Error(), keys...)
	} else if slotErr == nil {
		return t.queueCommands(keys[0], args)
	}
	// These commands of a standalone source treat each key independently. MSETNX is replicated only if it succeeded.
	stride, singleName := 1, "DEL"
	if name == "mset" || name == "msetnx" {
		stride, singleName = 2, "SET"
	} else if name != "del" && name != "unlink" {
		return t.skipCommand(strings.ToUpper(name)+" across slots", keys...)
	}
	for operands := range slices.Chunk(args[1:], stride) {
		if err := t.queueCommands(operands[0], makeCommand(singleName, operands...)); err != nil {
			return err
		}
	}
	return nil
}

// translateRestore decodes the payload, which may have expiring fields and any size.
func (t *translator) translateRestore(args [][]byte) error {
	entry := rdb.Entry{Key: args[1]}
	var err error
	if entry.ExpireAtMillis, err = strconv.ParseInt(string(args[2]), 10, 64); err != nil {
		return err
	} else if entry.ExpireAtMillis != 0 && !slices.ContainsFunc(args[4:], func(option []byte) bool { return bytes.EqualFold(option, []byte("absttl")) }) {
		return t.skipCommand(errRelativeExpiry.Error(), entry.Key)
	}
	value, err := rdb.NewDecoder(args[3], math.MaxInt64)
	if err != nil {
		return t.skipCommand("RESTORE "+err.Error(), entry.Key)
	}
	loader := valueLoader{reporter: t.reporter, markerName: markerPrefix, replacesKeys: true, defersExpiry: true}
	loader.addUnit = func(key []byte, commands ...[][]byte) error {
		if err := t.queueCommands(key, commands...); err != nil || t.isInTransaction {
			return err
		}
		return t.addPendingUnits()
	}
	if _, err := loader.loadValue(entry, value); err != nil {
		return err
	}
	return t.reporter.checkSkipped()
}
