package script

import (
	"bytes"
	"regexp"
)

// lexemePattern matches the opening of a long string or comment, a line comment, or a quoted string.
var lexemePattern = regexp.MustCompile(`(?s)(?:--)?\[(=*)\[|--[^\r\n]*|"(?:\\.|[^"\\])*"?|'(?:\\.|[^'\\])*'?`)

// disambiguateComments replaces the bracket of each line comment that starts with "--[=", which
// gopher-lua's lexer rejects as a malformed long comment.
func disambiguateComments(source []byte) []byte {
	prefix := []byte("--[=")
	if !bytes.Contains(source, prefix) {
		return source
	}
	source = bytes.Clone(source)
	for rest := source; ; {
		match := lexemePattern.FindSubmatchIndex(rest)
		if match == nil {
			return source
		}
		if isLong := match[2] >= 0; isLong {
			_, rest, _ = bytes.Cut(rest[match[1]:], []byte("]"+string(rest[match[2]:match[3]])+"]"))
			continue
		}
		if lexeme := rest[match[0]:]; bytes.HasPrefix(lexeme, prefix) {
			lexeme[len("--")] = ' '
		}
		rest = rest[match[1]:]
	}
}
