package shardservice

import (
	"bytes"
	"context"
	"errors"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// This file is the side of the slot that has the outbox. outbox_forwarding.go is that of wire.ClusterChannelSlot.

const (
	// messageMemoryDivisor derives the largest stored message from client memory. A poll is charged for four copies of it, and may lease three quarters.
	messageMemoryDivisor = 6
	// outboundOverheadBytes estimates an outbound message besides its channel and payload.
	outboundOverheadBytes = 64

	readOutboxMethod = transport.Method[outboxQuery, outboxPage]("shard.read_outbox")
)

// ErrNeedsSlot ends an operation without keys that publishes. It runs again on the slot of its request, whose message log it needs.
var ErrNeedsSlot = errors.New("ERR PUBLISH needs a slot")

// GetMaxMessageBytes returns the limit of the channel and payload of a stored message.
func GetMaxMessageBytes(clientMemory *membudget.Budget) int {
	return int(clientMemory.LimitBytes / messageMemoryDivisor)
}

// outboxQuery asks for the outbound messages of Slot with an ID in (AfterID, LastID].
type outboxQuery struct {
	Slot    slot.ID `json:"slot"`
	AfterID uint64  `json:"after_id"`
	LastID  uint64  `json:"last_id"`
	// MaxPageBytes ends the page before a further message. NeedsMessage exempts the first one.
	MaxPageBytes int  `json:"max_page_bytes"`
	NeedsMessage bool `json:"needs_message"`
	// A message above MaxMessageBytes is returned with IsLost.
	MaxMessageBytes int `json:"max_message_bytes"`
}

// outboxPage holds all messages of an outboxQuery up to ThroughID.
type outboxPage struct {
	Messages  []wire.LogMessage `json:"messages"`
	ThroughID uint64            `json:"through_id"`
	ByteCount int               `json:"byte_count"`
}

// readOutboxPage omits the messages that have been confirmed.
func readOutboxPage(context *command.Context, log keyspace.MessageLog, query outboxQuery) outboxPage {
	page := outboxPage{ThroughID: max(query.AfterID, log.OutboxStart, context.GetForwardedID(query.Slot))}
	maxCount := min(query.MaxPageBytes/outboundOverheadBytes+1, maxReadMessageCount)
	ids, positions := context.ListOutbox(page.ThroughID, min(query.LastID, log.OutboxEnd), maxCount)
	for index, position := range positions {
		stored, _ := context.ReadMessage(position) // A rotation deletes a message with its ID.
		isLost := len(stored.Channel)+len(stored.Payload) > query.MaxMessageBytes
		if isLost {
			stored.Payload = nil
		}
		byteCount := page.ByteCount + len(stored.Channel) + len(stored.Payload) + outboundOverheadBytes
		if byteCount > query.MaxPageBytes && (index > 0 || !query.NeedsMessage) {
			return page
		}
		page.ThroughID, page.ByteCount = ids[index], byteCount
		page.Messages = append(page.Messages, wire.LogMessage{
			Slot: query.Slot, Position: ids[index], Kind: wire.ClusterChannel,
			Channel: bytes.Clone(stored.Channel), Payload: bytes.Clone(stored.Payload), IsLost: isLost,
		})
	}
	if len(ids) < maxCount {
		page.ThroughID = max(page.ThroughID, query.LastID)
	}
	return page
}

// readLocalOutbox serves readOutboxMethod.
func (s *Service) readLocalOutbox(_ context.Context, query outboxQuery) (page outboxPage, _ error) {
	err := s.commitOnMessageLog(query.Slot, 0, func(context *command.Context, log keyspace.MessageLog) error {
		page = readOutboxPage(context, log, query)
		return nil
	})
	return page, s.convertToPeerError(query.Slot, err)
}

func (s *Service) confirmOutboxes(positions []outboxPosition) {
	runConcurrently(len(positions), func(index int) {
		p := positions[index]
		// After a failure, the sweeper reports the slot again.
		_ = s.commitOnMessageLog(p.Slot, command.FreesSpace, func(context *command.Context, _ keyspace.MessageLog) error {
			context.SetForwardedID(p.Slot, max(context.GetForwardedID(p.Slot), p.ID))
			return nil
		})
	})
}
