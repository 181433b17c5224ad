package rdb

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPortableFileHidesShebangScriptsFromRedis6(t *testing.T) {
	var file bytes.Buffer
	writer, expected := NewFileWriter(&file, Portable), []string{"local name = ...", "#!lua flags=no-writes\nreturn 1"}
	for _, body := range expected {
		writer.AddScript([]byte(body))
	}
	require.NoError(t, writer.Finish())
	require.NotContains(t, file.String(), "\xfa\x03lua")
	var bodies []string
	require.NoError(t, ReadFile(&file, FileVisitor{VisitScript: func(body []byte) error {
		bodies = append(bodies, string(body))
		return nil
	}}))
	require.Equal(t, expected, bodies)
}

func TestNegativeFieldExpiryInAListpackIsMalformed(t *testing.T) {
	for encodedExpiry, expected := range map[string]error{"\xc0\x05": nil, "\xdf\xfb": ErrMalformed} {
		const header = "\x19\x00\x00\x00\x00\x00\x00\x00\x00\x10\x10\x00\x00\x00\x03\x00"
		_, _, err := decodeAll(addVersionedFooter([]byte(header+"\x81a\x02\x81b\x02"+encodedExpiry+"\x02\xff"), redis74Version))
		require.Equal(t, expected, err)
	}
}
