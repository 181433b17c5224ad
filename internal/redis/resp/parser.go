package resp

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// ErrIncomplete means that the buffer ends before the command or reply does.
var ErrIncomplete = errors.New("incomplete RESP data")

// ProtocolError describes malformed input. The stream cannot be resynchronized after it.
type ProtocolError struct{ Reason string }

func (e *ProtocolError) Error() string { return "ERR Protocol error: " + e.Reason }

// LimitError describes a well-formed command that exceeds a limit. The Parser
// discards the rest of that command and continues with the next one.
type LimitError struct {
	Subject string
	Size    int
	Limit   int
}

func (e *LimitError) Error() string {
	return fmt.Sprintf("ERR %s is %d, which exceeds the limit of %d", e.Subject, e.Size, e.Limit)
}

// Limits bounds the memory that one command can claim.
type Limits struct {
	MaxArgumentCount int
	MaxArgumentBytes int
	MaxCommandBytes  int
}

const (
	// maxBulkBytes is the protocol's own bound; a greater length is malformed.
	maxBulkBytes   = 512 << 20
	maxArrayLength = 1<<31 - 1
	// maxHeaderBytes fits a prefix, a sign, ten digits and CRLF.
	maxHeaderBytes = 14
)

// manyArguments is the count from which a command's slice is allocated at once, when the command is complete.
const manyArguments = 1024

// ArgumentReserver bounds the memory of parsed arguments.
type ArgumentReserver interface {
	// ReserveArguments returns an error that becomes that of Parser.Parse, which then has consumed the command.
	ReserveArguments(count int) error
}

// Parser splits a byte stream into commands without copying them. Its work is
// linear in the input however the input is fragmented.
type Parser struct {
	Limits Limits
	// Reserver, if set, pays for the slice of a complete command with many arguments before it is allocated.
	Reserver ArgumentReserver

	// The progress through an incomplete command. resumeOffset is 0 if there is none.
	resumeOffset   int
	remainingCount int
	// announcedBytes is the end of the incomplete argument.
	announcedBytes int

	// The unread part of a command that exceeded a limit.
	discardCount int
	discardBytes int
}

// IsDiscarding reports whether the next input continues a command that has exceeded a limit.
func (p *Parser) IsDiscarding() bool { return p.discardCount > 0 || p.discardBytes > 0 }

// Parse appends the arguments of the first command in buffer to args. They
// alias buffer. The caller drops the consumed bytes whatever the error, and
// after ErrIncomplete calls again with more data appended. An empty command
// consumes bytes and yields no arguments.
func (p *Parser) Parse(args [][]byte, buffer []byte) (result [][]byte, consumed int, err error) {
	if p.IsDiscarding() {
		consumed, err = p.discardCommand(buffer)
		return args, consumed, err
	}
	if len(buffer) == 0 {
		return args, 0, ErrIncomplete
	}
	if buffer[0] != '*' {
		return p.parseInline(args, buffer)
	}
	isComplete := p.resumeOffset > 0
	if isComplete {
		// Only check for completeness: the buffer may move again before then.
		if _, consumed, err = p.parseArguments(nil, buffer, p.resumeOffset, p.remainingCount, false); err != nil {
			return args, consumed, err
		}
	}
	count, offset, err := parseHeader(buffer, 0, maxArrayLength, "invalid multibulk length")
	if err != nil {
		return args, 0, err
	}
	if count > p.Limits.MaxArgumentCount {
		p.discardCount = count
		return args, offset, &LimitError{"argument count", count, p.Limits.MaxArgumentCount}
	}
	if count >= manyArguments {
		if !isComplete {
			_, consumed, err = p.parseArguments(nil, buffer, offset, count, false)
		}
		if err == nil && p.Reserver != nil {
			err = p.Reserver.ReserveArguments(count)
		}
		if err != nil {
			return args, consumed, err
		}
		args = slices.Grow(args, count)
	}
	if result, consumed, err = p.parseArguments(args, buffer, offset, count, true); err != nil {
		return args, consumed, err
	}
	return result, consumed, nil
}

// PeekArguments fills args, up to its capacity, with the complete arguments of the first command in
// buffer. It returns what follows that command, or nil if it is incomplete, inline or malformed.
func PeekArguments(args [][]byte, buffer []byte) (result [][]byte, rest []byte) {
	count, offset, err := parseHeader(buffer, 0, maxArrayLength, "")
	if err != nil || buffer[0] != '*' {
		return args, nil
	}
	for range count {
		length, start, err := parseBulkHeader(buffer, offset)
		if offset = start + length + 2; err != nil || offset > len(buffer) {
			return args, nil
		}
		if len(args) < cap(args) {
			args = append(args, buffer[start:start+length])
		}
	}
	return args, buffer[offset:]
}

