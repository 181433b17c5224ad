package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

type page struct {
	Name string
	Data []byte
}

func (p *page) GetAttachment() *[]byte { return &p.Data }

func TestAttachmentTravelsAsRawBytes(t *testing.T) {
	expected := page{Name: "two\nlines", Data: []byte("\n\x00raw\n")}
	sent := expected
	encoded, err := encodeResponse(&sent)
	require.NoError(t, err)
	require.True(t, bytes.HasSuffix(encoded, expected.Data))
	var received page
	require.NoError(t, decodeResponse(encoded, &received))
	require.Equal(t, expected, received)

	require.NoError(t, decodeResponse([]byte(`{"Data":"YQ=="}`), &received))
	require.Equal(t, "a", string(received.Data))
}
