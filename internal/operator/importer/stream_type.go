package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

// This file handles the stream data type; stream.go reads the replication stream.

var errLongStreamName = errors.New("stream with a group or consumer name above 4 KB")

func isLongStreamName(name []byte) bool { return len(name) > stream.MaxNameBytes }

// loadStreamValue is loadValue for a stream. Ordinary commands cannot express all of its state, such as
// a pending entry that has been deleted, so its pieces are lists of stream.Item.
func (l *valueLoader) loadStreamValue(entry rdb.Entry, value *rdb.Decoder, skipReason string) (isLoaded bool, err error) {
	stagingKey := l.makeStagingKey(entry.Key)
	commands := [][][]byte{makeCommand("DEL", stagingKey)}
	var items [][]byte
	pieceBytes := 0
	addPiece := func() error {
		err := l.addUnit(entry.Key, append(commands, append(makeCommand("IMPORTSLOT", []byte("STREAM"), stagingKey), items...))...)
		commands, items, pieceBytes = nil, nil, 0
		return err
	}
	err = value.VisitElements(func(element rdb.Element) (err error) {
		if l.discardsReadCounts && element.Item.Kind == stream.ItemGroup {
			group := *element.Item
			group.Count, element.Item = stream.Unknown, &group
		}
		encoded := element.Item.AppendMeasured(nil, rdb.MeasureResolved)
		itemBytes := rdb.MeasureResolved(encoded)
		if itemBytes > command.MaxArgumentBytes {
			skipReason = "stream entry above 32 MB"
		} else if isLongStreamName(element.Item.Group) || isLongStreamName(element.Item.Consumer) {
			skipReason = errLongStreamName.Error()
		}
		if skipReason != "" || l.addUnit == nil {
			return nil
		}
		if len(items) == maxPieceElementCount || len(items) > 0 && pieceBytes+itemBytes > maxPieceBytes {
			err = addPiece()
		}
		items, pieceBytes = append(items, encoded), pieceBytes+itemBytes
		return err
	})
	switch {
	case err != nil:
		return false, err
	case skipReason != "":
		if l.reporter.reportSkipped(entry.Key, skipReason); commands == nil {
			err = l.addUnit(entry.Key, makeCommand("DEL", stagingKey))
		}
		return false, err
	case value.Omission != "":
		l.reporter.reportFinding(Finding{Key: string(entry.Key), Reason: value.Omission})
	}
	if l.addUnit == nil {
		return true, nil
	} else if err := addPiece(); err != nil {
		return false, err
	}
	return true, l.publishStagedValue(entry, stagingKey, value.Kind)
}

// translateStreamWrite returns a replicated stream command in the form that slotkv accepts, or nil if it changes nothing here.
func (t *translator) translateStreamWrite(name string, args [][]byte) ([][]byte, error) {
	switch {
	case (name == "xcfgset" || name == "xidmprecord") && len(args) > 1:
		t.reporter.reportFinding(Finding{Key: string(args[1]), Reason: rdb.OmittedProducers})
		return nil, nil
	case name == "xdelex" && len(args) > 4 && command.IsKeyword(args[2], "ids"):
		return append(makeCommand("XDEL", args[1]), args[4:]...), nil
	case name == "xdelex" && len(args) > 5 && command.IsKeyword(args[2], "keepref") && command.IsKeyword(args[3], "ids"):
		return append(makeCommand("XDEL", args[1]), args[5:]...), nil
	case name == "xgroup" && len(args) > 3 && slices.ContainsFunc(args[3:], isLongStreamName),
		name == "xclaim" && len(args) > 3 && slices.ContainsFunc(args[2:], isLongStreamName):
		return nil, errLongStreamName
	case name != "xadd" && name != "xtrim" || len(args) < 3:
		return args, nil
	}
	// The source has made an approximate trim exact, but has kept its LIMIT, which a replica ignores.
	translated, options := slices.Clone(args[:2]), args[2:]
	for len(options) > 0 {
		optionLength, isKept := 1, false
		switch option := strings.ToLower(string(options[0])); option {
		case "maxlen", "minid":
			if optionLength, isKept = 2, true; len(options) > 1 && string(options[1]) == "=" {
				optionLength++
			}
		case "limit":
			optionLength = 2
		case "keepref":
		case "nomkstream":
			isKept = true
		case "idmp", "idmpauto":
			if optionLength = 2; option == "idmp" {
				optionLength++
			}
			t.reporter.reportFinding(Finding{Key: string(args[1]), Reason: rdb.OmittedProducers})
		case "delref", "acked":
			return nil, fmt.Errorf("command %s with %s", strings.ToUpper(name), strings.ToUpper(option))
		default: // The entry starts here.
			optionLength, isKept = len(options), true
		}
		if optionLength = min(optionLength, len(options)); isKept {
			translated = append(translated, options[:optionLength]...)
		}
		options = options[optionLength:]
	}
	return translated, nil
}

