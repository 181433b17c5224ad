package resp

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestReplyReaderReadsFragmentedReplies(t *testing.T) {
	writer := Writer{Protocol: Protocol3}
	writeEveryType(&writer)
	largeValue := strings.Repeat("v", 10000)
	writer.WriteBulkString(largeValue)
	reader := NewReplyReader(iotest.OneByteReader(bytes.NewReader(writer.Bytes())))

	first, err := reader.ReadValue()
	require.NoError(t, err)
	second, err := reader.ReadValue()
	require.NoError(t, err)
	_, err = reader.ReadValue()
	require.ErrorIs(t, err, io.EOF)

	var kinds string
	for _, element := range first.Elements {
		kinds += string(element.Kind)
	}
	require.Equal(t, "+-:$__=%~>", kinds)
	require.EqualValues(t, -120, first.Elements[2].Integer)
	require.Equal(t, "1.5", string(first.Elements[7].Elements[0].Bytes))
	require.EqualValues(t, 1, first.Elements[7].Elements[1].Integer)
	require.Equal(t, largeValue, string(second.Bytes))
}

func TestParseValueRejectsMalformedReplies(t *testing.T) {
	for _, input := range []string{"?\r\n", ":x\r\n", "+a\n", "$1\r\nabc", strings.Repeat("*1\r\n", maxReplyDepth+2)} {
		_, _, err := ParseValue([]byte(input))
		var protocolError *ProtocolError
		require.ErrorAs(t, err, &protocolError, "input %.20q", input)
	}
}

func FuzzParseValue(f *testing.F) {
	for _, protocol := range []int{Protocol2, Protocol3} {
		writer := Writer{Protocol: protocol}
		writeEveryType(&writer)
		f.Add(writer.Bytes())
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		_, consumed, err := ParseValue(input)
		if err != nil {
			return
		}
		encoded, err := NewReplyReader(bytes.NewReader(input)).ReadRaw()
		require.NoError(t, err)
		require.Equal(t, input[:consumed], encoded)
		_, _, err = ParseValue(input[:consumed-1])
		require.ErrorIs(t, err, ErrIncomplete)
	})
}
