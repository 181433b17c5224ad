package ranktree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
)

// Reader reads the pages of a tree. A value must stay valid until the next Flush.
type Reader interface {
	Get(key []byte) (value []byte, found bool)
}

// Writer stores pages, so that the tree's Reader returns them. It copies its arguments.
type Writer interface {
	Put(key, value []byte)
	Delete(key []byte)
}

// pageKind is the first byte of a page's key after the tree's prefix.
type pageKind byte

const (
	kindState   pageKind = 'S' // the tree's state; number 0 only
	kindLeaf    pageKind = 'L' // a Leaf
	kindBranch  pageKind = 'B' // per child: node number, separator
	kindCounts  pageKind = 'C' // per child of the branch with the same number: entry count
	kindGarbage pageKind = 'G' // one element of the garbage stack: node number, level
)

// GetPageBounds returns the half-open range of keys that a tree under prefix
// uses. Keys that continue the prefix with a lower-case letter are outside it.
func GetPageBounds(prefix []byte) (lower, upper []byte) {
	return append(bytes.Clone(prefix), 'A'), append(bytes.Clone(prefix), 'Z')
}

type pageID uint64

func makePageID(kind pageKind, number uint64) pageID { return pageID(number<<8 | uint64(kind)) }

type bufferedPage struct {
	id       pageID
	stored   []byte // aliases the Reader's memory
	isStored bool
	edited   []byte // owned; its capacity is reused after a flush
	isEdited bool
	isFreed  bool
}

// pageBuffer collects the page edits of one command, so that each page yields
// at most one effect, and none if its edits cancel out.
type pageBuffer struct {
	reader       Reader
	key          []byte
	prefixLength int
	pages        []*bufferedPage // the first len(indexes) are in use
	indexes      map[pageID]int
	isWriting    bool
}

// maxRetainedPages and maxRetainedPageBytes bound the memory that an idle buffer keeps.
const (
	maxRetainedPages     = 64
	maxRetainedPageBytes = 4096
)

func (b *pageBuffer) open(reader Reader, prefix []byte) {
	if b.reset(); len(b.pages) > maxRetainedPages {
		b.pages, b.indexes = nil, nil
	}
	b.reader, b.key, b.prefixLength = reader, append(b.key[:0], prefix...), len(prefix)
}

func (b *pageBuffer) reset() {
	for _, page := range b.pages[:len(b.indexes)] {
		if page.stored = nil; cap(page.edited) > maxRetainedPageBytes {
			page.edited = nil
		}
	}
	clear(b.indexes)
	b.isWriting = false
}

// buildKey encodes the page number as its byte length and its big-endian bytes,
// which keeps pages that were allocated together adjacent on disk.
func (b *pageBuffer) buildKey(id pageID) []byte {
	var digits [8]byte
	number := uint64(id >> 8)
	binary.BigEndian.PutUint64(digits[:], number)
	length := (bits.Len64(number) + 7) / 8
	b.key = append(append(b.key[:b.prefixLength], byte(id), byte(length)), digits[8-length:]...)
	return b.key
}

func (b *pageBuffer) fetch(id pageID) []byte {
	data, found := b.reader.Get(b.buildKey(id))
	if !found {
		panic(fmt.Errorf("%w: no page at key %x", ErrCorrupt, b.key))
	}
	return data
}

// read returns the current content of a page, valid until that page is edited.
func (b *pageBuffer) read(id pageID) []byte {
	if !b.isWriting {
		if index, isBuffered := b.indexes[id]; isBuffered {
			return b.pages[index].stored
		}
		return b.fetch(id)
	}
	page := b.load(id)
	if page.isEdited {
		return page.edited
	}
	return page.stored
}

// edit returns the content of a page for modification in place.
func (b *pageBuffer) edit(id pageID) *[]byte {
	page := b.load(id)
	if !page.isEdited {
		page.edited, page.isEdited = append(page.edited, page.stored...), true
	}
	return &page.edited
}

// create adds an empty page under an id that is not in use.
func (b *pageBuffer) create(id pageID) *[]byte {
	index, found := b.indexes[id]
	if !found {
		index = b.add(id)
	}
	page := b.pages[index]
	page.edited, page.isEdited, page.isFreed = page.edited[:0], true, false
	return &page.edited
}

func (b *pageBuffer) free(id pageID) { b.load(id).isFreed = true }

func (b *pageBuffer) load(id pageID) *bufferedPage {
	if index, found := b.indexes[id]; found {
		return b.pages[index]
	}
	index := b.add(id)
	page := b.pages[index]
	page.stored, page.isStored = b.fetch(id), true
	return page
}

func (b *pageBuffer) add(id pageID) (index int) {
	if b.indexes == nil {
		b.indexes = make(map[pageID]int)
	}
	index = len(b.indexes)
	if index == len(b.pages) {
		b.pages = append(b.pages, new(bufferedPage))
	}
	*b.pages[index] = bufferedPage{id: id, edited: b.pages[index].edited[:0]}
	b.indexes[id], b.isWriting = index, true
	return index
}

func (b *pageBuffer) flush(writer Writer) {
	for _, page := range b.pages[:len(b.indexes)] {
		switch {
		case page.isFreed:
			if page.isStored {
				writer.Delete(b.buildKey(page.id))
			}
		case page.isEdited && (!page.isStored || !bytes.Equal(page.edited, page.stored)):
			writer.Put(b.buildKey(page.id), page.edited)
		}
	}
	b.reset()
}
