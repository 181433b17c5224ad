// Package outcome describes how a request ended if it did not succeed: certainly not executed, with an unknown
// outcome, or with an error of its own. Code decides by Kind and Cause and never by the text of a reply,
// because a script can return any text.
package outcome

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// Kind says whether a request may have taken effect. Its values are part of the wire format, in which 0 means success.
type Kind uint8

const (
	// NotExecuted means that the request had no effect and never will have one, so it is safe to repeat.
	NotExecuted Kind = 1
	// Unknown means that the request may have taken effect, or still may.
	Unknown Kind = 2
	// Failed means that the request ended with an error of its own, which is its final reply.
	Failed Kind = 3
)

// Error is the result of a request that did not succeed. It is a comparable value, and the zero value is no error.
type Error struct {
	Kind  Kind
	Cause Cause
	// Detail, if set, replaces the default message, which follows the error code. For Failed it is the whole reply.
	Detail string
}

// NewRefusal returns the error of a request that was not executed.
func NewRefusal(cause Cause) Error { return Error{Kind: NotExecuted, Cause: cause} }

// NewUnknown returns the error of a request that may have been executed.
func NewUnknown(cause Cause) Error { return Error{Kind: Unknown, Cause: cause} }

// NewFailure returns the error of a request whose own reply is the error text, including its code.
func NewFailure(text string) Error { return Error{Kind: Failed, Detail: text} }

// NewRedirect returns the refusal that names the client address of a slot's leader.
func NewRedirect(id slot.ID, address string) Error {
	_, detail, _ := strings.Cut(resp.FormatMoved(int(id), address), " ")
	return Error{Kind: NotExecuted, Cause: Moved, Detail: detail}
}

// WithDetailf returns e with another message.
func (e Error) WithDetailf(format string, arguments ...any) Error {
	e.Detail = fmt.Sprintf(format, arguments...)
	return e
}

// Classify returns the outcome that err carries. An error without one is Failed, and nil yields the zero value.
func Classify(err error) Error {
	if err == nil {
		return Error{}
	}
	if typed, isTyped := errors.AsType[Error](err); isTyped {
		return typed
	}
	// The memory budget is in a lower layer than this package.
	if errors.Is(err, membudget.ErrExhausted) {
		return NewRefusal(Memory)
	}
	return NewFailure(err.Error())
}

// IsNotExecuted reports whether err proves that its request had no effect.
func IsNotExecuted(err error) bool { return Classify(err).Kind == NotExecuted }

// IsUnknown reports whether err leaves open whether its request took effect.
func IsUnknown(err error) bool { return Classify(err).Kind == Unknown }

// IsRefusal reports whether the state of the cluster, and not the request, kept it from taking effect. Besides NotExecuted,
// that covers a Failed transaction that was rolled back because one of its commands was refused.
func (e Error) IsRefusal() bool {
	return e.Kind == NotExecuted || e.Kind == Failed && e.Cause != Unspecified
}

// IsRedirect reports whether e is the result of NewRedirect.
func (e Error) IsRedirect() bool { return e.Kind == NotExecuted && e.Cause == Moved && e.Detail != "" }

// GetCode returns the first word of the reply.
func (e Error) GetCode() string {
	switch {
	case e.IsRedirect():
		return CodeMoved
	case e.Kind == NotExecuted:
		return e.Cause.getDefinition().refusalCode
	case e.Kind == Unknown:
		return CodeUnknown
	default:
		return resp.ParseErrorCode(e.Detail)
	}
}

// FormatReply returns the text of the RESP error reply, without the leading minus sign.
func (e Error) FormatReply() string {
	definition := e.Cause.getDefinition()
	switch {
	case e.Kind != NotExecuted && e.Kind != Unknown:
		return e.Detail
	case e.Detail != "":
		return e.GetCode() + " " + e.Detail
	case e.Kind == Unknown:
		return CodeUnknown + " " + definition.description + "; the command may or may not have been executed"
	case definition.omitsSuffix:
		return definition.refusalCode + " " + definition.description
	default:
		return definition.refusalCode + " " + definition.description + "; the command was not executed"
	}
}

// Error returns FormatReply.
func (e Error) Error() string { return e.FormatReply() }

// AppendEncoded appends the wire form of e: the kind, and unless that is 0 the cause, the detail's length as a varint, and the detail.
func (e Error) AppendEncoded(buffer []byte) []byte {
	if e.Kind == 0 {
		return append(buffer, 0)
	}
	buffer = binary.AppendUvarint(append(buffer, byte(e.Kind), byte(e.Cause)), uint64(len(e.Detail)))
	return append(buffer, e.Detail...)
}

var errTruncated = errors.New("the encoded outcome is truncated")

// Decode reads what AppendEncoded wrote, and returns the remaining bytes. It accepts a cause of a later release.
func Decode(encoded []byte) (decoded Error, rest []byte, err error) {
	if len(encoded) > 0 && encoded[0] == 0 {
		return Error{}, encoded[1:], nil
	}
	if len(encoded) < 3 {
		return Error{}, nil, errTruncated
	}
	kind, cause := Kind(encoded[0]), Cause(encoded[1])
	if kind > Failed {
		return Error{}, nil, fmt.Errorf("the encoded outcome has the invalid kind %d", kind)
	}
	length, lengthSize := binary.Uvarint(encoded[2:])
	if lengthSize <= 0 || length > uint64(len(encoded)-2-lengthSize) {
		return Error{}, nil, errTruncated
	}
	rest = encoded[2+lengthSize:]
	return Error{Kind: kind, Cause: cause, Detail: string(rest[:length])}, rest[length:], nil
}
