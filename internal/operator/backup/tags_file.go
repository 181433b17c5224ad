package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"

	unicodeencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const maxTagsFileBytes = 64 << 20

// ParseTagsFile returns the distinct tags of a file that has one tag or key on each line, and the number of each one's first line.
// It ignores empty lines, the spaces around a line, and the byte order marks of concatenated files.
func ParseTagsFile(file io.Reader) (tagKeys [][]byte, lineNumbers []int, _ error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicodeencoding.BOMOverride(transform.Nop)), maxTagsFileBytes+1))
	if err != nil {
		return nil, nil, err
	} else if len(text) > maxTagsFileBytes {
		return nil, nil, fmt.Errorf("it has over %d MiB; split it, or restore whole slots", maxTagsFileBytes>>20)
	}
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	isListed, lineNumber := map[string]bool{}, 0
	for line := range bytes.Lines(text) {
		lineNumber++
		key := bytes.Trim(bytes.TrimLeft(line, "\uFEFF"), " \t\n")
		if tagListPattern.Match(key) {
			return nil, nil, fmt.Errorf("line %d, %.100q, has several hash tags, expected one", lineNumber, key)
		}
		if tag := string(slot.FindHashTag(key)); tag != "" && !isListed[tag] {
			isListed[tag], tagKeys, lineNumbers = true, append(tagKeys, key), append(lineNumbers, lineNumber)
		}
	}
	if len(tagKeys) == 0 {
		return nil, nil, errors.New("it has no hash tag")
	}
	return tagKeys, lineNumbers, nil
}

// findFormatArtifact describes what an editor or a spreadsheet may have added to tag, or returns "".
// Any bytes are a valid tag, so this matters only for a tag that has no keys anywhere.
func findFormatArtifact(tag []byte) string {
	if !utf8.Valid(tag) {
		return "bytes that are not UTF-8"
	} else if !norm.NFC.IsNormal(tag) {
		return "decomposed characters (not Unicode NFC)"
	}
	for _, character := range string(tag) {
		if !unicode.IsPrint(character) {
			return fmt.Sprintf("the unprintable character %U", character)
		} else if strings.ContainsRune(",;| ", character) {
			return fmt.Sprintf("the separator %q", character)
		} else if unicode.Is(unicode.Quotation_Mark, character) {
			return fmt.Sprintf("the quotation mark %q", character)
		}
	}
	return ""
}
