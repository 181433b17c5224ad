package keyspace

import (
	"encoding/binary"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
)

// collection is the state that List and MemberMap share while they are modified.
// A packed payload is edited in the transaction's one payload buffer, so a
// modified collection must be committed before another one is modified.
type collection struct {
	Record

	transaction *Transaction
	valueType   Type
	// metadata and backlog are stored as the payload of a large collection, unless metadata is 0.
	metadata         uint64
	backlog          expiryBacklog
	ownsPayload      bool
	isRecordDirty    bool
	isRewriteCharged bool

	isRebuilding    bool
	commitPart      PartialCommitFunc
	multiEntryWrite MultiEntryWrite
}

func (t *Transaction) newCollection(record Record, valueType Type) collection {
	return collection{Record: record, transaction: t, valueType: valueType, metadata: record.getMetadata()}
}

// StartRebuild empties the collection, whatever its key holds, and clears its
// expiry. The new elements stay invisible until Commit, so CommitPartIfNeeded may be
// called between them, and the old ones stay readable.
func (c *collection) StartRebuild(commitPart PartialCommitFunc) {
	c.Reset(c.valueType)
	c.metadata, c.backlog, c.ownsPayload, c.isRecordDirty = 0, expiryBacklog{}, false, true
	c.isRebuilding, c.commitPart = true, commitPart
}

// StartRewrite is StartRebuild that keeps the expiry.
func (c *collection) StartRewrite(commitPart PartialCommitFunc) {
	expireAtMillis := c.ExpireAtMillis
	c.StartRebuild(commitPart)
	c.ExpireAtMillis = expireAtMillis
}

// CommitPartIfNeeded bounds the memory of a rebuild; see MultiEntryWrite.CommitPartIfNeeded.
func (c *collection) CommitPartIfNeeded() error {
	if c.IsPacked() {
		return nil
	}
	return c.multiEntryWrite.CommitPartIfNeeded()
}

// Commit stores the changes, and deletes the key if no element is left.
func (c *collection) Commit() {
	if !c.isRecordDirty {
		return
	}
	t := c.transaction
	if !c.IsPacked() {
		c.Payload = nil
		if c.metadata != 0 {
			t.payloadBuffer = c.backlog.appendEncoded(binary.BigEndian.AppendUint64(t.payloadBuffer[:0], c.metadata))
			c.Payload = t.payloadBuffer
		}
		if c.isRebuilding {
			c.multiEntryWrite.Finish()
		} else if c.Count == 0 {
			c.stored.version = 0 // every member has been deleted already
		}
	}
	if c.Type = c.valueType; c.Count == 0 {
		t.Delete(&c.Record)
	} else {
		t.Save(&c.Record)
	}
	c.isRecordDirty, c.isRebuilding = false, false
}

// switchToMembers gives the collection a version, and returns the packed
// payload whose elements the caller must store under it.
func (c *collection) switchToMembers() (payload []byte) {
	if c.isRebuilding {
		c.multiEntryWrite = c.transaction.StartMultiEntryWrite(c.commitPart)
		c.Version = c.multiEntryWrite.Version
	} else {
		c.Version = c.transaction.AllocateVersion()
	}
	payload, c.Payload, c.isRecordDirty = c.Payload, nil, true
	return payload
}

// replacePayloadRange replaces Payload[start:end] by packed elements, which
// must not alias Payload.
func (c *collection) replacePayloadRange(start, end int, elements ...[]byte) {
	t := c.transaction
	if !c.ownsPayload {
		t.payloadBuffer = append(t.payloadBuffer[:0], c.Payload...)
		c.Payload, c.ownsPayload = t.payloadBuffer, true
	}
	t.valueBuffer = t.valueBuffer[:0]
	for _, element := range elements {
		t.valueBuffer = appendPacked(t.valueBuffer, element)
	}
	t.payloadBuffer = slices.Replace(c.Payload, start, end, t.valueBuffer...)
	c.Payload, c.isRecordDirty = t.payloadBuffer, true
}

// fitsPacked reports whether the collection may stay packed after growing by addedBytes.
func (c *collection) fitsPacked(addedBytes int) bool {
	payloadBytes := len(c.Payload) + addedBytes
	if payloadBytes <= maxAlwaysPackedBytes {
		return true
	}
	if payloadBytes > maxPackedBytes || c.Count > maxPackedElements || c.valueType == TypeList {
		return false
	}
	// A new value has to be written whole anyway.
	isRewrite := c.stored.valueType != TypeNone && !c.isRebuilding
	if isRewrite && !c.isRewriteCharged {
		c.isRewriteCharged = c.transaction.Txn.TryChargeRewrite(c.transaction.NowMillis, payloadBytes)
	}
	return !isRewrite || c.isRewriteCharged
}

// recordNewMember makes CheckNewKeys fail for a member above MaxMemberBytes. A rebuild only copies existing members.
func (c *collection) recordNewMember(member []byte) {
	if len(member) > MaxMemberBytes && !c.isRebuilding && !c.transaction.AllowsLongKeys {
		c.transaction.changes.hasNewLongMember = true
	}
}

// isVersionNew reports whether all members are among the transaction's own writes.
func (c *collection) isVersionNew() bool { return c.Version == c.transaction.changes.lastVersion }

// getMember returns the value of a storage key of a large collection.
func (c *collection) getMember(storageKey []byte) ([]byte, bool) {
	if c.isVersionNew() {
		return c.transaction.Txn.GetOwnWrite(storageKey)
	}
	return c.transaction.Txn.Get(storageKey)
}

// VisitMembers visits a list, set or sorted set in its own order. Only the last has scores.
func (t *Transaction) VisitMembers(record *Record, visit func(ranktree.Entry) (more bool)) {
	switch record.Type {
	case TypeList:
		list := t.NewList(*record)
		for elements := list.NewReader(0, list.Count, false); elements.Next(t.Txn) && visit(ranktree.Entry{Member: elements.GetElement()}); {
		}
	case TypeSet:
		set := t.NewMemberMap(*record, TypeSet)
		for members := set.NewReader(); members.Next(t.Txn) && visit(ranktree.Entry{Member: members.Name()}); {
		}
	case TypeSortedSet:
		set := t.NewSortedSet(*record)
		defer set.Close()
		set.Scan(ranktree.Span{End: set.Count}, false, visit)
	}
}
