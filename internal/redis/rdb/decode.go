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
	ErrTruncated = errors.New("the file is truncated")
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
	// Redis 7.4 and later write these for a hash with field expiry.
	typeRedisExpiringHash     = 24
	typeRedisExpiringListpack = 25

	quicklistPlainNode  = 1
	quicklistPackedNode = 2

	listpackHeaderBytes = 4 + 2
	listpackTerminator  = "\xff"
)

var kindsByType = map[byte]Kind{
	byte(String): String, byte(List): List, byte(Set): Set, byte(Hash): Hash, byte(SortedSet): SortedSet, byte(ExpiringHash): ExpiringHash,
	typeIntset: Set, typeHashListpack: Hash, typeSortedSetListpack: SortedSet, typeQuicklist: List, typeSetListpack: Set,
	typeStreamV1: Stream, typeStreamV2: Stream, typeStreamV3: Stream, typeStreamV4: Stream, typeStreamV5: Stream,
	typeRedisExpiringHash: ExpiringHash, typeRedisExpiringListpack: ExpiringHash,
}

// Decoder reads the elements of one value.
type Decoder struct {
	Kind Kind
	// Omission, after VisitElements, describes a part of the value that it has left out, if any.
	Omission string

	typeByte byte
	input    *input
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
	if version == 0 || binary.LittleEndian.Uint64(footer[2:]) != computeChecksum(payload[:len(body)+2]) {
		return nil, ErrChecksum
	}
	in := &input{unread: body, expansionBudget: maxExpandedBytes}
	typeByte := in.readByte()
	decoder := newDecoder(in, typeByte, int(version))
	if decoder == nil {
		return nil, fmt.Errorf("%w: %s", ErrUnsupportedType, describeUnsupportedType(typeByte, int(version)))
	}
	return decoder, nil
}

// newDecoder returns nil for an unsupported type. A new encoding gets a new type byte, so any later version is
// accepted. The version only selects the meaning of the bytes from 22 on, which Redis and Valkey assign differently.
func newDecoder(in *input, typeByte byte, version int) *Decoder {
	kind, isKnown := kindsByType[typeByte]
	if !isKnown || typeByte >= byte(ExpiringHash) && (typeByte == byte(ExpiringHash)) != (version >= valkey9Version) {
		return nil
	}
	if kind == String && in.isAtToken() {
		kind = OnceToken
	}
	return &Decoder{Kind: kind, typeByte: typeByte, input: in}
}

// VisitElements calls visit for each element, and returns its first error or that of the input. A long
// String of a file is visited in pieces. Elements stay valid. It does not check that members are
// distinct, or that there are any.
func (d *Decoder) VisitElements(visit func(Element) error) error {
	d.visit = visit
	in := d.input
	switch {
	case d.Kind == OnceToken:
		token, hasPrefix := CutTokenPrefix(in.readString())
		in.require(hasPrefix)
		d.emit(Element{Member: token})
	case d.Kind == Stream:
		d.readStream()
	case d.Kind == String && in.source != nil:
		in.visitString(pieceBytes, func(piece []byte) { d.emit(Element{Member: piece}) })
	case d.Kind == String:
		d.emit(Element{Member: in.readString()})
	default:
		d.readCollection()
	}
	in.require(in.source != nil || len(in.unread) == 0)
	return in.err
}

func (d *Decoder) readCollection() {
	in := d.input
	switch d.typeByte {
	case typeIntset:
		d.readIntset(&input{unread: in.readString()})
	case typeRedisExpiringListpack:
		in.readSigned(8) // the earliest expiry
		fallthrough
	case typeHashListpack, typeSortedSetListpack, typeSetListpack:
		in.visitListpack(d.readListpack)
	case typeQuicklist:
		in.repeat(d.readQuicklistNode)
	case typeRedisExpiringHash:
		earliestMillis := in.readSigned(8)
		in.repeat(func() {
			var element Element
			if distance := in.readLength(); distance != 0 {
				element.ExpireAtMillis = max(earliestMillis+int64(distance)-1, 1)
			}
			element.Member, element.Value = in.readElementString(), in.readElementString()
			d.emit(element)
		})
	default:
		in.repeat(d.readPlainElement)
	}
}

func (d *Decoder) emit(element Element) {
	if d.input.require(!math.IsNaN(element.Score)); d.input.err == nil {
		d.input.err = d.visit(element)
	}
}

func (d *Decoder) readPlainElement() {
	element := Element{Member: d.input.readElementString()}
	switch d.Kind {
	case Hash:
		element.Value = d.input.readElementString()
	case ExpiringHash:
		element.Value = d.input.readElementString()
		if expireAtMillis := d.input.readSigned(8); expireAtMillis != noExpiry {
			element.ExpireAtMillis = max(expireAtMillis, 1)
		}
	case SortedSet:
		element.Score = math.Float64frombits(uint64(d.input.readSigned(8)))
	}
	d.emit(element)
}

func (d *Decoder) readQuicklistNode() {
	container := d.input.readLength()
	if container == quicklistPackedNode {
		d.input.visitListpack(d.readListpack)
		return
	}
	d.input.require(container == quicklistPlainNode)
	d.emit(Element{Member: d.input.readElementString()})
}

func (d *Decoder) readIntset(intset *input) {
	width, count := intset.readSigned(4), intset.readSigned(4)
	d.input.require(intset.err == nil && (width == 2 || width == 4 || width == 8) && width*count == int64(len(intset.unread)))
	for ; count > 0 && d.input.err == nil; count-- {
		d.emit(Element{Member: formatInt(intset.readSigned(int(width)))})
	}
}

func (d *Decoder) readListpack(listpack *input) {
	listpack.readBytes(listpackHeaderBytes)
	for !listpack.isAtListpackEnd() && d.input.err == nil {
		element := Element{Member: listpack.readListpackEntry()}
		var numberErr error
		switch d.Kind {
		case Hash:
			element.Value = listpack.readListpackEntry()
		case ExpiringHash:
			element.Value = listpack.readListpackEntry()
			element.ExpireAtMillis, numberErr = strconv.ParseInt(string(listpack.readListpackEntry()), 10, 64)
		case SortedSet:
			element.Score, numberErr = strconv.ParseFloat(string(listpack.readListpackEntry()), 64)
		}
		d.input.require(listpack.err == nil && numberErr == nil && element.ExpireAtMillis >= 0)
		d.emit(element)
	}
}
