package resp

import (
	"encoding/hex"
	"strings"
)

// splitInline appends the words of line to args. It unquotes in place, which is
// safe because a word is never longer than its quoted form.
func splitInline(args [][]byte, line []byte) ([][]byte, error) {
	for {
		for len(line) > 0 && isSpace(line[0]) {
			line = line[1:]
		}
		if len(line) == 0 {
			return args, nil
		}
		word, consumed, ok := unquoteWord(line)
		if !ok {
			return nil, &ProtocolError{"unbalanced quotes in request"}
		}
		args, line = append(args, word[:len(word):len(word)]), line[consumed:]
	}
}

func unquoteWord(line []byte) (word []byte, consumed int, ok bool) {
	word = line[:0]
	var quote byte
	for consumed < len(line) {
		character, size := line[consumed], 1
		switch {
		case quote == 0 && isSpace(character):
			return word, consumed, true
		case quote == 0 && (character == '"' || character == '\''):
			quote = character
			consumed++
			continue
		case quote != 0 && character == quote:
			consumed++
			return word, consumed, consumed == len(line) || isSpace(line[consumed])
		case quote != 0 && character == '\\' && consumed+1 < len(line):
			character, size = decodeEscape(line[consumed:], quote)
		}
		word = append(word, character)
		consumed += size
	}
	return word, consumed, quote == 0
}

// decodeEscape decodes the backslash sequence at the start of text.
func decodeEscape(text []byte, quote byte) (character byte, size int) {
	if quote == '\'' {
		if text[1] == quote {
			return quote, 2
		}
		return '\\', 1
	}
	if index := strings.IndexByte("nrtba", text[1]); index >= 0 {
		return "\n\r\t\b\a"[index], 2
	}
	if text[1] == 'x' && len(text) >= 4 {
		if decoded, err := hex.DecodeString(string(text[2:4])); err == nil {
			return decoded[0], 4
		}
	}
	return text[1], 2
}

func isSpace(character byte) bool {
	return character == ' ' || (character >= '\t' && character <= '\r')
}
