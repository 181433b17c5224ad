package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const (
	maxCaptureCount = 32
	maxPatternDepth = 1000
	noMatch         = -1
	// classBytesPerStep bytes of a set or a back reference take as long as one instruction.
	classBytesPerStep = 16

	// Values of capture.end for captures without text.
	openCapture     = -1
	positionCapture = -2
)

type capture struct{ start, end int }

// matcher implements Lua 5.1 patterns by backtracking. Unlike gopher-lua's, it
// counts its steps, so the time limit ends an exponential match.
type matcher struct {
	in            *interpreter
	state         *lua.LState
	text, pattern string
	captures      []capture
}

// search returns the first match that starts at or after offset.
func (m *matcher) search(offset int, isAnchored bool) (start, end int) {
	for start = offset; start <= len(m.text); start++ {
		if end = m.matchAt(start); end != noMatch {
			return start, end
		}
		if isAnchored {
			break
		}
	}
	return noMatch, noMatch
}

// matchAt returns the end of the match that starts at offset, or noMatch.
func (m *matcher) matchAt(offset int) int {
	m.captures = m.captures[:0]
	return m.matchRest(offset, m.pattern, 0)
}

func (m *matcher) matchRest(offset int, pattern string, depth int) int {
	if depth > maxPatternDepth {
		m.state.RaiseError("pattern too complex")
	}
	for m.in.countStep(m.state); pattern != "" && offset != noMatch; m.in.countStep(m.state) {
		switch {
		case strings.HasPrefix(pattern, "()"):
			return m.matchWithCapture(offset, positionCapture, pattern[2:], depth+1)
		case pattern[0] == '(':
			return m.matchWithCapture(offset, openCapture, pattern[1:], depth+1)
		case pattern[0] == ')':
			return m.matchAfterCapture(offset, pattern[1:], depth+1)
		case pattern == "$":
			if offset != len(m.text) {
				return noMatch
			}
			return offset
		case strings.HasPrefix(pattern, "%b"):
			offset, pattern = m.matchBalanced(offset, pattern[2:])
		case strings.HasPrefix(pattern, "%f"):
			offset, pattern = m.matchFrontier(offset, pattern[2:])
		case len(pattern) > 1 && pattern[0] == '%' && isDigit(pattern[1]):
			offset, pattern = m.matchBackReference(offset, int(pattern[1])-'1'), pattern[2:]
		default:
			class, rest := m.splitClass(pattern)
			if rest != "" && strings.IndexByte("*+-?", rest[0]) >= 0 {
				return m.matchRepetition(offset, class, rest[0], rest[1:], depth+1)
			}
			if !m.matchesClassAt(offset, class) {
				return noMatch
			}
			offset, pattern = offset+1, rest
		}
	}
	return offset
}

func (m *matcher) matchRepetition(offset int, class string, quantifier byte, rest string, depth int) int {
	if quantifier == '-' {
		for ; ; offset++ {
			if end := m.matchRest(offset, rest, depth); end != noMatch || !m.matchesClassAt(offset, class) {
				return end
			}
		}
	}
	shortest, longest := offset, offset
	if quantifier == '+' {
		shortest++
	}
	for (quantifier != '?' || longest == offset) && m.matchesClassAt(longest, class) {
		m.in.countStep(m.state)
		longest++
	}
	for ; longest >= shortest; longest-- {
		if end := m.matchRest(longest, rest, depth); end != noMatch {
			return end
		}
	}
	return noMatch
}

func (m *matcher) matchWithCapture(offset, kind int, rest string, depth int) int {
	if len(m.captures) == maxCaptureCount {
		m.state.RaiseError("too many captures")
	}
	m.captures = append(m.captures, capture{start: offset, end: kind})
	end := m.matchRest(offset, rest, depth)
	if end == noMatch {
		m.captures = m.captures[:len(m.captures)-1]
	}
	return end
}

func (m *matcher) matchAfterCapture(offset int, rest string, depth int) int {
	index := len(m.captures) - 1
	for index >= 0 && m.captures[index].end != openCapture {
		index--
	}
	if index < 0 {
		m.state.RaiseError("invalid pattern capture")
	}
	m.captures[index].end = offset
	end := m.matchRest(offset, rest, depth)
	if end == noMatch {
		m.captures[index].end = openCapture
	}
	return end
}

func (m *matcher) matchBackReference(offset, index int) int {
	if index < 0 || index >= len(m.captures) || m.captures[index].end == openCapture {
		m.state.RaiseError("invalid capture index")
	}
	referenced := m.captures[index]
	m.in.addSteps(max(referenced.end-referenced.start, 0) / classBytesPerStep)
	if referenced.end == positionCapture || !strings.HasPrefix(m.text[offset:], m.text[referenced.start:referenced.end]) {
		return noMatch
	}
	return offset + referenced.end - referenced.start
}

