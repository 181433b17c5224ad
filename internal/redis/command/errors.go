package command

import (
	"fmt"
	"strings"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// Error is an error whose text is a RESP error reply, prefix included.
type Error string

func (e Error) Error() string { return string(e) }

// Errors shared by several command families, with Valkey's texts.
const (
	ErrCrossSlot     = Error("CROSSSLOT Keys in request don't hash to the same slot")
	ErrSyntax        = Error("ERR syntax error")
	ErrNotInteger    = Error("ERR value is not an integer or out of range")
	ErrNotFloat      = Error("ERR value is not a valid float")
	ErrNotPositive   = Error("ERR value is out of range, must be positive")
	ErrOutOfRange    = Error("ERR value is out of range")
	ErrNoSuchKey     = Error("ERR no such key")
	ErrInvalidCursor = Error("ERR invalid cursor")
	ErrReplyTooLarge = Error("ERR reply exceeds 64 MB and cannot be streamed here")
)

// ErrWrongType is returned for a key that holds another type.
var ErrWrongType = keyspace.ErrWrongType

var lineBreakReplacer = strings.NewReplacer("\r", " ", "\n", " ")

// Errorf formats an Error. It replaces line breaks, which a RESP error cannot hold.
func Errorf(format string, arguments ...any) error {
	return Error(lineBreakReplacer.Replace(fmt.Sprintf(format, arguments...)))
}

// NewArityError returns the error for a wrong number of arguments.
func NewArityError(fullName string) error {
	return Errorf("ERR wrong number of arguments for '%s' command", fullName)
}

func newUnknownCommandError(args [][]byte) error {
	const maxQuotedLength = 128
	var quoted []byte
	for _, argument := range args[1:] {
		if len(quoted) >= maxQuotedLength {
			break
		}
		quoted = fmt.Appendf(quoted, "'%s' ", argument[:min(len(argument), maxQuotedLength-len(quoted))])
	}
	return Errorf("ERR unknown command '%.128s', with args beginning with: %s", args[0], quoted)
}
