package rdb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
)

// The errors of decoding.
var (
	ErrChecksum  = errors.New("payload has an unknown version or a wrong checksum")
	ErrMalformed = errors.New("payload is malformed")
	// ErrUnsupportedType is wrapped in an error that names the type.
	ErrUnsupportedType = errors.New("payload has an unsupported type")
)

// The RDB type bytes of the compact encodings of Redis 7 and Valkey.
const (
	typeIntset            = 11
	typeHashListpack      = 16
	typeSortedSetListpack = 17
	typeQuicklist         = 18
	typeSetListpack       = 20

	quicklistPlainNode  = 1
	quicklistPackedNode = 2
)

var kindsByType = map[byte]Kind{
	byte(String): String, byte(List): List, byte(Set): Set, byte(Hash): Hash, byte(SortedSet): SortedSet, byte(ExpiringHash): ExpiringHash,
	typeIntset: Set, typeHashListpack: Hash, typeSortedSetListpack: SortedSet, typeQuicklist: List, typeSetListpack: Set,
}

// Decoder reads the elements of one payload.
type Decoder struct {
	Kind Kind

	typeByte byte
	input    input
	visit    func(Element) error
}

// NewDecoder verifies the footer and the type of payload. Compressed strings may
// expand to maxExpandedBytes in all.
func NewDecoder(payload []byte, maxExpandedBytes uint64) (*Decoder, error) {
	if len(payload) < footerLength {
		return nil, ErrChecksum
	}
	body, footer := payload[:len(payload)-footerLength], payload[len(payload)-footerLength:]
	version := binary.LittleEndian.Uint16(footer)
	isKnownVersion := 1 <= version && version <= maxRedisVersion || version == valkey9Version
	if !isKnownVersion || binary.LittleEndian.Uint64(footer[2:]) != computeChecksum(payload[:len(body)+2]) {
		return nil, ErrChecksum
	}
	decoder := &Decoder{input: input{unread: body, expansionBudget: maxExpandedBytes}}
	decoder.typeByte = decoder.input.readByte()
	kind, isKnown := kindsByType[decoder.typeByte]
	if decoder.Kind = kind; !isKnown || kind == ExpiringHash && version != valkey9Version {
		return nil, fmt.Errorf("%w: %s (RDB type %d)", ErrUnsupportedType, describeUnsupportedType(decoder.typeByte), decoder.typeByte)
	}
	return decoder, nil
}

func describeUnsupportedType(typeByte byte) string {
	switch typeByte {
	case 15, 19, 21:
		return "stream"
	case 6, 7:
		return "module value"
	case 3, 9, 10, 12, 13, 14:
		return "encoding from before Redis 7"
	case 22, 23, 24, 25:
		return "Redis hash with field expiry"
	default:
		return "unknown type"
	}
}

// VisitElements calls visit for each element, and returns its first error or
// ErrMalformed. It does not check that members are distinct, or that there are any.
func (d *Decoder) VisitElements(visit func(Element) error) error {
	d.visit = visit
	in := &d.input
	switch d.typeByte {
	case byte(String):
		d.emit(Element{Member: in.readString()})
	case typeIntset:
		d.readIntset(&input{unread: in.readString()})
	case typeHashListpack, typeSortedSetListpack, typeSetListpack:
		d.readListpack(&input{unread: in.readString()})
	default:
		for count := in.readLength(); count > 0 && in.err == nil; count-- {
			if d.typeByte == typeQuicklist {
				d.readQuicklistNode()
			} else {
				d.readPlainElement()
			}
		}
	}
	in.require(len(in.unread) == 0)
	return in.err
}

func (d *Decoder) emit(element Element) {
	if d.input.require(!math.IsNaN(element.Score)); d.input.err == nil {
		d.input.err = d.visit(element)
	}
}

func (d *Decoder) readPlainElement() {
	element := Element{Member: d.input.readString()}
	switch d.Kind {
	case Hash:
		element.Value = d.input.readString()
	case ExpiringHash:
		element.Value = d.input.readString()
		if expireAtMillis := d.input.readSigned(8); expireAtMillis != noExpiry {
			element.ExpireAtMillis = max(expireAtMillis, 1)
		}
	case SortedSet:
		element.Score = math.Float64frombits(uint64(d.input.readSigned(8)))
	}
	d.emit(element)
}

func (d *Decoder) readQuicklistNode() {
	container, node := d.input.readLength(), d.input.readString()
	if container == quicklistPackedNode {
		d.readListpack(&input{unread: node})
		return
	}
	d.input.require(container == quicklistPlainNode)
	d.emit(Element{Member: node})
}

func (d *Decoder) readIntset(intset *input) {
	width, count := intset.readSigned(4), intset.readSigned(4)
	d.input.require(intset.err == nil && (width == 2 || width == 4 || width == 8) && width*count == int64(len(intset.unread)))
	for ; count > 0 && d.input.err == nil; count-- {
		d.emit(Element{Member: formatInt(intset.readSigned(int(width)))})
	}
}

func (d *Decoder) readListpack(listpack *input) {
	const headerLength, terminator = 4 + 2, "\xff"
	listpack.readBytes(headerLength)
	for string(listpack.unread) != terminator && d.input.err == nil {
		element := Element{Member: listpack.readListpackEntry()}
		var scoreErr error
		switch d.Kind {
		case Hash:
			element.Value = listpack.readListpackEntry()
		case SortedSet:
			element.Score, scoreErr = strconv.ParseFloat(string(listpack.readListpackEntry()), 64)
		}
		d.input.require(listpack.err == nil && scoreErr == nil)
		d.emit(element)
	}
}
