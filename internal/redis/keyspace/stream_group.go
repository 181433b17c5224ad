package keyspace

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

// StreamGroup is a consumer group of an open Stream. A change of Position takes effect at Save.
type StreamGroup struct {
	stream.Position
	Name []byte

	stream       *Stream
	number       int64
	storedMember []byte // nil for a new group
	storedLastID stream.ID
}

// StreamConsumer is a consumer of a StreamGroup.
type StreamConsumer struct {
	Name []byte
	// SeenMillis is the time of the last request, and ActiveMillis that of the last delivery or stream.Unknown.
	SeenMillis, ActiveMillis int64

	storedMember []byte
}

// Exists reports whether the consumer is stored.
func (c *StreamConsumer) Exists() bool { return c.storedMember != nil }

// PendingEntry is an entry that was delivered and not acknowledged. The entry itself may have been removed.
type PendingEntry struct {
	ID                            stream.ID
	Consumer                      []byte
	DeliveryMillis, DeliveryCount int64

	storedMember []byte
}

// Exists reports whether the pending entry is stored.
func (p *PendingEntry) Exists() bool { return p.storedMember != nil }

var (
	zeroByte, escapedZeroByte = []byte{0}, []byte{0, 0xff}
	nameTerminator            = []byte{0, 1}
)

// encodeName returns a key that sorts as name does, and is a prefix of no other.
func encodeName(name []byte) []byte {
	return append(bytes.ReplaceAll(name, zeroByte, escapedZeroByte), nameTerminator...)
}

// splitName returns a copy of the name that member starts with, and a reader of the rest.
func splitName(member []byte) (name []byte, rest stream.Reader) {
	name, rest.Unread, _ = bytes.Cut(member, nameTerminator)
	return bytes.ReplaceAll(name, escapedZeroByte, zeroByte), rest
}

// FindGroup returns the group name, or nil.
func (s *Stream) FindGroup(name []byte) *StreamGroup {
	if len(name) > stream.MaxNameBytes {
		return nil
	}
	if member := s.findElement(groupSection, encodeName(name)); member != nil {
		return s.decodeGroup(member)
	}
	return nil
}

func (s *Stream) decodeGroup(member []byte) *StreamGroup {
	name, r := splitName(member)
	group := &StreamGroup{Name: name, stream: s, storedMember: member, number: r.ReadInt(), Position: stream.Position{LastID: r.ReadID(), ReadCount: r.ReadInt()}}
	group.storedLastID = group.LastID
	return group
}

// CreateGroup adds a group that does not exist.
func (s *Stream) CreateGroup(name []byte, position stream.Position) {
	s.lastGroupNumber++
	group := StreamGroup{Name: name, Position: position, stream: s, number: s.lastGroupNumber}
	group.Save()
}

// CountGroups returns the number of groups.
func (s *Stream) CountGroups() int64 { return s.getSectionSpan(groupSection, groupSection).Len() }

// VisitGroups visits the groups by name until visit returns false. visit must not change the stream.
func (s *Stream) VisitGroups(visit func(*StreamGroup) bool) {
	s.index.Scan(s.getSectionSpan(groupSection, groupSection), false, func(element ranktree.Entry) bool { return visit(s.decodeGroup(element.Member)) })
}

// Save stores Position.
func (g *StreamGroup) Save() {
	member := stream.AppendInts(g.LastID.AppendKey(stream.AppendInts(encodeName(g.Name), g.number)), g.ReadCount)
	g.stream.replaceElement(groupSection, g.storedMember, member)
	if g.LastID.IsBelow(g.storedLastID) {
		g.stream.wakesReaders = true
	}
	g.storedMember, g.storedLastID = member, g.LastID
}

// Destroy removes the group with its consumers and pending entries, in O(log n) however many they are.
func (g *StreamGroup) Destroy() {
	s := g.stream
	s.wakesReaders = true
	s.removeRanks(s.getSectionSpan(g.getOwnerSection(), g.getConsumerSection()))
	rank := s.countBelow(groupSection, g.storedMember)
	s.removeRanks(ranktree.Span{Start: rank, End: rank + 1})
}

