package script

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/slotkv/slotkv/internal/redis/script/libm"
)

// defineStringLibrary replaces gopher-lua's, which ignores the limits, treats
// strings as UTF-8 and formats by Go's rules.
func (in *interpreter) defineStringLibrary() library {
	return library{functions: map[string]lua.LGFunction{
		"byte":    getByteCodes,
		"char":    buildFromByteCodes,
		"find":    in.findPattern,
		"format":  in.formatString,
		"gfind":   in.iterateMatches,
		"gmatch":  in.iterateMatches,
		"gsub":    in.replaceMatches,
		"len":     func(state *lua.LState) int { return returnValues(state, lua.LNumber(len(checkString(state, 1)))) },
		"lower":   in.makeTransform(func(text []byte) { mapBytes(text, toLowerASCII) }),
		"match":   in.matchPattern,
		"rep":     in.repeatString,
		"reverse": in.makeTransform(slices.Reverse[[]byte]),
		"sub":     in.getSubstring,
		"upper":   in.makeTransform(func(text []byte) { mapBytes(text, toUpperASCII) }),
	}}
}

func toLowerASCII(character byte) byte {
	if 'A' <= character && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}

func toUpperASCII(character byte) byte {
	if 'a' <= character && character <= 'z' {
		return character - 'a' + 'A'
	}
	return character
}

func mapBytes(text []byte, convert func(byte) byte) {
	for index, character := range text {
		text[index] = convert(character)
	}
}

func (in *interpreter) makeTransform(transform func(text []byte)) lua.LGFunction {
	return func(state *lua.LState) int {
		text := checkString(state, 1)
		in.reserveBytes(state, len(text))
		result := []byte(text)
		transform(result)
		return returnValues(state, lua.LString(result))
	}
}

// resolveRange converts inclusive Lua positions to the offsets [start, end).
func resolveRange(first, last, length int) (start, end int) {
	if first < 0 {
		first += length + 1
	}
	if last < 0 {
		last += length + 1
	}
	start = min(max(first-1, 0), length)
	return start, max(min(last, length), start)
}

func (in *interpreter) getSubstring(state *lua.LState) int {
	text := checkString(state, 1)
	start, end := resolveRange(checkInteger(state, 2), checkOptionalInteger(state, 3, -1), len(text))
	return returnValues(state, in.sliceString(state, text, start, end))
}

func getByteCodes(state *lua.LState) int {
	text, first := checkString(state, 1), checkOptionalInteger(state, 2, 1)
	start, end := resolveRange(first, checkOptionalInteger(state, 3, first), len(text))
	for offset := start; offset < end; offset++ {
		state.Push(lua.LNumber(text[offset]))
	}
	return end - start
}

func buildFromByteCodes(state *lua.LState) int {
	text := make([]byte, state.GetTop())
	for index := range text {
		code := checkInteger(state, index+1)
		if code < 0 || code > math.MaxUint8 {
			state.ArgError(index+1, "invalid value")
		}
		text[index] = byte(code)
	}
	return returnValues(state, lua.LString(text))
}

func (in *interpreter) repeatString(state *lua.LState) int {
	text, count := checkString(state, 1), max(checkInteger(state, 2), 0)
	in.reserveBytes(state, len(text)*count)
	return returnValues(state, lua.LString(strings.Repeat(text, count)))
}

// newMatcher reads the text and pattern arguments, and strips the pattern's anchor.
func (in *interpreter) newMatcher(state *lua.LState) (m matcher, isAnchored bool) {
	m = matcher{in: in, state: state, text: checkString(state, 1)}
	m.pattern, isAnchored = strings.CutPrefix(checkString(state, 2), "^")
	return m, isAnchored
}

func checkSearchOffset(state *lua.LState, text string) int {
	offset, _ := resolveRange(checkOptionalInteger(state, 3, 1), -1, len(text))
	return offset
}

func (in *interpreter) findPattern(state *lua.LState) int {
	m, isAnchored := in.newMatcher(state)
	offset := checkSearchOffset(state, m.text)
	if pattern := checkString(state, 2); lua.LVAsBool(state.Get(4)) || !strings.ContainsAny(pattern, "^$*+?.([%-") {
		in.checkClock()
		if index := strings.Index(m.text[offset:], pattern); index >= 0 {
			return returnValues(state, lua.LNumber(offset+index+1), lua.LNumber(offset+index+len(pattern)))
		}
	} else if start, end := m.search(offset, isAnchored); start != noMatch {
		return returnValues(state, lua.LNumber(start+1), lua.LNumber(end)) + m.pushCaptures(0, start, end)
	}
	return returnValues(state, lua.LNil)
}

