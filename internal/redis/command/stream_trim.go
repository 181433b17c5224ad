package command

import (
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

// streamNodeLength is the default number of entries in a node of Valkey, which trims whole nodes for "~".
// Here such a batch rewrites the first pages of the stream once for all its entries.
const streamNodeLength = 100

// trimOptions are the options of XADD and XTRIM.
type trimOptions struct {
	byLength, byID, isApproximate bool
	hasLimit, requiresKey         bool
	maxLength, limit              int64
	minID                         stream.ID
}

// parse consumes the options. For XADD, the rest starts with the ID.
func (o *trimOptions) parse(args [][]byte, isAdd bool) (rest [][]byte, err error) {
	for ; len(args) > 0; args = args[1:] {
		switch name, hasValue := args[0], len(args) > 1; {
		case hasValue && (IsKeyword(name, "maxlen") || IsKeyword(name, "minid")):
			args, err = o.parseThreshold(args)
		case hasValue && IsKeyword(name, "limit"):
			args, o.hasLimit = args[1:], true
			o.limit, err = parseNonNegative(args[0], "ERR The LIMIT argument must be >= 0.")
		case isAdd && IsKeyword(name, "nomkstream"):
			o.requiresKey = true
		case isAdd:
			return args, nil
		default:
			err = ErrSyntax
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// parseThreshold parses "MAXLEN|MINID [=|~] threshold", and returns args from the threshold on.
func (o *trimOptions) parseThreshold(args [][]byte) (rest [][]byte, err error) {
	if o.byLength || o.byID {
		return nil, Error("ERR syntax error, MAXLEN and MINID options at the same time are not compatible")
	}
	o.byLength, o.byID, rest = IsKeyword(args[0], "maxlen"), IsKeyword(args[0], "minid"), args[1:]
	if operator := string(rest[0]); len(rest) > 1 && (operator == "~" || operator == "=") {
		o.isApproximate, rest = operator == "~", rest[1:]
	}
	if o.byLength {
		o.maxLength, err = parseNonNegative(rest[0], "ERR The MAXLEN argument must be >= 0.")
	} else {
		o.minID, err = parseStreamID(rest[0])
	}
	return rest, err
}

// parseNonNegative returns negative for a negative integer.
func parseNonNegative(argument []byte, negative Error) (int64, error) {
	value, err := ParseInt(argument)
	if value < 0 {
		return 0, negative
	}
	return value, err
}

func (o *trimOptions) validate(isAdd bool) error {
	switch hasThreshold := o.byLength || o.byID; {
	case o.limit > 0 && !hasThreshold:
		return Error("ERR syntax error, LIMIT cannot be used without specifying a trimming strategy")
	case !isAdd && !hasThreshold:
		return Error("ERR syntax error, XTRIM must be called with a trimming strategy")
	case o.hasLimit && !o.isApproximate:
		return Error("ERR syntax error, LIMIT cannot be used without the special ~ option")
	}
	return nil
}

// trimStream returns the number of entries removed.
func (o *trimOptions) trimStream(s *keyspace.Stream) (count int64) {
	const defaultLimit = 100 * streamNodeLength
	if o.byLength {
		count = max(s.Length-o.maxLength, 0)
	} else if o.byID {
		count = s.CountEntriesBelow(o.minID)
	}
	if o.isApproximate {
		if !o.hasLimit {
			count = min(count, defaultLimit)
		} else if o.limit > 0 {
			count = min(count, o.limit)
		}
		if 0 < count && count < s.Length && !s.HasExternalFields(0) {
			count -= count % streamNodeLength
		}
	}
	s.RemoveEntries(ranktree.Span{End: count})
	return count
}
