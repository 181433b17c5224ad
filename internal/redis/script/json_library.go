package script

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	lua "github.com/yuin/gopher-lua"
)

// Package encoding/json cannot serve here: it replaces bytes that are not UTF-8,
// which cjson preserves.

func (in *interpreter) defineJSONLibrary(settings *jsonSettings) library {
	functions := settings.defineFunctions()
	functions["encode"] = func(state *lua.LState) int {
		encoder := jsonEncoder{in: in, state: state, jsonSettings: settings}
		encoder.appendValue(state.CheckAny(1), 1)
		in.reserveBytes(state, len(encoder.output))
		return returnValues(state, lua.LString(encoder.output))
	}
	functions["decode"] = func(state *lua.LState) int {
		decoder := jsonDecoder{in: in, state: state, jsonSettings: settings, text: checkString(state, 1)}
		return returnValues(state, decoder.readDocument())
	}
	functions["new"] = func(state *lua.LState) int {
		in.reserveBytes(state, hashPartBytes+len(functions)*(hashEntryBytes+functionBytes))
		return returnValues(state, in.buildTable(in.defineJSONLibrary(new(defaultJSONSettings))))
	}
	return library{functions, map[string]lua.LValue{"null": in.jsonNull, "_NAME": lua.LString("cjson"), "_VERSION": lua.LString("2.1.0")}}
}

// The bytes that have a two-character escape, and the second characters.
const (
	jsonEscapedBytes     = "\"\\/\b\f\n\r\t"
	jsonEscapeCharacters = "\"\\/bfnrt"
)

type jsonEncoder struct {
	*jsonSettings
	in     *interpreter
	state  *lua.LState
	output []byte
}

func (e *jsonEncoder) appendValue(value lua.LValue, depth int) {
	// A script can raise the limit of depth, so the Go stack counts too.
	e.in.checkPendingBytes(e.state, len(e.output)+depth*frameBytes)
	switch typed := value.(type) {
	case lua.LString:
		e.appendString(string(typed))
	case lua.LNumber:
		e.appendNumber(float64(typed))
	case lua.LBool:
		e.output = strconv.AppendBool(e.output, bool(typed))
	case *lua.LTable:
		e.appendTable(typed, depth)
	default:
		if value != lua.LNil && value != e.in.jsonNull {
			e.state.RaiseError("Cannot serialise %s: type not supported", value.Type())
		}
		e.output = append(e.output, "null"...)
	}
}

func (e *jsonEncoder) appendNumber(number float64) {
	switch {
	case !math.IsNaN(number) && !math.IsInf(number, 0):
		e.output = strconv.AppendFloat(e.output, number, 'g', e.numberPrecision, 64)
	case e.encodesInvalidNumbers == jsonOff:
		e.state.RaiseError("Cannot serialise number: must not be NaN or Inf")
	case e.encodesInvalidNumbers == jsonAsNull:
		e.output = append(e.output, "null"...)
	case math.IsNaN(number):
		e.output = append(e.output, "nan"...)
	default:
		e.output = append(e.output, formatNonFinite(number)...)
	}
}

func (e *jsonEncoder) appendString(text string) {
	e.output = append(e.output, '"')
	for _, character := range []byte(text) {
		if character >= ' ' && character != 0x7f && character != '"' && character != '\\' && character != '/' {
			e.output = append(e.output, character)
			continue
		}
		if index := strings.IndexByte(jsonEscapedBytes, character); index >= 0 {
			e.output = append(e.output, '\\', jsonEscapeCharacters[index])
		} else {
			e.output = fmt.Appendf(e.output, `\u%04x`, character)
		}
		e.in.checkPendingBytes(e.state, len(e.output))
	}
	e.output = append(e.output, '"')
}

func (e *jsonEncoder) appendTable(table *lua.LTable, depth int) {
	if depth > e.maxEncodeDepth {
		e.state.RaiseError("Cannot serialise, excessive nesting (%d)", depth)
	}
	pairCount, length := measureTable(table)
	if e.sparseRatio > 0 && length > e.sparseLength && length > e.sparseRatio*pairCount {
		if e.convertsSparseArrays == jsonOff {
			e.state.RaiseError("Cannot serialise table: excessively sparse array")
		}
		length = 0
	}
	if length <= 0 {
		e.appendObject(table, depth)
		return
	}
	separator := byte('[')
	for index := range length {
		e.output, separator = append(e.output, separator), ','
		e.appendValue(table.RawGetInt(index+1), depth+1)
	}
	e.output = append(e.output, ']')
}

func (e *jsonEncoder) appendObject(table *lua.LTable, depth int) {
	e.output = append(e.output, '{')
	start := len(e.output)
	forEachPair(table, func(key, value lua.LValue) {
		name, isText := convertToString(key)
		if !isText {
			e.state.RaiseError("Cannot serialise %s: table key must be a number or string", key.Type())
		}
		if len(e.output) > start {
			e.output = append(e.output, ',')
		}
		e.appendString(name)
		e.output = append(e.output, ':')
		e.appendValue(value, depth+1)
	})
	e.output = append(e.output, '}')
}

type jsonDecoder struct {
	*jsonSettings
	in           *interpreter
	state        *lua.LState
	text         string
	offset       int
	decodedBytes int
}

// invalidNumberPrefix starts the hexadecimal, zero-padded and non-finite numbers, which JSON lacks.
var invalidNumberPrefix = regexp.MustCompile(`^-?(0[0-9xX]|[iInN])`)

var jsonTokenNames = map[byte]string{
	'{': "T_OBJ_BEGIN", '}': "T_OBJ_END", '[': "T_ARR_BEGIN", ']': "T_ARR_END", ',': "T_COMMA", ':': "T_COLON", '"': "T_STRING", 0: "T_END",
}