func (in *interpreter) matchPattern(state *lua.LState) int {
	m, isAnchored := in.newMatcher(state)
	if start, end := m.search(checkSearchOffset(state, m.text), isAnchored); start != noMatch {
		return m.pushCaptures(1, start, end)
	}
	return returnValues(state, lua.LNil)
}

func (in *interpreter) iterateMatches(state *lua.LState) int {
	m, offset := matcher{in: in, text: checkString(state, 1), pattern: checkString(state, 2)}, 0
	matchNext := func(state *lua.LState) int {
		m.state = state
		start, end := m.search(offset, false)
		if start == noMatch {
			return 0
		}
		offset = max(end, start+1)
		return m.pushCaptures(1, start, end)
	}
	// The upvalues make the strings visible to the memory limit.
	return returnValues(state, state.NewClosure(matchNext, state.Get(1), state.Get(2)))
}

func (in *interpreter) replaceMatches(state *lua.LState) int {
	m, isAnchored := in.newMatcher(state)
	state.CheckTypes(3, lua.LTString, lua.LTNumber, lua.LTTable, lua.LTFunction)
	replacement, maxCount := state.Get(3), checkOptionalInteger(state, 4, len(m.text)+1)
	if isAnchored {
		maxCount = min(maxCount, 1)
	}
	var result []byte
	copiedEnd, count, outerBytes := 0, 0, in.outerPendingBytes
	defer func() { in.outerPendingBytes = outerBytes }()
	for offset := 0; count < maxCount; count++ {
		start, end := m.search(offset, isAnchored)
		if start == noMatch {
			break
		}
		result = append(result, m.text[copiedEnd:start]...)
		if !lua.LVCanConvToString(replacement) {
			// The replacement runs Lua code, which may call gsub again.
			in.checkPendingBytes(state, len(result))
			in.outerPendingBytes += len(result)
		}
		result = m.appendReplacement(result, replacement, start, end)
		in.outerPendingBytes = outerBytes
		in.checkPendingBytes(state, len(result))
		copiedEnd, offset = end, max(end, start+1)
	}
	in.reserveBytes(state, len(result)+len(m.text)-copiedEnd)
	return returnValues(state, lua.LString(append(result, m.text[copiedEnd:]...)), lua.LNumber(count))
}

func (m *matcher) appendReplacement(dst []byte, replacement lua.LValue, start, end int) []byte {
	if template, isText := convertToString(replacement); isText {
		return m.appendTemplate(dst, template, start, end)
	}
	var value lua.LValue
	if replacement.Type() == lua.LTTable {
		value = m.state.GetTable(replacement, m.getCapture(0, start, end))
	} else {
		m.state.Push(replacement)
		m.state.Call(m.pushCaptures(1, start, end), 1)
		value = m.state.Get(-1)
		m.state.Pop(1)
	}
	if lua.LVIsFalse(value) {
		return append(dst, m.text[start:end]...)
	}
	text, isText := convertToString(value)
	if !isText {
		m.state.RaiseError("invalid replacement value (a %s)", value.Type())
	}
	return append(dst, text...)
}

func (m *matcher) appendTemplate(dst []byte, template string, start, end int) []byte {
	for {
		literal, rest, hasEscape := strings.Cut(template, "%")
		dst = append(dst, literal...)
		switch {
		case !hasEscape || rest == "":
			return dst
		case rest[0] == '0':
			dst = append(dst, m.text[start:end]...)
		case isDigit(rest[0]):
			text, _ := convertToString(m.getCapture(int(rest[0]-'1'), start, end))
			dst = append(dst, text...)
		default:
			dst = append(dst, rest[0])
		}
		m.in.checkPendingBytes(m.state, len(dst))
		template = rest[1:]
	}
}

// formatDirective is one conversion of string.format. An absent precision is -1.
type formatDirective struct {
	flags            string
	width, precision int
	verb             byte
}