// GetAnnouncedBytes returns a lower bound on the size of the incomplete command, which may be 0.
func (p *Parser) GetAnnouncedBytes() int { return p.announcedBytes }

func (p *Parser) parseArguments(args [][]byte, buffer []byte, offset, count int, shouldCollect bool) ([][]byte, int, error) {
	p.resumeOffset, p.announcedBytes = 0, 0
	for ; count > 0; count-- {
		length, start, err := parseBulkHeader(buffer, offset)
		if err != nil {
			p.resumeOffset, p.remainingCount = offset, count
			return nil, 0, err
		}
		end := start + length
		if length > p.Limits.MaxArgumentBytes || end > p.Limits.MaxCommandBytes {
			p.discardCount, p.discardBytes = count-1, length+2
			if length > p.Limits.MaxArgumentBytes {
				return nil, start, &LimitError{"argument size in bytes", length, p.Limits.MaxArgumentBytes}
			}
			return nil, start, &LimitError{"command size in bytes", end, p.Limits.MaxCommandBytes}
		}
		if end+2 > len(buffer) {
			p.resumeOffset, p.remainingCount, p.announcedBytes = offset, count, end+2
			return nil, 0, ErrIncomplete
		}
		if buffer[end] != '\r' || buffer[end+1] != '\n' {
			return nil, 0, &ProtocolError{"invalid CRLF in request"}
		}
		if shouldCollect {
			args = append(args, buffer[start:end:end])
		}
		offset = end + 2
	}
	return args, offset, nil
}

func (p *Parser) discardCommand(buffer []byte) (consumed int, err error) {
	for {
		skipped := min(p.discardBytes, len(buffer)-consumed)
		consumed += skipped
		p.discardBytes -= skipped
		if p.discardBytes > 0 {
			return consumed, ErrIncomplete
		}
		if p.discardCount == 0 {
			return consumed, nil
		}
		length, start, err := parseBulkHeader(buffer, consumed)
		if err != nil {
			return consumed, err
		}
		consumed, p.discardBytes = start, length+2
		p.discardCount--
	}
}

func parseBulkHeader(buffer []byte, offset int) (length, next int, err error) {
	if offset >= len(buffer) {
		return 0, 0, ErrIncomplete
	}
	if buffer[offset] != '$' {
		return 0, 0, &ProtocolError{fmt.Sprintf("expected '$', got '%c'", buffer[offset])}
	}
	const reason = "invalid bulk length"
	length, next, err = parseHeader(buffer, offset, maxBulkBytes, reason)
	if length < 0 {
		return 0, 0, &ProtocolError{reason}
	}
	return length, next, err
}

// parseHeader reads the integer between the type prefix at offset and CRLF.
func parseHeader(buffer []byte, offset, limit int, reason string) (value, next int, err error) {
	index := offset + 1
	isNegative := index < len(buffer) && buffer[index] == '-'
	if isNegative {
		index++
	}
	firstDigit := index
	for end := min(len(buffer), offset+maxHeaderBytes-2); index < end && buffer[index]-'0' <= 9; index++ {
		value = value*10 + int(buffer[index]-'0')
	}
	switch {
	case value > limit:
		return 0, 0, &ProtocolError{reason}
	case index == len(buffer) || (index+1 == len(buffer) && buffer[index] == '\r'):
		return 0, 0, ErrIncomplete
	case index == firstDigit || buffer[index] != '\r' || buffer[index+1] != '\n':
		return 0, 0, &ProtocolError{reason}
	case isNegative:
		value = -value
	}
	return value, index + 2, nil
}

// maxInlineBytes bounds a command in the space-separated form.
const maxInlineBytes = 64 << 10

func (p *Parser) parseInline(args [][]byte, buffer []byte) ([][]byte, int, error) {
	limit := min(maxInlineBytes, p.Limits.MaxCommandBytes)
	searched := buffer[:min(len(buffer), limit)]
	index := bytes.IndexByte(searched[p.resumeOffset:], '\n')
	if index < 0 {
		if len(searched) == limit {
			return args, 0, &ProtocolError{"too big inline request"}
		}
		p.resumeOffset = len(searched)
		return args, 0, ErrIncomplete
	}
	end := p.resumeOffset + index
	p.resumeOffset = 0
	result, err := splitInline(args, buffer[:end])
	if err != nil {
		return args, 0, err
	}
	return result, end + 1, nil
}
