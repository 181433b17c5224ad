package script

import (
	"math"
	"math/bits"
	"reflect"
	"slices"

	"github.com/twmb/murmur3"
	lua "github.com/yuin/gopher-lua"
)

const (
	// layoutNodeBytes is the size of a layoutNode.
	layoutNodeBytes = 24
	// maxLayoutBytes bounds what one run allocates and scans for layouts. It is not part of the script's memory limit.
	maxLayoutBytes = 4 << 20
	// smallLayoutKeyCount is the size up to which a layout is maintained beyond maxLayoutBytes.
	smallLayoutKeyCount = 16
	// maxUnchargedKeyBytes is the length above which hashing a key counts against maxLayoutBytes.
	maxUnchargedKeyBytes = 256
)

// layoutBudget counts the bytes that a run has used of maxLayoutBytes.
type layoutBudget struct{ usedBytes int }

func (b *layoutBudget) tryCharge(byteCount int) bool {
	if b.usedBytes+byteCount > maxLayoutBytes {
		return false
	}
	b.usedBytes += byteCount
	return true
}

func (b *layoutBudget) admitRehash(keyCount int) bool {
	return keyCount <= smallLayoutKeyCount || b.tryCharge(keyCount*layoutNodeBytes)
}

// absentKey replaces a key at which only nil was stored, so that the node does not retain it. The node's hash identifies it.
type absentKey lua.LValueType

func (absentKey) String() string { return "absent key" }

func (k absentKey) Type() lua.LValueType { return lua.LValueType(k) }

// tableLayout is where Lua 5.1 would hold the keys of a table. It has no values, and decides only the table's length.
type tableLayout struct {
	table     *lua.LTable
	arraySize int
	// nodes is the hash part. A node keeps a removed key until another key takes it.
	nodes []layoutNode
	// freeLimit is above the index of every node that has never held a key.
	freeLimit int
	// stepCount is the work that the limiter has not counted yet.
	stepCount int
	// isFrozen is set once a rehash has exceeded the budget. The length is then a valid border, but not always Lua's.
	isFrozen bool
	// isBudgeted is set if layoutBudget, instead of the script's memory limit, covers the layout.
	isBudgeted bool
}

type layoutNode struct {
	key  lua.LValue
	hash uint32
	// next is one more than the index of the following node in the collision chain, or 0.
	next int32
}

func newLayoutNode(key lua.LValue) layoutNode {
	node := layoutNode{key: key}
	switch typed := key.(type) {
	case lua.LNumber:
		if word := math.Float64bits(float64(typed)); typed != 0 {
			node.hash = uint32(word) + uint32(word>>32)
		}
	case lua.LString:
		node.hash = murmur3.SeedStringSum32(uint32(len(typed)), string(typed))
	case lua.LBool:
		if typed {
			node.hash = 1
		}
	default:
		node.hash = uint32(reflect.ValueOf(key).Pointer())
	}
	return node
}

// findArrayIndex returns the index that key would have in a large enough array part, or 0.
func findArrayIndex(key lua.LValue) int {
	const maxArraySize = 1 << 26
	if number, _ := key.(lua.LNumber); number >= 1 && number <= maxArraySize && number == lua.LNumber(int(number)) {
		return int(number)
	}
	return 0
}

func roundUpToPowerOfTwo(count int) int {
	if count == 0 {
		return 0
	}
	return 1 << bits.Len(uint(count-1))
}

func (l *tableLayout) findMainIndex(node layoutNode) int {
	mask := uint32(len(l.nodes) - 1)
	if kind := node.key.Type(); kind == lua.LTString || kind == lua.LTBool {
		return int(node.hash & mask)
	}
	return int(node.hash % (mask | 1))
}

func (l *tableLayout) hasValue(node layoutNode) bool {
	if text, isString := node.key.(lua.LString); isString {
		l.stepCount += len(text) / maxBytesPerStep
	}
	return node.key != nil && l.table.RawGet(node.key) != lua.LNil
}

// addNode gives the key of node a position unless it has one.
func (l *tableLayout) addNode(node layoutNode, budget *layoutBudget) {
	switch {
	case l.tryInsert(node):
	case budget.admitRehash(l.arraySize + len(l.nodes)):
		l.rehash(node.key)
		l.tryInsert(node)
	default:
		l.nodes, l.isFrozen = nil, true
	}
}