func (m *matcher) matchBalanced(offset int, pattern string) (end int, rest string) {
	if len(pattern) < 2 {
		m.state.RaiseError("unbalanced pattern")
	}
	if offset == len(m.text) || m.text[offset] != pattern[0] {
		return noMatch, ""
	}
	for index, openCount := offset+1, 1; index < len(m.text); index++ {
		m.in.countStep(m.state)
		switch m.text[index] {
		case pattern[1]:
			if openCount--; openCount == 0 {
				return index + 1, pattern[2:]
			}
		case pattern[0]:
			openCount++
		}
	}
	return noMatch, ""
}

func (m *matcher) matchFrontier(offset int, pattern string) (end int, rest string) {
	if !strings.HasPrefix(pattern, "[") {
		m.state.RaiseError("missing '[' after '%s' in pattern", "%f")
	}
	class, rest := m.splitClass(pattern)
	var previous, current byte
	if offset > 0 {
		previous = m.text[offset-1]
	}
	if offset < len(m.text) {
		current = m.text[offset]
	}
	if matchesClass(previous, class) || !matchesClass(current, class) {
		return noMatch, ""
	}
	return offset, rest
}

// splitClass splits off the leading item of pattern that matches one byte.
func (m *matcher) splitClass(pattern string) (class, rest string) {
	length := 1
	switch pattern[0] {
	case '%':
		if length++; length > len(pattern) {
			m.state.RaiseError("malformed pattern (ends with '%s')", "%")
		}
	case '[':
		if strings.HasPrefix(pattern, "[^") {
			length++
		}
		// The first byte of a set may be ']'.
		for first := length; length < len(pattern) && (length == first || pattern[length] != ']'); length++ {
			if pattern[length] == '%' {
				length++
			}
		}
		if length++; length > len(pattern) {
			m.state.RaiseError("malformed pattern (missing ']')")
		}
	}
	m.in.addSteps(length / classBytesPerStep)
	return pattern[:length], pattern[length:]
}

func (m *matcher) matchesClassAt(offset int, class string) bool {
	m.in.addSteps(len(class) / classBytesPerStep)
	return offset < len(m.text) && matchesClass(m.text[offset], class)
}

func matchesClass(character byte, class string) bool {
	switch class[0] {
	case '.':
		return true
	case '%':
		return matchesEscape(character, class[1])
	case '[':
		set, isNegated := strings.CutPrefix(class[1:len(class)-1], "^")
		return matchesSet(character, set) != isNegated
	}
	return character == class[0]
}

func matchesSet(character byte, set string) bool {
	for isMatch := false; set != ""; {
		switch {
		case len(set) >= 2 && set[0] == '%':
			isMatch, set = matchesEscape(character, set[1]), set[2:]
		case len(set) >= 3 && set[1] == '-':
			isMatch, set = set[0] <= character && character <= set[2], set[3:]
		default:
			isMatch, set = character == set[0], set[1:]
		}
		if isMatch {
			return true
		}
	}
	return false
}

// matchesEscape evaluates "%" followed by escape, in the C locale.
func matchesEscape(character, escape byte) bool {
	lower := toLowerASCII(character)
	isLetter := 'a' <= lower && lower <= 'z'
	var isMember bool
	switch toLowerASCII(escape) {
	case 'a':
		isMember = isLetter
	case 'c':
		isMember = character < ' ' || character == 0x7f
	case 'd':
		isMember = isDigit(character)
	case 'l':
		isMember = isLetter && character == lower
	case 'p':
		isMember = ' ' < character && character < 0x7f && !isLetter && !isDigit(character)
	case 's':
		isMember = strings.IndexByte(whitespace, character) >= 0
	case 'u':
		isMember = character != lower
	case 'w':
		isMember = isLetter || isDigit(character)
	case 'x':
		isMember = isDigit(character) || ('a' <= lower && lower <= 'f')
	case 'z':
		isMember = character == 0
	default:
		return character == escape
	}
	return isMember == (escape == toLowerASCII(escape))
}

// getCapture returns capture index of the match [start, end), which is the whole
// match if the pattern has no captures.
func (m *matcher) getCapture(index, start, end int) lua.LValue {
	if index >= max(len(m.captures), 1) {
		m.state.RaiseError("invalid capture index")
	}
	if len(m.captures) > 0 {
		start, end = m.captures[index].start, m.captures[index].end
	}
	switch end {
	case openCapture:
		m.state.RaiseError("unfinished capture")
	case positionCapture:
		return lua.LNumber(start + 1)
	}
	return m.in.sliceString(m.state, m.text, start, end)
}

// pushCaptures pushes the captures, at least minCount, and returns their number.
func (m *matcher) pushCaptures(minCount, start, end int) int {
	count := max(len(m.captures), minCount)
	for index := range count {
		m.state.Push(m.getCapture(index, start, end))
	}
	return count
}