func (d *jsonDecoder) readDocument() lua.LValue {
	value := d.readValue(1)
	if d.peekByte(); d.offset < len(d.text) {
		d.raiseUnexpected("the end")
	}
	d.in.reserveBytes(d.state, d.decodedBytes)
	return value
}

// peekByte skips whitespace and returns the next byte, or 0 at the end.
func (d *jsonDecoder) peekByte() byte {
	for ; d.offset < len(d.text); d.offset++ {
		if character := d.text[d.offset]; character != ' ' && character != '\t' && character != '\n' && character != '\r' {
			return character
		}
	}
	return 0
}

func (d *jsonDecoder) skipByte(expected byte) (isSkipped bool) {
	if isSkipped = d.peekByte() == expected; isSkipped {
		d.offset++
	}
	return isSkipped
}

func (d *jsonDecoder) raiseUnexpected(expected string) {
	found, isKnown := jsonTokenNames[d.peekByte()]
	if !isKnown {
		found = "invalid token"
	}
	d.state.RaiseError("Expected %s but found %s at character %d", expected, found, d.offset+1)
}

func (d *jsonDecoder) readValue(depth int) lua.LValue {
	d.decodedBytes += 2 * valueBytes
	d.in.checkPendingBytes(d.state, d.decodedBytes+depth*frameBytes)
	switch first := d.peekByte(); {
	case first == '"':
		return d.readString()
	case (first == '[' || first == '{') && depth > d.maxDecodeDepth:
		d.state.RaiseError("Found too many nested data structures (%d) at character %d", depth, d.offset+1)
	case first == '[':
		return d.readArray(depth)
	case first == '{':
		return d.readObject(depth)
	}
	rest := d.text[d.offset:]
	length := strings.IndexAny(rest, ",:[]{}\" \t\r\n")
	if length < 0 {
		length = len(rest)
	}
	var value lua.LValue
	switch word := rest[:length]; word {
	case "true", "false":
		value = lua.LBool(word == "true")
	case "null":
		value = d.in.jsonNull
	default:
		number, ok := parseNumber(word)
		if !ok || d.decodesInvalidNumbers == jsonOff && word[0] != '-' && !isDigit(word[0]) {
			d.raiseUnexpected("value")
		} else if d.decodesInvalidNumbers == jsonOff && invalidNumberPrefix.MatchString(word) {
			d.state.RaiseError("Expected value but found invalid number at character %d", d.offset+1)
		}
		value = lua.LNumber(number)
	}
	d.offset += length
	return value
}

func (d *jsonDecoder) readArray(depth int) lua.LValue {
	const initialCapacity = 4
	d.offset++
	d.decodedBytes += tableBytes + initialCapacity*valueBytes
	table := d.state.CreateTable(0, 0)
	for length := 1; length > 1 || !d.skipByte(']'); length++ {
		checkSequenceLength(d.state, length)
		recordStore(d.state, table, lua.LNumber(length), false)
		table.RawSetInt(length, d.readValue(depth+1))
		if d.skipByte(']') {
			break
		} else if !d.skipByte(',') {
			d.raiseUnexpected("comma or array end")
		}
	}
	return table
}

func (d *jsonDecoder) readObject(depth int) lua.LValue {
	d.offset++
	d.decodedBytes += tableBytes + hashPartBytes
	table := d.state.CreateTable(0, 1)
	for isFirst := true; !isFirst || !d.skipByte('}'); isFirst = false {
		if d.peekByte() != '"' {
			d.raiseUnexpected("object key string")
		}
		key := d.readString()
		if !d.skipByte(':') {
			d.raiseUnexpected("colon")
		}
		d.decodedBytes += hashEntryBytes
		table.RawSetString(string(key), d.readValue(depth+1))
		if d.skipByte('}') {
			break
		} else if !d.skipByte(',') {
			d.raiseUnexpected("comma or object end")
		}
	}
	return table
}

func (d *jsonDecoder) readString() lua.LString {
	var decoded strings.Builder
	for d.offset++; ; d.readEscape(&decoded) {
		length := strings.IndexAny(d.text[d.offset:], `"\`)
		if length < 0 {
			d.state.RaiseError("Expected value but found unexpected end of string at character %d", len(d.text)+1)
		}
		decoded.WriteString(d.text[d.offset : d.offset+length])
		if d.offset += length; d.text[d.offset] == '"' {
			d.offset++
			d.decodedBytes += decoded.Len()
			return lua.LString(decoded.String())
		}
	}
}

func (d *jsonDecoder) readEscape(decoded *strings.Builder) {
	if d.offset+1 < len(d.text) {
		if index := strings.IndexByte(jsonEscapeCharacters, d.text[d.offset+1]); index >= 0 {
			decoded.WriteByte(jsonEscapedBytes[index])
			d.offset += 2
			return
		}
	}
	character := d.readCodeUnit()
	if utf16.IsSurrogate(character) {
		if character = utf16.DecodeRune(character, d.readCodeUnit()); character == utf8.RuneError {
			d.raiseInvalidEscape()
		}
	}
	decoded.WriteRune(character)
}

func (d *jsonDecoder) readCodeUnit() rune {
	const digitCount = 4
	digits, isUnicode := strings.CutPrefix(d.text[d.offset:], `\u`)
	unit, err := strconv.ParseUint(digits[:min(len(digits), digitCount)], 16, 16)
	if !isUnicode || len(digits) < digitCount || err != nil {
		d.raiseInvalidEscape()
	}
	d.offset += len(`\u`) + digitCount
	return rune(unit)
}

func (d *jsonDecoder) raiseInvalidEscape() {
	d.state.RaiseError("Expected value but found invalid escape code at character %d", d.offset+1)
}
