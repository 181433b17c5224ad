package script

import (
	"bytes"
	"errors"
	"io"
	"math"
	"strings"

	"github.com/vmihailenco/msgpack/v5"
	"github.com/vmihailenco/msgpack/v5/msgpcode"
	lua "github.com/yuin/gopher-lua"
)

const (
	// maxPackDepth is the nesting from which cmsgpack encodes tables as nil.
	maxPackDepth   = 16
	maxUnpackDepth = 1000
)

func (in *interpreter) defineMessagePackLibrary() library {
	return library{functions: map[string]lua.LGFunction{
		"pack":       in.packValues,
		"unpack":     func(state *lua.LState) int { return in.unpackValues(state, math.MaxInt, 0, false) },
		"unpack_one": func(state *lua.LState) int { return in.unpackValues(state, 1, checkOptionalInteger(state, 2, 0), true) },
		"unpack_limit": func(state *lua.LState) int {
			return in.unpackValues(state, checkInteger(state, 2), checkOptionalInteger(state, 3, 0), true)
		},
	}}
}

type packer struct {
	in      *interpreter
	state   *lua.LState
	output  bytes.Buffer
	encoder *msgpack.Encoder
}

func (in *interpreter) packValues(state *lua.LState) int {
	if state.GetTop() == 0 {
		state.ArgError(0, "MessagePack pack needs input.")
	}
	p := packer{in: in, state: state}
	p.encoder = msgpack.NewEncoder(&p.output)
	for index := 1; index <= state.GetTop(); index++ {
		p.packValue(state.Get(index), 0)
	}
	in.reserveBytes(state, p.output.Len())
	return returnValues(state, lua.LString(p.output.String()))
}

// packValue ignores the encoder's errors, since a bytes.Buffer returns none.
func (p *packer) packValue(value lua.LValue, depth int) {
	p.in.checkPendingBytes(p.state, p.output.Len())
	switch typed := value.(type) {
	case lua.LString:
		_ = p.encoder.EncodeString(string(typed))
	case lua.LBool:
		_ = p.encoder.EncodeBool(bool(typed))
	case lua.LNumber:
		if integer := truncateToInteger(float64(typed)); lua.LNumber(integer) == typed {
			_ = p.encoder.EncodeInt(integer)
		} else if lua.LNumber(float32(typed)) == typed {
			_ = p.encoder.EncodeFloat32(float32(typed))
		} else {
			_ = p.encoder.EncodeFloat64(float64(typed))
		}
	case *lua.LTable:
		p.packTable(typed, depth)
	default:
		_ = p.encoder.EncodeNil()
	}
}

func (p *packer) packTable(table *lua.LTable, depth int) {
	if depth == maxPackDepth {
		_ = p.encoder.EncodeNil()
		return
	}
	pairCount, maxIndex := measureTable(table)
	if pairCount == maxIndex {
		_ = p.encoder.EncodeArrayLen(pairCount)
		for index := range pairCount {
			p.packValue(table.RawGetInt(index+1), depth+1)
		}
		return
	}
	_ = p.encoder.EncodeMapLen(pairCount)
	forEachPair(table, func(key, value lua.LValue) {
		p.packValue(key, depth+1)
		p.packValue(value, depth+1)
	})
}

type unpacker struct {
	in           *interpreter
	state        *lua.LState
	input        *strings.Reader
	decoder      *msgpack.Decoder
	decodedBytes int
}

