package command

import (
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// firstPartBytes is the size up to which a reply is not streamed: a view
	// of a recently written slot may have to wait for a checkpoint.
	firstPartBytes = 1 << 20
	// replyPartBytes is the size of the later parts of a streamed reply, and of the first while memory is under pressure.
	replyPartBytes = 128 << 10
	// maxBufferedReplyBytes bounds a reply that cannot be streamed.
	maxBufferedReplyBytes = 64 << 20
)

// ElementWriter writes the next element of a reply, or reports that none is
// left. It may outlive the command, so it must not retain Context, arguments,
// Record.Payload or iterators; reader may differ between calls (see keyspace.Scanner).
type ElementWriter func(reader storage.Reader, w *resp.Writer) (more bool)

// WriteElements calls writeNext until it is done. Beyond the first part, the
// reply is streamed, after the locks are released, from a frozen view of the
// members of versions (0 entries are ignored).
func (c *Context) WriteElements(writeNext ElementWriter, versions ...uint64) error {
	return c.writeElementsWithin(writeNext, func() (lower, upper []byte) { return getVersionBounds(versions) })
}

// writeElementsWithin is WriteElements for a range of storage keys. Freezing
// copies the range's recent writes, so it should be narrow.
func (c *Context) writeElementsWithin(writeNext ElementWriter, getBounds func() (lower, upper []byte)) error {
	writeAndCount := func(reader storage.Reader, w *resp.Writer) bool {
		c.CountSteps(1)
		return writeNext(reader, w)
	}
	partBytes := firstPartBytes
	if c.Meter.IsUnderPressure() && !c.StoresReply {
		partBytes = replyPartBytes
	}
	for !writePart(writeAndCount, c.Txn, c.Reply, partBytes) {
		if c.canStream() {
			c.Reply.WriteStream(c.newElementStream(c.Txn.Freeze(getBounds()), writeNext))
			return nil
		}
		if err := c.CheckReplySize(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Context) canStream() bool { return !c.IsNested && c.onceArgs == nil }

// newScratchWriter returns a buffer for a part of the reply that the command copies before it ends.
func (c *Context) newScratchWriter() resp.Writer {
	return resp.Writer{Protocol: c.Reply.Protocol, Meter: c.Meter, IsScratch: true}
}

// CheckReplySize bounds a reply that is not streamed.
func (c *Context) CheckReplySize() error {
	if c.Reply.Len() > maxBufferedReplyBytes {
		return ErrReplyTooLarge
	} else if c.onceArgs != nil && !c.IsNested && c.Reply.Len() > maxStoredReplyBytes {
		return errOnceReplyTooLarge
	}
	return c.Meter.GetError()
}

func getVersionBounds(versions []uint64) (lower, upper []byte) {
	var lowest, highest uint64
	for _, version := range versions {
		if version != 0 && (lowest == 0 || version < lowest) {
			lowest = version
		}
		highest = max(highest, version)
	}
	return keyspace.AppendMemberPrefix(nil, lowest), keyspace.AppendMemberPrefix(nil, highest+1)
}

func writePart(writeNext ElementWriter, reader storage.Reader, w *resp.Writer, partBytes int) (done bool) {
	for limit := w.Len() + partBytes; w.Len() < limit; {
		if !writeNext(reader, w) {
			return true
		}
	}
	return false
}

// WriteFlag replies with the integer 1 or 0.
func (c *Context) WriteFlag(isSet bool) {
	if isSet {
		c.Reply.WriteInt(1)
	} else {
		c.Reply.WriteInt(0)
	}
}

func (c *Context) writeOptionalBulk(value []byte, exists bool) {
	if exists {
		c.Reply.WriteBulk(value)
	} else {
		c.Reply.WriteNull()
	}
}
