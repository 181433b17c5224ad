package command

import (
	"bytes"
	"math"

	"github.com/slotkv/slotkv/internal/redis/stream"
)

const errInvalidStreamID = Error("ERR Invalid stream ID specified as stream command argument")

// parseStreamID parses an ID whose sequence number defaults to 0.
func parseStreamID(argument []byte) (stream.ID, error) { return parseStreamIDWithSequence(argument, 0) }

func parseStreamIDWithSequence(argument []byte, defaultSequence uint64) (stream.ID, error) {
	id, isValid := stream.ParseID(argument, defaultSequence)
	if !isValid {
		return id, errInvalidStreamID
	}
	return id, nil
}

// parseStreamIDs parses the IDs that args start with, and fails unless those are all.
func parseStreamIDs(args [][]byte) ([]stream.ID, error) {
	ids := make([]stream.ID, 0, len(args))
	for _, argument := range args {
		id, err := parseStreamID(argument)
		if err != nil {
			return ids, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// parseStreamLimit also accepts "-" and "+".
func parseStreamLimit(argument []byte, defaultSequence uint64) (stream.ID, error) {
	switch string(argument) {
	case "-":
		return stream.ID{}, nil
	case "+":
		return stream.MaxID, nil
	}
	return parseStreamIDWithSequence(argument, defaultSequence)
}

// parseStreamBound returns the inclusive form of one end of an interval, which "(" makes exclusive.
func parseStreamBound(argument []byte, isEnd bool) (stream.ID, error) {
	defaultSequence, moveInward, invalid := uint64(0), stream.ID.Increment, Error("ERR invalid start ID for the interval")
	if isEnd {
		defaultSequence, moveInward, invalid = math.MaxUint64, stream.ID.Decrement, Error("ERR invalid end ID for the interval")
	}
	text, isExclusive := bytes.CutPrefix(argument, []byte("("))
	if !isExclusive {
		return parseStreamLimit(argument, defaultSequence)
	}
	id, err := parseStreamIDWithSequence(text, defaultSequence)
	if id, exists := moveInward(id); err != nil || exists {
		return id, err
	}
	return id, invalid
}

func parseStreamInterval(start, end []byte) (first, last stream.ID, err error) {
	if first, err = parseStreamBound(start, false); err == nil {
		last, err = parseStreamBound(end, true)
	}
	return first, last, err
}

// requestedID is the ID argument of XADD: "*", "millis-*" or a complete ID.
type requestedID struct {
	stream.ID
	hasMillis, hasSequence bool
}

func parseRequestedID(argument []byte) (id requestedID, err error) {
	if string(argument) == "*" {
		return id, nil
	}
	millis, isPartial := bytes.CutSuffix(argument, []byte("-*"))
	if isPartial && bytes.IndexByte(millis, '-') >= 0 {
		return id, errInvalidStreamID
	}
	id.hasMillis, id.hasSequence = true, !isPartial
	id.ID, err = parseStreamID(millis)
	return id, err
}

func (r requestedID) resolve(lastID stream.ID, nowMillis int64) (stream.ID, error) {
	next, exists := lastID.Increment()
	switch id := r.ID; {
	case !exists:
		return id, Error("ERR The stream has exhausted the last possible ID, unable to add more items")
	case !r.hasMillis && lastID.Millis < uint64(nowMillis):
		return stream.ID{Millis: uint64(nowMillis)}, nil
	case !r.hasMillis, !r.hasSequence && id.Millis == lastID.Millis && id.Millis == next.Millis:
		return next, nil
	case lastID.IsBelow(id):
		return id, nil
	}
	return r.ID, Error("ERR The ID specified in XADD is equal or smaller than the target stream top item")
}