func (in *interpreter) formatString(state *lua.LState) int {
	var result []byte
	argumentCount := state.GetTop()
	for format, index := checkString(state, 1), 2; format != ""; {
		literal, rest, hasDirective := strings.Cut(format, "%")
		result = append(result, literal...)
		if !hasDirective {
			break
		}
		if after, isPercent := strings.CutPrefix(rest, "%"); isPercent {
			result, format = append(result, '%'), after
			continue
		}
		if index > argumentCount {
			state.ArgError(index, "no value")
		}
		var directive formatDirective
		directive, format = parseFormatDirective(state, rest)
		result = directive.appendArgument(result, state, index)
		in.checkPendingBytes(state, len(result))
		index++
	}
	in.reserveBytes(state, len(result))
	return returnValues(state, lua.LString(result))
}

func parseFormatDirective(state *lua.LState, format string) (directive formatDirective, rest string) {
	parseDigits := func() (number int) {
		digits := rest[:len(rest)-len(strings.TrimLeft(rest, "0123456789"))]
		if len(digits) > 2 {
			state.RaiseError("invalid format (width or precision too long)")
		}
		value, _ := parseShortDecimal(digits)
		rest = rest[len(digits):]
		return int(value)
	}
	rest = strings.TrimLeft(format, "-+ #0")
	directive = formatDirective{flags: format[:len(format)-len(rest)], precision: -1}
	directive.width = parseDigits()
	if strings.HasPrefix(rest, ".") {
		rest = rest[1:]
		directive.precision = parseDigits()
	}
	if rest == "" {
		state.RaiseError("invalid option '%s' to 'format'", "%")
	}
	directive.verb = rest[0]
	return directive, rest[1:]
}

var quoteReplacer = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", "\\\n", "\r", `\r`, "\x00", `\000`)

func (d formatDirective) appendArgument(dst []byte, state *lua.LState, index int) []byte {
	const defaultPrecision = 6
	switch d.verb {
	case 'c':
		return d.appendPadded(dst, string([]byte{byte(checkInteger(state, index))}))
	case 'd', 'i':
		return d.appendDecimal(dst, truncateToInteger(checkNumber(state, index)))
	case 'u':
		return d.appendNumeric(dst, 'd', libm.TruncateToUnsigned(checkNumber(state, index)))
	case 'o', 'x', 'X':
		return d.appendNumeric(dst, d.verb, libm.TruncateToUnsigned(checkNumber(state, index)))
	case 'e', 'E', 'f', 'g', 'G':
		number := checkNumber(state, index)
		if math.IsNaN(number) || math.IsInf(number, 0) {
			return d.appendPadded(dst, formatNonFinite(number))
		}
		if d.precision < 0 {
			d.precision = defaultPrecision
		}
		return d.appendNumeric(dst, d.verb, number)
	case 'q':
		return append(append(append(dst, '"'), quoteReplacer.Replace(checkString(state, index))...), '"')
	case 's':
		text := checkString(state, index)
		if d.precision >= 0 {
			text = text[:min(len(text), d.precision)]
		}
		return d.appendPadded(dst, text)
	}
	state.RaiseError("invalid option '%%%c' to 'format'", d.verb)
	return dst
}

func (d formatDirective) appendDecimal(dst []byte, value int64) []byte {
	if value < 0 || d.precision >= 0 || d.flags != "0" && (d.flags != "" || d.width > 0) {
		return d.appendNumeric(dst, 'd', value)
	}
	digits := strconv.AppendInt(make([]byte, 0, maxNumberLength), value, 10)
	for range d.width - len(digits) {
		dst = append(dst, '0')
	}
	return append(dst, digits...)
}

func (d formatDirective) appendNumeric(dst []byte, verb byte, value any) []byte {
	if d.precision < 0 {
		return fmt.Appendf(dst, "%"+d.flags+"*"+string(verb), d.width, value)
	}
	return fmt.Appendf(dst, "%"+d.flags+"*.*"+string(verb), d.width, d.precision, value)
}

// appendPadded counts bytes, where package fmt would count runes.
func (d formatDirective) appendPadded(dst []byte, text string) []byte {
	padding := strings.Repeat(" ", max(d.width-len(text), 0))
	if strings.Contains(d.flags, "-") {
		return append(append(dst, text...), padding...)
	}
	return append(append(dst, padding...), text...)
}