// unpackValues pushes up to maxCount values from offset on, optionally after the
// offset at which to resume, which is -1 at the end.
func (in *interpreter) unpackValues(state *lua.LState, maxCount, offset int, returnsOffset bool) int {
	text := checkString(state, 1)
	if maxCount < 0 || offset < 0 || offset > len(text) {
		state.RaiseError("Invalid request to unpack with offset of %d and limit of %d.", offset, maxCount)
	}
	state.SetTop(1)
	u := unpacker{in: in, state: state, input: strings.NewReader(text[offset:])}
	u.decoder = msgpack.NewDecoder(u.input)
	for count := 0; count < maxCount && u.input.Len() > 0; count++ {
		state.Push(u.unpackValue(0))
	}
	in.reserveBytes(state, u.decodedBytes)
	if !returnsOffset {
		return state.GetTop() - 1
	}
	nextOffset := len(text) - u.input.Len()
	if u.input.Len() == 0 {
		nextOffset = -1
	}
	state.Replace(1, lua.LNumber(nextOffset))
	return state.GetTop()
}

func (u *unpacker) checkError(err error) {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		u.state.RaiseError("Missing bytes in input.")
	} else if err != nil {
		u.state.RaiseError("Bad data format in input.")
	}
}

// checkLength rejects a length that the input cannot hold, before it is allocated.
func (u *unpacker) checkLength(length int, err error) int {
	if err == nil && length > u.input.Len() {
		err = io.ErrUnexpectedEOF
	}
	u.checkError(err)
	return length
}

func (u *unpacker) unpackValue(depth int) lua.LValue {
	if depth > maxUnpackDepth {
		u.state.RaiseError("MessagePack input is nested deeper than %d levels", maxUnpackDepth)
	}
	u.decodedBytes += 2 * valueBytes
	u.in.checkPendingBytes(u.state, u.decodedBytes)
	code, err := u.decoder.PeekCode()
	u.checkError(err)
	switch {
	case code == msgpcode.Nil:
		u.checkError(u.decoder.DecodeNil())
		return lua.LNil
	case code == msgpcode.True || code == msgpcode.False:
		u.checkError(u.decoder.Skip())
		return lua.LBool(code == msgpcode.True)
	case code == msgpcode.Uint64:
		integer, err := u.decoder.DecodeUint64()
		u.checkError(err)
		return lua.LNumber(integer)
	case msgpcode.IsString(code) || msgpcode.IsBin(code):
		text := make([]byte, u.checkLength(u.decoder.DecodeBytesLen()))
		u.checkError(u.decoder.ReadFull(text))
		u.decodedBytes += len(text)
		return lua.LString(text)
	case msgpcode.IsFixedArray(code) || code == msgpcode.Array16 || code == msgpcode.Array32:
		return u.unpackArray(u.checkLength(u.decoder.DecodeArrayLen()), depth)
	case msgpcode.IsFixedMap(code) || code == msgpcode.Map16 || code == msgpcode.Map32:
		return u.unpackMap(u.checkLength(u.decoder.DecodeMapLen()), depth)
	}
	number, err := u.decoder.DecodeFloat64()
	u.checkError(err)
	return lua.LNumber(number)
}

func (u *unpacker) unpackArray(length, depth int) lua.LValue {
	checkSequenceLength(u.state, length)
	u.decodedBytes += tableBytes + valueBytes*roundUpToPowerOfTwo(length)
	table := u.state.CreateTable(roundUpToPowerOfTwo(length), 0)
	for index := range length {
		table.RawSetInt(index+1, u.unpackValue(depth+1))
	}
	return table
}

func (u *unpacker) unpackMap(pairCount, depth int) lua.LValue {
	u.decodedBytes += tableBytes + hashPartBytes + hashEntryBytes*pairCount
	table := u.state.CreateTable(0, 1)
	largestIndex := 0
	for range pairCount {
		key := u.unpackValue(depth + 1)
		// An integer key extends the table's array part up to that index.
		if number, isNumber := key.(lua.LNumber); isNumber && number > lua.LNumber(largestIndex) && number <= maxSequenceLength {
			u.decodedBytes += valueBytes * (int(number) - largestIndex)
			largestIndex = int(number)
		}
		value := u.unpackValue(depth + 1)
		recordStore(u.state, table, key, value == lua.LNil)
		u.state.RawSet(table, key, value)
	}
	return table
}
