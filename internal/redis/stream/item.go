package stream

import "encoding/binary"

// ItemKind says which fields of an Item are set. Its values are part of the encoding.
type ItemKind uint8

// The kinds, in the order in which a stream is listed. That is the order of the RDB format:
//
//	entry* summary length (group length pending* length (consumer length owner*)*)*
const (
	// ItemEntry has ID and Fields.
	ItemEntry ItemKind = iota + 1
	// ItemSummary has the last ID as ID, MaxDeletedID, and the number of entries ever added as Count.
	ItemSummary
	// ItemLength has the length of the list that follows as Count. Only the RDB encoder needs it.
	ItemLength
	// ItemGroup has Group, the last delivered ID as ID, and the number of entries read as Count.
	ItemGroup
	// ItemPending has Group, ID, the delivery time as TimeMillis, and the number of deliveries as Count.
	ItemPending
	// ItemConsumer has Group, Consumer, the time of the last request as TimeMillis, and ActiveMillis.
	ItemConsumer
	// ItemOwner assigns the pending entry ID of Group to Consumer.
	ItemOwner
)

// Item is the unit in which a stream of any size is dumped and restored.
type Item struct {
	Kind                     ItemKind
	ID, MaxDeletedID         ID
	Fields                   Fields
	Group, Consumer          []byte
	Count                    int64
	TimeMillis, ActiveMillis int64
}

// itemFormatVersion starts an encoded Item.
const itemFormatVersion = 1

// AppendEncoded appends the form in which an import sends the item.
func (i *Item) AppendEncoded(dst []byte) []byte { return i.AppendMeasured(dst, measureText) }

// AppendMeasured is AppendEncoded for the Fields of AppendMeasuredFields.
func (i *Item) AppendMeasured(dst []byte, measure func([]byte) int) []byte {
	dst = AppendInts(dst, itemFormatVersion, int64(i.Kind), i.Count, i.TimeMillis, i.ActiveMillis)
	dst = i.MaxDeletedID.AppendKey(i.ID.AppendKey(dst))
	dst = AppendBytes(AppendBytes(dst, i.Group), i.Consumer)
	return append(binary.AppendUvarint(dst, uint64(measure(i.Fields))), i.Fields...)
}

// DecodeItem is the inverse of AppendEncoded. The item aliases encoded.
func DecodeItem(encoded []byte) (item Item, isValid bool) {
	r := Reader{Unread: encoded}
	version := r.ReadInt()
	item.Kind, item.Count, item.TimeMillis, item.ActiveMillis = ItemKind(r.ReadInt()), r.ReadInt(), r.ReadInt(), r.ReadInt()
	item.ID, item.MaxDeletedID = r.ReadID(), r.ReadID()
	item.Group, item.Consumer, item.Fields = r.ReadBytes(), r.ReadBytes(), r.ReadBytes()
	return item, version == itemFormatVersion && !r.IsMalformed && len(r.Unread) == 0
}
