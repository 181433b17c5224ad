package ranktree

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"
)

// PageBalance checks a tree in one pass over its pages, in any order and in constant memory. Each page has exactly one
// reference, so the hashes of the references and of the pages cancel out. The zero value has seen no page.
type PageBalance uint64

// hashReference gives leaves and branches one kind, because they share their numbers.
func hashReference(kind pageKind, number uint64) PageBalance {
	switch kind {
	case kindGarbage:
		number = 0 // The state holds only their count.
	case kindBranch:
		kind = kindLeaf
	default:
	}
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], uint64(makePageID(kind, number)))
	return PageBalance(xxh3.Hash(encoded[:]))
}

// AddPage takes the key of a page without the tree's prefix. It reports whether the page can be decoded.
func (b *PageBalance) AddPage(key, page []byte) (isWellFormed bool) {
	defer func() {
		if failure := recover(); failure != nil {
			if cause, _ := failure.(error); !errors.Is(cause, ErrCorrupt) {
				panic(failure)
			}
		}
	}()
	if len(key) < 2 {
		return false
	}
	kind, number := pageKind(key[0]), uint64(0)
	for _, digit := range key[2:] {
		number = number<<8 | uint64(digit)
	}
	switch *b -= hashReference(kind, number); kind {
	case kindState:
		var tree Tree
		tree.decodeState(page)
		*b += hashReference(kindBranch, tree.state.root) + PageBalance(tree.state.garbageCount)*hashReference(kindGarbage, 0)
		for _, current := range tree.runs {
			*b += hashReference(kindBranch, current.root)
		}
	case kindBranch:
		*b += hashReference(kindCounts, number)
		for offset := 0; offset < len(page); {
			childNumber, separatorOffset := decodeUvarint(page, offset)
			_, offset = Leaf(page).Decode(separatorOffset)
			*b += hashReference(kindLeaf, childNumber)
		}
	case kindGarbage:
		detached, _ := decodeUvarint(page, 0)
		*b += hashReference(kindLeaf, detached)
	case kindLeaf:
		Leaf(page).Len()
	case kindCounts:
	}
	return true
}

// IsComplete reports whether the pages so far are one whole tree, with its detached nodes.
func (b PageBalance) IsComplete() bool { return b+hashReference(kindState, 0) == 0 }
