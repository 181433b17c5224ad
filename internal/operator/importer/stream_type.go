package importer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/rdb"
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