func (g *StreamGroup) getConsumerSection() float64 { return g.getPendingSection() + 1 }
func (g *StreamGroup) getPendingSection() float64  { return float64(-3 * g.number) }
func (g *StreamGroup) getOwnerSection() float64    { return g.getPendingSection() - 1 }

// FindConsumer returns the consumer name, which may not exist.
func (g *StreamGroup) FindConsumer(name []byte) StreamConsumer {
	if len(name) <= stream.MaxNameBytes {
		if member := g.stream.findElement(g.getConsumerSection(), encodeName(name)); member != nil {
			return decodeConsumer(member)
		}
	}
	return StreamConsumer{Name: name, ActiveMillis: stream.Unknown}
}

func decodeConsumer(member []byte) StreamConsumer {
	name, r := splitName(member)
	return StreamConsumer{Name: name, SeenMillis: r.ReadInt(), ActiveMillis: r.ReadInt(), storedMember: member}
}

// SaveConsumer stores a result of FindConsumer.
func (g *StreamGroup) SaveConsumer(consumer *StreamConsumer) {
	member := stream.AppendInts(encodeName(consumer.Name), consumer.SeenMillis, consumer.ActiveMillis)
	g.stream.replaceElement(g.getConsumerSection(), consumer.storedMember, member)
	consumer.storedMember = member
}

// DeleteConsumer removes a consumer that exists, and its pending entries.
func (g *StreamGroup) DeleteConsumer(consumer *StreamConsumer) (err error) {
	owned := g.SelectPendingOf(consumer.Name)
	owned.Visit(stream.ID{}, stream.MaxID, func(pending *PendingEntry) bool {
		g.stream.replaceElement(g.getPendingSection(), pending.storedMember, nil)
		err = g.stream.CommitPartIfNeeded()
		return err == nil
	})
	g.stream.removeRanks(owned.findSpan(stream.ID{}, stream.MaxID))
	g.stream.replaceElement(g.getConsumerSection(), consumer.storedMember, nil)
	return err
}

// CountConsumers returns the number of consumers.
func (g *StreamGroup) CountConsumers() int64 {
	return g.stream.getSectionSpan(g.getConsumerSection(), g.getConsumerSection()).Len()
}

// VisitConsumers visits the consumers by name until visit returns false. visit must not change the stream.
func (g *StreamGroup) VisitConsumers(visit func(StreamConsumer) bool) {
	span := g.stream.getSectionSpan(g.getConsumerSection(), g.getConsumerSection())
	g.stream.index.Scan(span, false, func(element ranktree.Entry) bool { return visit(decodeConsumer(element.Member)) })
}

// FindPending returns the pending entry id, which may not exist.
func (g *StreamGroup) FindPending(id stream.ID) PendingEntry {
	if member := g.stream.findElement(g.getPendingSection(), id.AppendKey(nil)); member != nil {
		return decodePending(member)
	}
	return PendingEntry{ID: id}
}

func decodePending(member []byte) PendingEntry {
	r := stream.Reader{Unread: member}
	pending := PendingEntry{ID: r.ReadID(), DeliveryMillis: r.ReadInt(), DeliveryCount: r.ReadInt(), storedMember: member}
	pending.Consumer = r.Unread
	return pending
}

// SavePending stores a result of FindPending or PendingList.Visit, whose Consumer must exist or be saved too.
func (g *StreamGroup) SavePending(pending *PendingEntry) {
	g.stream.replaceElement(g.getOwnerSection(), g.findOwnerElement(pending), pending.ID.AppendKey(encodeName(pending.Consumer)))
	g.saveDelivery(pending)
}

