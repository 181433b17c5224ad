package importer

import (
	"bytes"
	"context"
	"slices"

	"github.com/slotkv/slotkv/internal/operator/importer/protocol"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

// compareStreams compares the counters and group positions, and the entries and owners of pending entries in the
// scope of key. The source does not replicate every change of its consumers, delivery times and counts.
func (c *comparer) compareStreams(ctx context.Context, key *keyComparison) error {
	pair, err := c.askBothSides(ctx, []request{newKeyRequest("XINFO STREAM", key.Key), newKeyRequest("XINFO GROUPS", key.Key)})
	if err != nil {
		return err
	}
	groups := pair.source[1].Elements
	haveSameGroups := func(fieldNames ...string) bool {
		return slices.EqualFunc(groups, pair.destination[1].Elements, func(a, b resp.Value) bool { return haveSameFields(a, b, fieldNames...) })
	}
	if !haveSameGroups("name") {
		key.recordWholeDifference(protocol.DifferentData, reasonDifferentValue)
		return nil
	} else if !haveSameGroups("pending", "last-delivered-id") || !haveSameFields(pair.source[0], pair.destination[0], "length", "last-generated-id", "max-deleted-entry-id", "entries-added") {
		key.recordDifference(reasonDifferentValue)
	}
	err = c.compareIDs(ctx, key, func(start, end, count string) request {
		return newKeyRequest("XRANGE", key.Key, start, end, "COUNT", count)
	})
	for index := 0; index < len(groups) && err == nil; index++ {
		name := string(findField(groups[index], "name").Bytes)
		err = c.compareIDs(ctx, key, func(start, end, count string) request {
			return newKeyRequest("XPENDING", key.Key, name, start, end, count)
		})
	}
	if key.difference.Reason == "" && !haveSameGroups("entries-read") {
		key.difference.Kind, key.difference.Reason = protocol.DifferentReadCount, "different entries-read"
	}
	return err
}

// compareIDs compares lists of arrays by their first two elements, of which the first is an ID.
func (c *comparer) compareIDs(ctx context.Context, key *keyComparison, newRangeRequest func(start, end, count string) request) error {
	for names := range slices.Chunk(key.Names, pageKeyCount) {
		var requests []request
		for _, name := range names {
			id, _ := stream.ParseID(name, 0) // A name that is no ID has been written to a key of another type.
			requests = append(requests, newRangeRequest(string(id.AppendText(nil)), string(id.AppendText(nil)), "1"))
		}
		pair, err := c.askBothSides(ctx, requests)
		if err != nil {
			return err
		}
		for index := range names {
			compareEntries(key, pair.source[index].Elements, pair.destination[index].Elements, false)
		}
	}
	for start, pageLength := "-", pageElementCount; key.IsWhole; {
		pair, err := c.askBothSides(ctx, []request{newRangeRequest(start, "+", formatInt(pageLength))})
		if isReplyTooLarge(err) && pageLength > 1 {
			pageLength /= 2
			continue
		} else if err != nil {
			return err
		}
		source, destination := pair.source[0].Elements, pair.destination[0].Elements
		// An ID after the end of a full page may be on that side's next page.
		isLast := len(source) < pageLength && len(destination) < pageLength
		lastID := compareEntries(key, source, destination, !isLast && len(source) > 0 && len(destination) > 0)
		nextID, exists := lastID.Increment()
		if isLast || !exists {
			break
		}
		start = string(nextID.AppendText(nil))
	}
	return nil
}

// compareEntries records the IDs that differ, and returns the last that it has compared. With isPrefix, it ends when either list does.
func compareEntries(key *keyComparison, first, second []resp.Value, isPrefix bool) (lastID stream.ID) {
	parseID := func(entry resp.Value) (id stream.ID) {
		if len(entry.Elements) >= 2 {
			id, _ = stream.ParseID(entry.Elements[0].Bytes, 0)
		}
		return id
	}
	for len(first)+len(second) > 0 && (!isPrefix || len(first) > 0 && len(second) > 0) {
		if len(first) == 0 || len(second) > 0 && parseID(second[0]).Compare(parseID(first[0])) < 0 {
			first, second = second, first
		}
		lastID = parseID(first[0])
		hasPair := len(second) > 0 && parseID(second[0]) == lastID
		if !hasPair || lastID == (stream.ID{}) || !isSameReply(first[0].Elements[1], second[0].Elements[1]) {
			key.recordDifference(reasonDifferentValue, lastID.AppendText(nil))
		}
		if first = first[1:]; hasPair {
			second = second[1:]
		}
	}
	return lastID
}

// copyReadCounts is for Redis 7.0 and 7.2, which replicate a group's position without its entries-read. It skips a stream that has expired.
func (f *follower) copyReadCounts(ctx context.Context) error {
	source := f.newSourceRouter(f.getPrimary(), f.slots)
	return runConcurrently(ctx, f.readCountKeys, slotsPerRound, func(ctx context.Context, key []byte) error {
		replies, err := source.doAll(ctx, []request{newKeyRequest("XINFO GROUPS", key)})
		if err == nil {
			var updates []request
			for _, group := range replies[0].Elements {
				readCount := findField(group, "entries-read")
				if readCount.Kind == resp.KindNull {
					readCount.Integer = stream.Unknown
				}
				updates = append(updates, newKeyRequest("XGROUP SETID", key,
					string(findField(group, "name").Bytes), string(findField(group, "last-delivered-id").Bytes), "ENTRIESREAD", formatInt(readCount.Integer)))
			}
			_, err = f.router.doAll(ctx, updates)
		}
		if isRejectedWith(err, "ERR no such key") || isRejectedWith(err, "ERR The XGROUP subcommand requires the key to exist") {
			return nil
		}
		return err
	})
}

// findField returns the value of name in a reply that alternates names and values.
func findField(reply resp.Value, name string) resp.Value {
	for index := 0; index+1 < len(reply.Elements); index += 2 {
		if string(reply.Elements[index].Bytes) == name {
			return reply.Elements[index+1]
		}
	}
	return resp.Value{}
}

func haveSameFields(first, second resp.Value, names ...string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !isSameReply(findField(first, name), findField(second, name)) })
}

func isSameReply(a, b resp.Value) bool {
	return a.Kind == b.Kind && a.Integer == b.Integer && bytes.Equal(a.Bytes, b.Bytes) && slices.EqualFunc(a.Elements, b.Elements, isSameReply)
}
