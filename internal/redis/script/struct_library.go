package script

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const (
	maxStructIntegerBytes = 32
	// defaultStructAlignment applies after a "!" without a number.
	defaultStructAlignment = 8
)

// structOptionSizes has the sizes of C's types on 64-bit Linux. A number after c, i or I replaces its size.
var structOptionSizes = map[byte]int{'b': 1, 'B': 1, 'h': 2, 'H': 2, 'i': 4, 'I': 4, 'l': 8, 'L': 8, 'T': 8, 'f': 4, 'd': 8, 'x': 1, 'c': 1, 's': 0}

// defineStructLibrary implements the struct library that Valkey and Redis embed.
func (in *interpreter) defineStructLibrary() library {
	return library{functions: map[string]lua.LGFunction{"pack": in.packStruct, "unpack": in.unpackStruct, "size": in.measureStruct}}
}

// structFormat iterates over the fields of the format in a function's first argument.
type structFormat struct {
	in          *interpreter
	state       *lua.LState
	unread      string
	isBigEndian bool
	alignment   int

	// option and size describe the current field. The size of s and c0 is 0.
	option byte
	size   int
}

func (in *interpreter) openStructFormat(state *lua.LState) *structFormat {
	text, _, _ := strings.Cut(checkString(state, 1), "\x00")
	return &structFormat{in: in, state: state, unread: text, alignment: 1}
}

func (f *structFormat) readNumber(fallback int) int {
	rest := strings.TrimLeft(f.unread, "0123456789")
	digits := f.unread[:len(f.unread)-len(rest)]
	if f.unread = rest; digits == "" {
		return fallback
	}
	number, err := strconv.ParseInt(digits, 10, 32)
	if err != nil {
		f.state.RaiseError("integral size overflow")
	}
	return int(number)
}

// readField advances to the next field, and reports whether there is one.
func (f *structFormat) readField() bool {
	for f.unread != "" {
		f.in.countStep(f.state)
		var isField bool
		f.option, f.unread = f.unread[0], f.unread[1:]
		switch f.size, isField = structOptionSizes[f.option]; f.option {
		case ' ':
		case '<', '>':
			f.isBigEndian = f.option == '>'
		case '!':
			if f.alignment = f.readNumber(defaultStructAlignment); bits.OnesCount(uint(f.alignment)) != 1 {
				f.state.RaiseError("alignment %d is not a power of 2", f.alignment)
			}
		case 'c', 'i', 'I':
			if f.size = f.readNumber(f.size); f.option != 'c' && f.size > maxStructIntegerBytes {
				f.state.RaiseError("integral size %d is larger than limit of %d", f.size, maxStructIntegerBytes)
			}
			return true
		default:
			if !isField {
				f.state.ArgError(1, fmt.Sprintf("invalid format option '%c'", f.option))
			}
			return true
		}
	}
	return false
}

// countPadding returns the number of bytes that precede the current field if the previous one ends at offset.
func (f *structFormat) countPadding(offset int) int {
	if f.size == 0 || f.option == 'c' {
		return 0
	}
	unit := min(f.size, f.alignment)
	return (unit - offset&(unit-1)) & (unit - 1)
}

func (f *structFormat) appendNumber(output []byte, number float64) []byte {
	word := uint64(truncateToInteger(number))
	switch {
	case f.option == 'f':
		word = uint64(math.Float32bits(float32(number)))
	case f.option == 'd':
		word = math.Float64bits(number)
	case number >= 1<<64:
		word = 0
	case number >= 1<<63:
		word = uint64(number)
	}
	var field [maxStructIntegerBytes]byte
	if binary.LittleEndian.PutUint64(field[:], word); f.isBigEndian {
		slices.Reverse(field[:f.size])
	}
	return append(output, field[:f.size]...)
}

func (f *structFormat) decodeNumber(data string) lua.LNumber {
	var field [maxStructIntegerBytes]byte
	if copy(field[:], data[:f.size]); f.isBigEndian {
		slices.Reverse(field[:f.size])
	}
	switch word := binary.LittleEndian.Uint64(field[:]); f.option {
	case 'f':
		return lua.LNumber(math.Float32frombits(uint32(word)))
	case 'd':
		return lua.LNumber(math.Float64frombits(word))
	case 'b', 'h', 'i', 'l':
		unusedBits := 64 - 8*min(f.size, 8)
		return lua.LNumber(int64(word<<unusedBits) >> unusedBits)
	default:
		return lua.LNumber(word)
	}
}

func (in *interpreter) packStruct(state *lua.LState) int {
	var output []byte
	for f, index := in.openStructFormat(state), 1; f.readField(); {
		in.checkPendingBytes(state, len(output))
		if output = append(output, make([]byte, f.countPadding(len(output)))...); f.option == 'x' {
			output = append(output, 0)
			continue
		}
		if index++; f.option != 'c' && f.option != 's' {
			output = f.appendNumber(output, checkNumber(state, index))
			continue
		}
		text := checkString(state, index)
		if len(text) < f.size {
			state.ArgError(index+1, "string too short")
		} else if f.size > 0 {
			text = text[:f.size]
		}
		in.checkPendingBytes(state, len(output)+len(text))
		if output = append(output, text...); f.option == 's' {
			output = append(output, 0)
		}
	}
	in.reserveBytes(state, len(output))
	return returnValues(state, lua.LString(output))
}

// unpackStruct returns the fields, and the position after them.
func (in *interpreter) unpackStruct(state *lua.LState) int {
	f, data, offset := in.openStructFormat(state), checkString(state, 2), checkOptionalInteger(state, 3, 1)-1
	if offset < 0 {
		state.ArgError(3, "offset must be 1 or greater")
	}
	argumentCount := state.GetTop()
	for ; f.readField(); offset += f.size {
		if offset += f.countPadding(offset); f.option == 'c' && f.size == 0 && offset <= len(data) {
			length, isNumber := convertToNumber(state.Get(-1))
			if !isNumber || state.GetTop() == argumentCount {
				state.RaiseError("format 'c0' needs a previous size")
			}
			if f.size = math.MaxInt32; length > -1 && length < math.MaxInt32 {
				f.size = int(length)
			}
			state.Pop(1)
		}
		if offset+f.size > len(data) {
			state.ArgError(2, "data string too short")
		}
		switch f.option {
		case 'x':
		case 'c':
			state.Push(in.sliceString(state, data, offset, offset+f.size))
		case 's':
			if f.size = 1 + strings.IndexByte(data[offset:], 0); f.size == 0 {
				state.RaiseError("unfinished string in data")
			}
			state.Push(in.sliceString(state, data, offset, offset+f.size-1))
		default:
			state.Push(f.decodeNumber(data[offset:]))
		}
	}
	state.Push(lua.LNumber(offset + 1))
	return state.GetTop() - argumentCount
}

func (in *interpreter) measureStruct(state *lua.LState) int {
	size := 0
	for f := in.openStructFormat(state); f.readField(); size += f.countPadding(size) + f.size {
		if f.option == 's' {
			state.ArgError(1, "option 's' has no fixed size")
		} else if f.option == 'c' && f.size == 0 {
			state.ArgError(1, "option 'c0' has no fixed size")
		}
	}
	return returnValues(state, lua.LNumber(size))
}
