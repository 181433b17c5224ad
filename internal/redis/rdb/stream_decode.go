package rdb

import (
	"encoding/binary"
	"strconv"

	"github.com/slotkv/slotkv/internal/redis/stream"
)

// The type bytes of streams. Each version extends the one before; only Redis writes the last two.
const (
	typeStreamV1 = 15
	typeStreamV2 = 19
	typeStreamV3 = 21
	typeStreamV4 = 26
	typeStreamV5 = 27
)

// A stream is a sequence of nodes. Each has a base ID and a listpack, whose entries are flagged:
//
//	liveCount deletedCount nameCount name... 0
//	(flags millisOffset sequenceOffset (value... | pairCount (name value)...) stringCount)...
const (
	entryIsDeleted    = 1
	entryHasNodeNames = 2

	rawIDBytes = 16
)

// OmittedProducers is the Omission for the state of Redis's XADD IDMP.
const OmittedProducers = "stream imported without the state of its idempotent producers"

// OmittedStoredLength is the Omission for a wrong length, which servers load and save unchanged.
const OmittedStoredLength = "stream whose stored length is wrong, imported with the count of its entries"

func (d *Decoder) emitItem(item stream.Item) { d.emit(Element{Item: &item}) }

func (in *input) readID() stream.ID {
	return stream.ID{Millis: in.readLength(), Sequence: in.readLength()}
}

func (in *input) readRawID() stream.ID {
	return stream.ID{Millis: in.readBigEndian(8), Sequence: in.readBigEndian(8)}
}

func (in *input) readListpackInt() int64 {
	value, err := strconv.ParseInt(string(in.readListpackEntry()), 10, 64)
	in.require(err == nil)
	return value
}

// readStream emits the items of a stream, except those of kind ItemLength.
func (d *Decoder) readStream() {
	in := d.input
	var summary stream.Summary
	in.repeat(func() {
		rawID := in.readString()
		in.visitListpack(func(node *input) { d.readStreamNode(&summary, rawID, node) })
	})
	length, lastID := in.readLength(), in.readID()
	in.require(!lastID.IsBelow(summary.LastID))
	if length != uint64(summary.Length) {
		d.Omission = OmittedStoredLength
	}
	if summary.LastID, summary.AddedCount = lastID, summary.Length; d.typeByte >= typeStreamV2 {
		in.readID() // the first ID
		summary.MaxDeletedID, summary.AddedCount = in.readID(), int64(in.readLength())
		in.require(uint64(summary.AddedCount) >= uint64(summary.Length)) // The counter is unsigned.
	}
	d.emitItem(stream.Item{Kind: stream.ItemSummary, ID: lastID, MaxDeletedID: summary.MaxDeletedID, Count: summary.AddedCount})
	in.repeat(func() { d.readStreamGroup(&summary) })
	if d.typeByte >= typeStreamV4 {
		in.skipLengths(2) // the settings for idempotent producers
		in.repeat(func() {
			in.skipString()
			in.repeat(func() { in.skipString(); in.readID() })
			d.Omission = OmittedProducers
		})
		in.skipLengths(2)
	}
}

func (d *Decoder) readStreamNode(summary *stream.Summary, rawID []byte, node *input) {
	if d.input.require(len(rawID) == rawIDBytes); d.input.err != nil {
		return
	}
	baseID := stream.ID{Millis: binary.BigEndian.Uint64(rawID), Sequence: binary.BigEndian.Uint64(rawID[8:])}
	node.readBytes(listpackHeaderBytes)
	var names, values listpackRun
	node.readRun(&values, 2)
	node.readRun(&names, node.readListpackInt())
	node.readListpackEntry()
	for !node.isAtListpackEnd() && node.err == nil && d.input.err == nil {
		flags := node.readListpackInt()
		id := stream.ID{Millis: baseID.Millis + uint64(node.readListpackInt()), Sequence: baseID.Sequence + uint64(node.readListpackInt())}
		sharedNames, valueCount := &names, names.count
		if flags&entryHasNodeNames == 0 {
			sharedNames, valueCount = nil, 2*node.readListpackInt()
		}
		node.readRun(&values, valueCount)
		node.readListpackEntry()
		if node.require(valueCount > 0 && (flags&entryIsDeleted != 0 || summary.LastID.IsBelow(id))); node.err != nil || flags&entryIsDeleted != 0 {
			continue
		}
		if summary.Length++; summary.Length == 1 {
			summary.FirstID = id
		}
		summary.LastID = id
		d.emitItem(stream.Item{Kind: stream.ItemEntry, ID: id, Fields: node.encodeFields(sharedNames, &values)})
	}
	d.input.require(node.err == nil)
}

func measureFields(texts [][]byte) (byteCount int) {
	for _, text := range texts {
		byteCount += binary.MaxVarintLen32 + len(text)
	}
	return byteCount
}

func (d *Decoder) readStreamGroup(summary *stream.Summary) {
	in := d.input
	group := stream.Item{Kind: stream.ItemGroup, Group: in.readString(), ID: in.readID()}
	if group.Count = summary.EstimateReadCount(group.ID); d.typeByte >= typeStreamV2 {
		group.Count = int64(in.readLength())
	}
	d.emitItem(group)
	unownedCount := 0
	in.repeat(func() {
		d.emitItem(stream.Item{Kind: stream.ItemPending, Group: group.Group, ID: in.readRawID(), TimeMillis: in.readSigned(8), Count: int64(in.readLength())})
		unownedCount++
	})
	emitOwner := func(consumer []byte) {
		d.emitItem(stream.Item{Kind: stream.ItemOwner, Group: group.Group, Consumer: consumer, ID: in.readRawID()})
		unownedCount--
	}
	hasUnnamedConsumer := false
	in.repeat(func() {
		consumer := stream.Item{Kind: stream.ItemConsumer, Group: group.Group, Consumer: in.readString(), TimeMillis: in.readSigned(8)}
		if consumer.ActiveMillis = consumer.TimeMillis; d.typeByte >= typeStreamV3 {
			consumer.ActiveMillis = in.readSigned(8)
		}
		d.emitItem(consumer)
		hasUnnamedConsumer = hasUnnamedConsumer || len(consumer.Consumer) == 0
		in.repeat(func() { emitOwner(consumer.Consumer) })
	})
	if d.typeByte >= typeStreamV5 {
		// Redis lists the entries that XNACK has released under the empty name, and so they go to that consumer.
		in.repeat(func() {
			if !hasUnnamedConsumer {
				d.emitItem(stream.Item{Kind: stream.ItemConsumer, Group: group.Group, ActiveMillis: stream.Unknown})
			}
			hasUnnamedConsumer = true
			emitOwner(nil)
		})
	}
	in.require(unownedCount == 0)
}
