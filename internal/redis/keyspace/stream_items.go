package keyspace

import (
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

// VisitItems lists the whole stream until visit returns false. An item is valid only during its visit.
func (s *Stream) VisitItems(visit func(*stream.Item) bool) {
	var current stream.Item
	more := true
	emit := func(item stream.Item) bool {
		current = item
		more = more && visit(&current)
		return more
	}
	emitLength := func(length int64) { emit(stream.Item{Kind: stream.ItemLength, Count: length}) }

	s.NewReader().Scan(s.index.transaction.Txn, ranktree.Span{End: s.Length}, false, func(id stream.ID, fields stream.Fields) bool {
		return emit(stream.Item{Kind: stream.ItemEntry, ID: id, Fields: fields})
	})
	emit(stream.Item{Kind: stream.ItemSummary, ID: s.LastID, MaxDeletedID: s.MaxDeletedID, Count: s.AddedCount})
	emitLength(s.CountGroups())
	s.VisitGroups(func(group *StreamGroup) bool {
		emit(stream.Item{Kind: stream.ItemGroup, Group: group.Name, ID: group.LastID, Count: group.ReadCount})
		emitLength(group.SelectPending().CountEntries())
		group.SelectPending().Visit(stream.ID{}, stream.MaxID, func(pending *PendingEntry) bool {
			return emit(stream.Item{Kind: stream.ItemPending, Group: group.Name, ID: pending.ID, TimeMillis: pending.DeliveryMillis, Count: pending.DeliveryCount})
		})
		emitLength(group.CountConsumers())
		group.VisitConsumers(func(consumer StreamConsumer) bool {
			emit(stream.Item{Kind: stream.ItemConsumer, Group: group.Name, Consumer: consumer.Name, TimeMillis: consumer.SeenMillis, ActiveMillis: consumer.ActiveMillis})
			owned := group.SelectPendingOf(consumer.Name)
			span := owned.findSpan(stream.ID{}, stream.MaxID)
			emitLength(span.Len())
			s.index.Scan(span, false, func(element ranktree.Entry) bool {
				return emit(stream.Item{Kind: stream.ItemOwner, Group: group.Name, Consumer: consumer.Name, ID: owned.decodeID(element)})
			})
			return more
		})
		return more
	})
}

// RestoreItem adds the next item of a listing. It reports false if the item is malformed, repeats
// another, or refers to something that does not exist.
func (s *Stream) RestoreItem(item *stream.Item) (isValid bool) {
	s.index.isRecordDirty = true // An empty stream exists too.
	switch item.Kind {
	case stream.ItemEntry:
		if isValid = s.LastID.IsBelow(item.ID) && item.Fields.IsValid(); isValid {
			s.AppendEntry(item.ID, item.Fields)
		}
		return isValid
	case stream.ItemSummary:
		isValid = !item.ID.IsBelow(s.LastID) && uint64(item.Count) >= uint64(s.Length)
		s.LastID, s.MaxDeletedID, s.AddedCount = item.ID, item.MaxDeletedID, item.Count
		return isValid
	}
	group := s.FindGroup(item.Group)
	if max(len(item.Group), len(item.Consumer)) > stream.MaxNameBytes || (group == nil) != (item.Kind == stream.ItemGroup) {
		return false
	}
	switch item.Kind {
	case stream.ItemGroup:
		s.CreateGroup(item.Group, stream.Position{LastID: item.ID, ReadCount: item.Count})
		return true
	case stream.ItemPending:
		pending := group.FindPending(item.ID)
		if isValid = !pending.Exists(); isValid {
			pending.DeliveryMillis, pending.DeliveryCount = item.TimeMillis, item.Count
			group.saveDelivery(&pending)
		}
	case stream.ItemConsumer:
		consumer := group.FindConsumer(item.Consumer)
		if isValid = !consumer.Exists(); isValid {
			consumer.SeenMillis, consumer.ActiveMillis = item.TimeMillis, item.ActiveMillis
			group.SaveConsumer(&consumer)
		}
	case stream.ItemOwner:
		pending, consumer := group.FindPending(item.ID), group.FindConsumer(item.Consumer)
		if isValid = pending.Exists() && consumer.Exists() && group.findOwnerElement(&pending) == nil; isValid {
			pending.Consumer = item.Consumer
			group.SavePending(&pending)
		}
	}
	return isValid
}