// appendMergingClaims appends args to the commands of a transaction. A source replicates a delivery as one XCLAIM
// for each entry, of which a large one would exceed the limits of a transaction, so equal claims become one:
//
//	XCLAIM key group consumer 0 id... TIME time RETRYCOUNT count FORCE JUSTID LASTID id
func appendMergingClaims(commands [][][]byte, args [][]byte) [][][]byte {
	const idIndex, optionCount = 5, 8
	isReplicatedClaim := len(args) == idIndex+1+optionCount && command.IsKeyword(args[0], "xclaim") && command.IsKeyword(args[len(args)-2], "lastid")
	if !isReplicatedClaim || len(commands) == 0 || len(commands[len(commands)-1]) < len(args) {
		return append(commands, args)
	}
	last := &commands[len(commands)-1]
	optionIndex := len(*last) - optionCount
	// The group's last ID never decreases between two such claims, so that of the later one covers both.
	if !slices.EqualFunc((*last)[:idIndex], args[:idIndex], bytes.Equal) || !slices.EqualFunc((*last)[optionIndex:len(*last)-1], args[idIndex+1:len(args)-1], bytes.Equal) {
		return append(commands, args)
	}
	*last = append((*last)[:optionIndex], args[idIndex:]...)
	return commands
}

// invalidateReadCounts makes entries-read unknown after each claim that sets a group's position. The lag is then
// computed from the stream, or is null, until a comparison copies the counter.
func invalidateReadCounts(commands [][][]byte) (extended [][][]byte) {
	for _, args := range commands {
		extended = append(extended, args)
		if last := len(args) - 1; last > 5 && command.IsKeyword(args[0], "xclaim") && command.IsKeyword(args[last-1], "lastid") {
			extended = append(extended, makeCommand("XGROUP", []byte("SETID"), args[1], args[2], args[last], []byte("ENTRIESREAD"), []byte("-1")))
		}
	}
	return extended
}

// compareStreams returns errDifferentValue if the entries, counters, group positions or owners of pending
// entries differ. The source does not replicate every change of its consumers, delivery times and counts.
func (c *comparer) compareStreams(ctx context.Context, key []byte) error {
	pair, err := c.askBothSides(ctx, []request{newKeyRequest("XINFO STREAM", key), newKeyRequest("XINFO GROUPS", key)})
	if rejection, isRejected := errors.AsType[*rejectionError](err); isRejected && rejection.reply == command.ErrNoSuchKey.Error() {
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
	err = c.compareIDPages(ctx, func(start, count string) request { return newKeyRequest("XRANGE", key, start, "+", "COUNT", count) })
	for index := 0; index < len(groups) && err == nil; index++ {
		name := string(findField(groups[index], "name").Bytes)
		err = c.compareIDPages(ctx, func(start, count string) request { return newKeyRequest("XPENDING", key, name, start, "+", count) })
	}
	if err == nil {
		c.queueCounterUpdates(key, groups, pair.destination[1].Elements)
	}
	return err
}

// queueCounterUpdates is for Redis 7.0 and 7.2, which replicate a group's position without its entries-read.
func (c *comparer) queueCounterUpdates(key []byte, sourceGroups, destinationGroups []resp.Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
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
	const missingKeyPrefix = "ERR The XGROUP subcommand requires the key to exist"
	for updates := c.counterUpdates; ; {
		replies, err := c.destination.doAll(ctx, updates)
		if !isRejectedWith(err, missingKeyPrefix) {
			return err
		}
		var remaining []request
		for index, reply := range replies {
			if text := string(reply.Bytes); text != "OK" && !strings.HasPrefix(text, missingKeyPrefix) {
				remaining = append(remaining, updates[index])
			}
		}
		updates = remaining
	}
}

// compareIDPages compares lists of arrays by their first two elements, of which the first is an ID.
func (c *comparer) compareIDPages(ctx context.Context, newPageRequest func(start, count string) request) error {
	for start, pageLength := "-", pageElementCount; ; {
		pair, err := c.askBothSides(ctx, []request{newPageRequest(start, formatInt(pageLength))})
		if isReplyTooLarge(err) && pageLength > 1 {
			pageLength /= 2
			continue
		} else if isRejectedWith(err, "NOGROUP") {
			return errDifferentValue // The key may have expired.
		} else if err != nil {
			return err
		}
		page := pair.source[0].Elements
		if !slices.EqualFunc(page, pair.destination[0].Elements, func(a, b resp.Value) bool {
			return len(a.Elements) >= 2 && len(b.Elements) >= 2 && slices.EqualFunc(a.Elements[:2], b.Elements[:2], isSameReply)
		}) {
			return errDifferentValue
		} else if len(page) < pageLength {
			return nil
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
