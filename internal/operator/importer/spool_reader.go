package importer

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

// maxCheckpointBytes of the stream are applied between two checkpoints.
const maxCheckpointBytes = 4 << 20

// spoolReader parses the commands of a spool. Offsets are those of the replication stream.
type spoolReader struct {
	file                         *os.File
	snapshotOffset, parsedOffset int64
	parser                       resp.Parser
	// unparsed starts at parsedOffset. Its parsed prefix is never overwritten, because an open transaction refers to it.
	unparsed []byte
}

func newSpoolReader(file *os.File, snapshotOffset, startOffset int64) *spoolReader {
	limits := resp.Limits{MaxArgumentCount: math.MaxInt, MaxArgumentBytes: math.MaxInt, MaxCommandBytes: math.MaxInt}
	return &spoolReader{file: file, snapshotOffset: snapshotOffset, parsedOffset: startOffset, parser: resp.Parser{Limits: limits}}
}

func (r *spoolReader) getReadOffset() int64 { return r.parsedOffset + int64(len(r.unparsed)) }

// readCommands reads up to maxCheckpointBytes before endOffset, and passes each complete command to visit, with the offset of its end.
func (r *spoolReader) readCommands(endOffset int64, visit func(args [][]byte, commandEndOffset int64) error) error {
	readOffset := r.getReadOffset()
	count := int(min(endOffset-readOffset, maxCheckpointBytes))
	r.unparsed = slices.Grow(r.unparsed, count)[:len(r.unparsed)+count]
	if _, err := r.file.ReadAt(r.unparsed[len(r.unparsed)-count:], readOffset-r.snapshotOffset); err != nil {
		return fmt.Errorf("read %s: %w", r.file.Name(), err)
	}
	for len(r.unparsed) > 0 {
		args, consumed, err := r.parser.Parse(nil, r.unparsed)
		if errors.Is(err, resp.ErrIncomplete) {
			break
		} else if err != nil || r.unparsed[0] != '*' || len(args) == 0 {
			return errors.Join(fmt.Errorf("%s has no command at offset %d; --restart takes a new snapshot", r.file.Name(), r.parsedOffset), err)
		} else if err := visit(args, r.parsedOffset+int64(consumed)); err != nil {
			return err
		}
		r.unparsed, r.parsedOffset = r.unparsed[consumed:], r.parsedOffset+int64(consumed)
	}
	return nil
}