func (n layoutNode) hasSameKey(other layoutNode) bool {
	absent := lua.LValue(absentKey(other.key.Type()))
	return n.key != nil && n.hash == other.hash && n.key.Type() == other.key.Type() && (n.key == absent || other.key == absent || n.key == other.key)
}

// findNodeIndex returns the index of the node with the key of node, or -1.
func (l *tableLayout) findNodeIndex(node layoutNode) int {
	if len(l.nodes) == 0 {
		return -1
	}
	index := l.findMainIndex(node)
	for ; index >= 0; index = int(l.nodes[index].next) - 1 {
		if l.stepCount++; l.nodes[index].hasSameKey(node) {
			break
		}
	}
	return index
}

func (l *tableLayout) reportSteps(run layoutLimiter) {
	run.addSteps(l.stepCount)
	l.stepCount = 0
}

// tryInsert fails if node needs a free node and there is none.
func (l *tableLayout) tryInsert(node layoutNode) bool {
	if index := findArrayIndex(node.key); index != 0 && index <= l.arraySize {
		return true
	} else if len(l.nodes) == 0 {
		return false
	}
	if index := l.findNodeIndex(node); index >= 0 {
		if _, isAbsent := node.key.(absentKey); !isAbsent {
			l.nodes[index].key = node.key
		}
		return true
	}
	mainIndex := l.findMainIndex(node)
	occupant := &l.nodes[mainIndex]
	if node.next = occupant.next; !l.hasValue(*occupant) {
		*occupant = node
		return true
	}
	for l.freeLimit > 0 && l.nodes[l.freeLimit-1].key != nil {
		l.freeLimit--
	}
	if l.freeLimit == 0 {
		return false
	}
	previousIndex := l.findMainIndex(*occupant)
	if previousIndex == mainIndex {
		l.nodes[l.freeLimit-1], occupant.next = node, int32(l.freeLimit)
		return true
	}
	// The occupant belongs to another chain, so it moves.
	for ; int(l.nodes[previousIndex].next)-1 != mainIndex; l.stepCount++ {
		previousIndex = int(l.nodes[previousIndex].next) - 1
	}
	l.nodes[previousIndex].next, node.next = int32(l.freeLimit), 0
	l.nodes[l.freeLimit-1], *occupant = *occupant, node
	return true
}

// rehash makes the array part the largest power of two that is more than half full with newKey.
func (l *tableLayout) rehash(newKey lua.LValue) {
	// An index of 0 is counted in the last element.
	var countsByExponent [bits.UintSize + 1]int
	keyCount := 0
	countKey := func(arrayIndex int) {
		keyCount++
		countsByExponent[bits.Len(uint(arrayIndex-1))]++
	}
	countKey(findArrayIndex(newKey))
	for index := 1; index <= l.arraySize; index++ {
		if l.table.RawGetInt(index) != lua.LNil {
			countKey(index)
		}
	}
	for _, node := range l.nodes {
		if l.hasValue(node) {
			countKey(findArrayIndex(node.key))
		}
	}
	l.stepCount += l.arraySize/valueBytes + len(l.nodes)
	integerCount, arraySize, arrayCount := 0, 0, 0
	for exponent, count := range countsByExponent[:bits.UintSize] {
		if integerCount += count; count > 0 && integerCount > 1<<exponent/2 {
			arraySize, arrayCount = 1<<exponent, integerCount
		}
	}
	l.resize(arraySize, keyCount-arrayCount)
}

func (l *tableLayout) resize(arraySize, hashedCount int) {
	oldArraySize, oldNodes := l.arraySize, l.nodes
	l.freeLimit = roundUpToPowerOfTwo(hashedCount)
	l.arraySize, l.nodes = arraySize, make([]layoutNode, l.freeLimit)
	for index := arraySize + 1; index <= oldArraySize; index++ {
		if l.table.RawGetInt(index) != lua.LNil {
			l.tryInsert(newLayoutNode(lua.LNumber(index)))
		}
	}
	for _, node := range slices.Backward(oldNodes) {
		if l.hasValue(node) {
			l.tryInsert(node)
		}
	}
}
