package importer

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// These limits determine the positions of units, so changing one requires a new formatVersion.
const (
	maxPieceBytes        = 256 << 10
	maxPieceElementCount = 4096
)

// maxExpiringFieldBytes leaves room for the rest of a piece in one transaction. The expiry index repeats a field's name.
const maxExpiringFieldBytes = 63 << 20

// valueLoader turns values into units. A value of one piece becomes a RESTORE. A larger one is built
// in a staging key and then renamed, so its key never holds a part of it.
type valueLoader struct {
	reporter   *reporter
	markerName string
	// addUnit is nil if values are only checked.
	addUnit      func(key []byte, commands ...[][]byte) error
	replacesKeys bool
	defersExpiry bool
	// discardsReadCounts makes the entries-read of each consumer group unknown.
	discardsReadCounts bool
	// pieceBuffer is reused for each value.
	pieceBuffer []rdb.Element
}

func makeCommand(name string, args ...[]byte) [][]byte {
	return append([][]byte{[]byte(name)}, args...)
}

func appendInt(value int64) []byte { return strconv.AppendInt(nil, value, 10) }

// loadValue reports whether the value is representable.
func (l *valueLoader) loadValue(entry rdb.Entry, value *rdb.Decoder) (isLoaded bool, err error) {
	piece := l.pieceBuffer[:0]
	defer func() {
		// The elements would keep the buffers of the file alive.
		clear(piece)
		l.pieceBuffer = piece
	}()
	var pieceBytes int
	var stagingKey []byte
	var skipReason string
	convertExpiry := func(expireAtMillis *int64) {
		if l.defersExpiry && isDeferred(*expireAtMillis) {
			skipReason = reasonReservedExpiry
		} else if l.defersExpiry {
			*expireAtMillis = deferExpiry(*expireAtMillis)
		}
	}
	if len(entry.Key) > command.MaxArgumentBytes {
		skipReason = "key name above 32 MB"
	}
	if convertExpiry(&entry.ExpireAtMillis); value.Kind == rdb.Stream {
		return l.loadStreamValue(entry, value, skipReason)
	}
	elementCount := 0
	err = value.VisitElements(func(element rdb.Element) (err error) {
		elementCount++
		memberBytes, valueBytes := rdb.MeasureResolved(element.Member), rdb.MeasureResolved(element.Value)
		if convertExpiry(&element.ExpireAtMillis); value.Kind != rdb.String && max(memberBytes, valueBytes) > command.MaxArgumentBytes {
			skipReason = "element above 32 MB"
		} else if element.ExpireAtMillis != 0 && 2*memberBytes+valueBytes > maxExpiringFieldBytes {
			skipReason = "expiring hash field above 63 MB, with its name counted twice"
		}
		if skipReason != "" || l.addUnit == nil {
			return nil
		}
		piece, pieceBytes = append(piece, element), pieceBytes+memberBytes+valueBytes
		if value.Kind != rdb.OnceToken && (pieceBytes >= maxPieceBytes || len(piece) == maxPieceElementCount) {
			stagingKey, err = l.stagePiece(entry.Key, stagingKey, value.Kind, piece)
			clear(piece)
			piece, pieceBytes = piece[:0], 0
		}
		return err
	})
	switch {
	case err != nil:
		return false, err
	case skipReason != "":
		if l.reporter.reportSkipped(entry.Key, skipReason); stagingKey != nil {
			err = l.addUnit(entry.Key, makeCommand("DEL", stagingKey))
		}
		return false, err
	case l.addUnit == nil || elementCount == 0:
		return elementCount > 0, nil
	case stagingKey == nil:
		return true, l.addUnit(entry.Key, l.makeRestore(entry, value.Kind, piece))
	case len(piece) > 0:
		if _, err := l.stagePiece(entry.Key, stagingKey, value.Kind, piece); err != nil {
			return false, err
		}
	}
	return true, l.publishStagedValue(entry, stagingKey, value.Kind)
}

func (l *valueLoader) makeRestore(entry rdb.Entry, kind rdb.Kind, elements []rdb.Element) [][]byte {
	encoder := rdb.NewEncoder(kind, rdb.CountElements(kind, elements))
	for _, element := range elements {
		encoder.Add(element)
	}
	args := makeCommand("RESTORE", entry.Key, appendInt(entry.ExpireAtMillis), encoder.Finish(), []byte("ABSTTL"))
	if l.replacesKeys {
		args = append(args, []byte("REPLACE"))
	}
	return args
}

var appendCommandsByKind = map[rdb.Kind]string{
	rdb.List: "RPUSH", rdb.Set: "SADD", rdb.SortedSet: "ZADD", rdb.Hash: "HSET", rdb.ExpiringHash: "HSET",
}

func (l *valueLoader) makeStagingKey(key []byte) []byte {
	return []byte(slot.MakeKey(slot.HashKey(key), l.markerName+":staging"))
}

// stagePiece adds elements to stagingKey, which is nil before the first piece.
func (l *valueLoader) stagePiece(key, stagingKey []byte, kind rdb.Kind, elements []rdb.Element) ([]byte, error) {
	var commands [][][]byte
	if stagingKey == nil {
		stagingKey = l.makeStagingKey(key)
		if commands = append(commands, makeCommand("DEL", stagingKey)); kind == rdb.ExpiringHash {
			// This field keeps the staging key in existence if all others expire.
			commands = append(commands, makeCommand("HSET", stagingKey, stagingKey, nil))
		}
	}
	args := makeCommand(appendCommandsByKind[kind], stagingKey)
	var expirations [][][]byte
	for _, element := range elements {
		switch kind {
		case rdb.SortedSet:
			args = append(args, resp.AppendFloat(nil, element.Score), element.Member)
		case rdb.Hash, rdb.ExpiringHash:
			args = append(args, element.Member, element.Value)
		default:
			args = append(args, element.Member)
		}
		if element.ExpireAtMillis != 0 {
			expirations = append(expirations, makeCommand("HPEXPIREAT", stagingKey, appendInt(element.ExpireAtMillis), []byte("FIELDS"), []byte("1"), element.Member))
		}
	}
	if kind != rdb.String {
		return stagingKey, l.addUnit(key, append(append(commands, args), expirations...)...)
	}
	for part := range slices.Chunk(bytes.Join(args[2:], nil), 2*maxPieceBytes) {
		if err := l.addUnit(key, append(commands, makeCommand("APPEND", stagingKey, part))...); err != nil {
			return nil, err
		}
		commands = nil
	}
	return stagingKey, nil
}

func (l *valueLoader) publishStagedValue(entry rdb.Entry, stagingKey []byte, kind rdb.Kind) error {
	// Restoring an empty string fails if the key may not be replaced.
	commands := [][][]byte{l.makeRestore(rdb.Entry{Key: entry.Key}, rdb.String, nil), makeCommand("RENAME", stagingKey, entry.Key)}
	if kind == rdb.ExpiringHash {
		commands = append(commands, makeCommand("HDEL", entry.Key, stagingKey))
	}
	if entry.ExpireAtMillis != 0 {
		commands = append(commands, makeCommand("PEXPIREAT", entry.Key, appendInt(entry.ExpireAtMillis)))
	}
	return l.addUnit(entry.Key, commands...)
}
