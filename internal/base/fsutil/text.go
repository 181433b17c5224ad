package fsutil

import (
	"bytes"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadTextFile returns a file that an operator may have edited, as UTF-8 without byte order marks.
// A leading mark selects the encoding. Concatenating files leaves further marks at the start of lines.
func ReadTextFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return bytes.ReplaceAll(content, []byte("\n\uFEFF"), []byte("\n")), err
}
