package resp

import (
	"bytes"
	"fmt"
	"strconv"
)

// Kind is the type of a reply, identified by its prefix byte.
type Kind byte

// The reply types. RESP2's null bulk string and null array both parse as KindNull.
const (
	KindSimple    Kind = '+'
	KindError     Kind = '-'
	KindInteger   Kind = ':'
	KindBulk      Kind = '$'
	KindArray     Kind = '*'
	KindNull      Kind = '_'
	KindDouble    Kind = ','
	KindBool      Kind = '#'
	KindBigNumber Kind = '('
	KindVerbatim  Kind = '='
	KindMap       Kind = '%'
	KindSet       Kind = '~'
	KindPush      Kind = '>'
)

// maxReplyDepth bounds the recursion of ParseValue.
const maxReplyDepth = 1024

// Token is a scalar reply, or the header of an aggregate one.
type Token struct {
	Kind Kind
	// Bytes is the text of a string, error, double or big number. It aliases the
	// input. A verbatim string keeps its format prefix, such as "txt:".
	Bytes []byte
	// Integer is the value of an integer or boolean, or the length of an aggregate.
	Integer int64
}

// CountChildren returns how many values follow t as its elements: two for each pair of a map.
func (t Token) CountChildren() int {
	switch t.Kind {
	case KindMap:
		return 2 * int(t.Integer)
	case KindArray, KindSet, KindPush:
		return int(t.Integer)
	default:
		return 0
	}
}

// Value is a whole reply. The Elements of a map alternate between keys and values.
type Value struct {
	Token
	Elements []Value
}

// ParseToken parses the first token of buffer without allocating.
func ParseToken(buffer []byte) (token Token, consumed int, err error) {
	if len(buffer) == 0 {
		return Token{}, 0, ErrIncomplete
	}
	switch kind := Kind(buffer[0]); kind {
	case KindBulk, KindVerbatim, KindArray, KindMap, KindSet, KindPush:
		return parseSizedToken(kind, buffer)
	case KindSimple, KindError, KindInteger, KindNull, KindDouble, KindBool, KindBigNumber:
		return parseLineToken(kind, buffer)
	default:
		return Token{}, 0, &ProtocolError{fmt.Sprintf("unknown reply prefix %q", buffer[0])}
	}
}

func parseSizedToken(kind Kind, buffer []byte) (Token, int, error) {
	length, start, err := parseHeader(buffer, 0, maxArrayLength, "invalid reply length")
	switch {
	case err != nil:
		return Token{}, 0, err
	case length < 0:
		return Token{Kind: KindNull}, start, nil
	case kind != KindBulk && kind != KindVerbatim:
		return Token{Kind: kind, Integer: int64(length)}, start, nil
	}
	end := start + length
	if end+2 > len(buffer) {
		return Token{}, 0, ErrIncomplete
	}
	if buffer[end] != '\r' || buffer[end+1] != '\n' {
		return Token{}, 0, &ProtocolError{"invalid CRLF in reply"}
	}
	return Token{Kind: kind, Bytes: buffer[start:end:end]}, end + 2, nil
}

func parseLineToken(kind Kind, buffer []byte) (Token, int, error) {
	end := bytes.IndexByte(buffer, '\n')
	if end < 0 {
		return Token{}, 0, ErrIncomplete
	}
	if buffer[end-1] != '\r' {
		return Token{}, 0, &ProtocolError{"invalid CRLF in reply"}
	}
	token, text := Token{Kind: kind}, buffer[1:end-1:end-1]
	switch kind {
	case KindInteger:
		value, err := strconv.ParseInt(string(text), 10, 64)
		if err != nil {
			return Token{}, 0, &ProtocolError{fmt.Sprintf("invalid integer reply %q", text)}
		}
		token.Integer = value
	case KindBool:
		if string(text) == "t" {
			token.Integer = 1
		}
	case KindNull:
	default:
		token.Bytes = text
	}
	return token, end + 1, nil
}

// ParseValue parses the first reply of buffer. The result aliases buffer.
func ParseValue(buffer []byte) (value Value, consumed int, err error) {
	return parseNestedValue(buffer, 0)
}

func parseNestedValue(buffer []byte, depth int) (Value, int, error) {
	if depth > maxReplyDepth {
		return Value{}, 0, &ProtocolError{fmt.Sprintf("reply is nested deeper than %d levels", maxReplyDepth)}
	}
	token, consumed, err := ParseToken(buffer)
	if err != nil {
		return Value{}, 0, err
	}
	value := Value{Token: token}
	// The announced length is untrusted, so it bounds only a small allocation.
	const maxPreallocatedCount = 256
	if count := token.CountChildren(); count > 0 {
		value.Elements = make([]Value, 0, min(count, maxPreallocatedCount))
	}
	for range token.CountChildren() {
		element, size, err := parseNestedValue(buffer[consumed:], depth+1)
		if err != nil {
			return Value{}, 0, err
		}
		value.Elements = append(value.Elements, element)
		consumed += size
	}
	return value, consumed, nil
}
