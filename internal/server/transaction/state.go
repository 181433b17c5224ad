// Package transaction holds the rules of MULTI and EXEC that a node and a router share: which commands can be queued, which
// slot they bind, and when EXEC aborts. Each stores the commands in its own form, and command.RunTransaction executes them.
package transaction

import (
	"strings"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/commandqueue"
	"github.com/slotkv/slotkv/internal/server/compat"
)

// The errors of EXEC and DISCARD. ioredis compares the text of ErrAborted exactly.
const (
	ErrAborted             = command.Error("EXECABORT Transaction discarded because of previous errors.")
	ErrExecWithoutMulti    = command.Error("ERR EXEC without MULTI")
	ErrDiscardWithoutMulti = command.Error("ERR DISCARD without MULTI")
)

// NewRejectedExecError returns the reply to an EXEC that is itself malformed or not permitted.
func NewRejectedExecError(cause error) error {
	return command.Errorf("EXECABORT Transaction discarded because of: %s", strings.TrimPrefix(cause.Error(), "ERR "))
}

// IsWatchCommand reports whether args, which may be malformed or a prefix, name WATCH. Some clients ignore its reply. So after a WATCH
// that was rejected before it could reach a slot, the next transaction starts with State.IsFailed, unless UNWATCH or RESET comes first.
func IsWatchCommand(args [][]byte) bool { return len(args) > 0 && command.IsKeyword(args[0], "watch") }

// SlotBinding finds the one slot of several commands or watched keys.
type SlotBinding struct {
	// Slot is the last one bound.
	Slot                 slot.ID
	HasSlot, IsCrossSlot bool
}

// BindSlot records the use of slot id.
func (b *SlotBinding) BindSlot(id slot.ID) {
	b.IsCrossSlot = b.IsCrossSlot || b.HasSlot && b.Slot != id
	b.Slot, b.HasSlot = id, true
}

// State describes the commands since MULTI. The zero value has none.
type State struct {
	SlotBinding
	// IsFailed is set by a command that could not be queued, and by a rejected WATCH before MULTI.
	IsFailed bool
	// HasToken is set if the first command is a ONCE that covers the transaction.
	HasToken     bool
	Form         compat.Transaction
	Flags        command.Flags
	CommandCount int
	// ParsedBytes sums commandqueue.MeasureArguments.
	ParsedBytes int
}

// CheckCommand returns why cmd cannot be queued, or nil.
func (s *State) CheckCommand(cmd *command.Command, args [][]byte) error {
	err := cmd.CheckQueueable()
	totalBytes := s.ParsedBytes + commandqueue.MeasureArguments(args)
	if err == nil && totalBytes > clientconn.MaxCommandBytes {
		return command.Errorf("ERR transaction size in bytes is %d, which exceeds the limit of %d", totalBytes, clientconn.MaxCommandBytes)
	}
	return err
}

// AddCommand records a command whose reply is QUEUED. A failed transaction need not store it.
func (s *State) AddCommand(cmd *command.Command, args [][]byte) {
	s.Flags = s.Flags.AddCommand(cmd)
	if !s.IsFailed {
		s.HasToken = s.HasToken || s.CommandCount == 0 && cmd.IsTransactionToken(args)
		s.CommandCount++
		s.ParsedBytes += commandqueue.MeasureArguments(args)
	}
}

// ObserveInput follows the parsing of each command after MULTI from input.
func (s *State) ObserveInput(input *clientconn.InputBuffer) {
	s.Form.IsPipelined = s.Form.IsPipelined || !input.IsEmpty()
}

// CheckExec returns why no command may run, or nil.
func (s *State) CheckExec() error {
	switch {
	case s.IsFailed:
		return ErrAborted
	case s.IsCrossSlot:
		return command.ErrCrossSlot
	default:
		return nil
	}
}
