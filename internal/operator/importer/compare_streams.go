package importer

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

// compareStreams returns errDifferentValue if the entries, counters, group positions or owners of pending
// entries differ. Otherwise it queues the updates for what the source does not replicate.
func (c *comparer) compareStreams(ctx context.Context, key []byte) error {
	pair, err := c.askBothSides(ctx, []request{newKeyRequest("XINFO STREAM", key), newKeyRequest("XINFO GROUPS", key)})
	if isMissingGroup(err) {
		return errDifferentValue // The key may have expired.
	} else if err != nil {
		return err
	}
	groups := pair.source[1].Elements
	hasSameGroups := slices.EqualFunc(groups, pair.destination[1].Elements, func(a, b resp.Value) bool {
		return haveSameFields(a, b, "name", "pending", "last-delivered-id")
	})
	if !hasSameGroups || !haveSameFields(pair.source[0], pair.destination[0], "length", "last-generated-id", "max-deleted-entry-id", "entries-added") {
		return errDifferentValue
	}
	err = c.compareIDPages(ctx, func(start, count string) request { return newKeyRequest("XRANGE", key, start, "+", "COUNT", count) }, nil)
	var updates []request
	for index := 0; index < len(groups) && err == nil; index++ {
		var groupUpdates []request
		groupUpdates, err = c.compareGroup(ctx, key, string(findField(groups[index], "name").Bytes))
		updates = append(updates, groupUpdates...)
	}
	if isMissingGroup(err) {
		return errDifferentValue // The key may have expired.
	} else if err == nil {
		c.queueCounterUpdates(key, groups, pair.destination[1].Elements, updates)
	}
	return err
}

func isMissingGroup(err error) bool {
	return isRejectedWith(err, "NOGROUP") || isRejectedWith(err, command.ErrNoSuchKey.Error())
}

// compareGroup returns the requests that copy the consumers which have read nothing, and the deliveries from a consumer's history.
func (c *comparer) compareGroup(ctx context.Context, key []byte, group string) (updates []request, _ error) {
	pair, err := c.askBothSides(ctx, []request{newKeyRequest("XINFO CONSUMERS", key, group)})
	if err != nil {
		return nil, err
	}
	isImported := map[string]bool{}
	for _, consumer := range pair.destination[0].Elements {
		isImported[string(findField(consumer, "name").Bytes)] = true
	}
	for _, consumer := range pair.source[0].Elements {
		if name := findField(consumer, "name").Bytes; isLongStreamName(name) {
			return nil, errDifferentValue
		} else if !isImported[string(name)] {
			updates = append(updates, newKeyRequest("XGROUP CREATECONSUMER", key, group, string(name)))
		}
	}
	err = c.compareIDPages(ctx, func(start, count string) request { return newKeyRequest("XPENDING", key, group, start, "+", count) }, func(page replyPair) error {
		claims, err := c.listDeliveryUpdates(ctx, key, group, page)
		updates = append(updates, claims...)
		return err
	})
	return updates, err
}

// listDeliveryUpdates takes a page of XPENDING with equal IDs and owners. Each delivery that is not replicated raises the count.
func (c *comparer) listDeliveryUpdates(ctx context.Context, key []byte, group string, page replyPair) (claims []request, _ error) {
	const idIndex, ownerIndex, idleIndex, countIndex = 0, 1, 2, 3
	var reads []request
	for index, entry := range page.source[0].Elements {
		source, destination := entry.Elements, page.destination[0].Elements[index].Elements
		if len(source) <= countIndex || len(destination) <= countIndex {
			return nil, errDifferentValue
		} else if id := string(source[idIndex].Bytes); source[countIndex].Integer != destination[countIndex].Integer {
			reads = append(reads, newKeyRequest("XRANGE", key, id, id))
			claims = append(claims, newKeyRequest("XCLAIM", key, group, string(source[ownerIndex].Bytes), "0", id,
				"TIME", formatInt(page.nowMillis-source[idleIndex].Integer), "RETRYCOUNT", formatInt(source[countIndex].Integer), "JUSTID"))
		}
	}
	// XCLAIM would drop a pending entry that is deleted from the stream, so only a repair can copy that one.
	for reads := range slices.Chunk(reads, concurrentDumpCount) {
		replies, err := c.destination.doAll(ctx, reads)
		if err != nil {
			return nil, err
		} else if slices.ContainsFunc(replies, func(reply resp.Value) bool { return len(reply.Elements) == 0 }) {
			return nil, errDifferentValue
		}
	}
	return claims, nil
}

// queueCounterUpdates adds to updates those for Redis 7.0 and 7.2, which replicate a group's position without its entries-read.
func (c *comparer) queueCounterUpdates(key []byte, sourceGroups, destinationGroups []resp.Value, updates []request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counterUpdates = append(c.counterUpdates, updates...)
	for index, group := range sourceGroups {
		if haveSameFields(group, destinationGroups[index], "entries-read") {
			continue
		}
		readCount := findField(group, "entries-read")
		if readCount.Kind == resp.KindNull {
			readCount.Integer = stream.Unknown
		}
		c.counterUpdates = append(c.counterUpdates, newKeyRequest("XGROUP SETID", key,
			string(findField(group, "name").Bytes), string(findField(group, "last-delivered-id").Bytes), "ENTRIESREAD", formatInt(readCount.Integer)))
	}
}

// sendCounterUpdates skips the streams that have expired since their comparison.
func (c *comparer) sendCounterUpdates(ctx context.Context) error {
	isMissingKey := func(text string) bool {
		return strings.HasPrefix(text, "ERR The XGROUP subcommand requires the key to exist") || strings.HasPrefix(text, "NOGROUP")
	}
	for updates := c.counterUpdates; ; {
		replies, err := c.destination.doAll(ctx, updates)
		if rejection, isRejected := errors.AsType[*rejectionError](err); !isRejected || !isMissingKey(rejection.reply) {
			return err
		}
		var remaining []request
		for index, reply := range replies {
			if reply.Kind == 0 || reply.Kind == resp.KindError && !isMissingKey(string(reply.Bytes)) {
				remaining = append(remaining, updates[index])
			}
		}
		updates = remaining
	}
}

// compareIDPages compares lists of arrays by their first two elements, of which the first is an ID. visitPage, unless nil, gets each equal page.
func (c *comparer) compareIDPages(ctx context.Context, newPageRequest func(start, count string) request, visitPage func(replyPair) error) error {
	for start, pageLength := "-", pageElementCount; ; {
		pair, err := c.askBothSides(ctx, []request{newPageRequest(start, formatInt(pageLength))})
		if isReplyTooLarge(err) && pageLength > 1 {
			pageLength /= 2
			continue
		} else if err != nil {
			return err
		}
		page := pair.source[0].Elements
		if !slices.EqualFunc(page, pair.destination[0].Elements, func(a, b resp.Value) bool {
			return len(a.Elements) >= 2 && len(b.Elements) >= 2 && slices.EqualFunc(a.Elements[:2], b.Elements[:2], isSameReply)
		}) {
			return errDifferentValue
		} else if visitPage != nil {
			err = visitPage(pair)
		}
		if err != nil || len(page) < pageLength {
			return err
		}
		lastID, _ := stream.ParseID(page[len(page)-1].Elements[0].Bytes, 0)
		nextID, exists := lastID.Increment()
		if !exists {
			return nil
		}
		start = string(nextID.AppendText(nil))
	}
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