func (g *StreamGroup) saveDelivery(pending *PendingEntry) {
	member := append(stream.AppendInts(pending.ID.AppendKey(nil), pending.DeliveryMillis, pending.DeliveryCount), pending.Consumer...)
	g.stream.replaceElement(g.getPendingSection(), pending.storedMember, member)
	pending.storedMember = member
}

// RemovePending deletes a result of FindPending or PendingList.Visit, if it exists.
func (g *StreamGroup) RemovePending(pending *PendingEntry) {
	g.stream.replaceElement(g.getOwnerSection(), g.findOwnerElement(pending), nil)
	g.stream.replaceElement(g.getPendingSection(), pending.storedMember, nil)
	pending.storedMember = nil
}

// findOwnerElement returns the element that lists pending under its stored consumer, or nil. A restore
// adds that element later than the pending entry, which has an empty consumer name until then.
func (g *StreamGroup) findOwnerElement(pending *PendingEntry) []byte {
	if !pending.Exists() {
		return nil
	}
	consumer := decodePending(pending.storedMember).Consumer
	member := pending.ID.AppendKey(encodeName(consumer))
	if len(consumer) == 0 {
		return g.stream.findElement(g.getOwnerSection(), member)
	}
	return member
}

// PendingList selects the pending entries of a group, or of one of its consumers.
type PendingList struct {
	group   *StreamGroup
	section float64
	prefix  []byte // of the keys, before the ID
}

// SelectPending selects all pending entries.
func (g *StreamGroup) SelectPending() PendingList {
	return PendingList{group: g, section: g.getPendingSection()}
}

// SelectPendingOf selects the pending entries of a consumer.
func (g *StreamGroup) SelectPendingOf(consumer []byte) PendingList {
	// The prefix of a longer name is not that of any consumer either.
	return PendingList{group: g, section: g.getOwnerSection(), prefix: encodeName(consumer[:min(len(consumer), stream.MaxNameBytes+1)])}
}

func (l PendingList) findSpan(first, last stream.ID) ranktree.Span {
	s, limit := l.group.stream, append(bytes.Clone(l.prefix), 0xff) // The key of an ID starts with a length up to 8.
	if next, exists := last.Increment(); exists {
		limit = next.AppendKey(limit[:len(l.prefix)])
	}
	return ranktree.Span{Start: s.countBelow(l.section, first.AppendKey(bytes.Clone(l.prefix))), End: s.countBelow(l.section, limit)}
}

// CountEntries returns the length of the list.
func (l PendingList) CountEntries() int64 { return l.findSpan(stream.ID{}, stream.MaxID).Len() }

// GetIDRange returns the first and last ID of a list that is not empty.
func (l PendingList) GetIDRange() (first, last stream.ID) {
	s, span := l.group.stream, l.findSpan(stream.ID{}, stream.MaxID)
	return l.decodeID(s.getElement(span.Start)), l.decodeID(s.getElement(span.End - 1))
}

func (l PendingList) decodeID(element ranktree.Entry) stream.ID {
	r := stream.Reader{Unread: element.Member[len(l.prefix):]}
	return r.ReadID()
}

// Visit visits the entries from first to last until visit returns false. visit may change or remove the
// entry that it is given, and other sections.
func (l PendingList) Visit(first, last stream.ID, visit func(*PendingEntry) bool) {
	const batchLength = 32
	for hasMore := true; hasMore; {
		var batch ranktree.Leaf
		span, rest := l.findSpan(first, last).Split(batchLength, false)
		l.group.stream.index.Scan(span, false, func(element ranktree.Entry) bool {
			batch = ranktree.AppendEntry(batch, element)
			return true
		})
		l.group.stream.index.transaction.Txn.CountSteps(batchLength)
		for element := range batch.All() {
			var pending PendingEntry
			if l.prefix == nil {
				pending = decodePending(element.Member)
			} else {
				pending = l.group.FindPending(l.decodeID(element))
			}
			if first, _ = pending.ID.Increment(); !visit(&pending) {
				return
			}
		}
		hasMore = rest.Len() > 0
	}
}
