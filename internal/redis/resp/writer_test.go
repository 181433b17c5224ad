package resp

import (
	"io"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeEveryType(w *Writer) {
	w.WriteArrayHeader(10)
	w.WriteOK()
	w.WriteError("ERR a\r\nb")
	w.WriteInt(-120)
	w.WriteBulkInt(42)
	w.WriteNull()
	w.WriteNullArray()
	w.WriteVerbatim("hi")
	w.WriteMapHeader(1)
	w.WriteDouble(1.5)
	w.WriteBool(true)
	w.WriteSetHeader(0)
	w.WritePushHeader(0)
}

func TestWriterEncodesBothProtocols(t *testing.T) {
	const common = "*10\r\n+OK\r\n-ERR a  b\r\n:-120\r\n$2\r\n42\r\n"
	for protocol, expected := range map[int]string{
		Protocol2: common + "$-1\r\n*-1\r\n$2\r\nhi\r\n*2\r\n$3\r\n1.5\r\n:1\r\n*0\r\n*0\r\n",
		Protocol3: common + "_\r\n_\r\n=6\r\ntxt:hi\r\n%1\r\n,1.5\r\n#t\r\n~0\r\n>0\r\n",
	} {
		writer := Writer{Protocol: protocol}
		writeEveryType(&writer)
		require.Equal(t, expected, string(writer.Bytes()))
	}
}

func TestAppendFloatMatchesValkey(t *testing.T) {
	for value, expected := range map[float64]string{
		0: "0", 3: "3", -2.5: "-2.5", 0.1: "0.1", 1e15: "1000000000000000", 1e19: "1e+19", 1.5e300: "1.5e+300",
		1e-6: "0.000001", 1e-7: "1e-7", 0.00012345: "1.2345e-4", 0.0012345: "0.0012345", 1.0 / 3: "0.3333333333333333",
		math.Inf(1): "inf", math.Inf(-1): "-inf",
	} {
		require.Equal(t, expected, string(AppendFloat(nil, value)))
	}
}

type repeatingStream struct {
	piece          string
	remainingCount int
	closeCount     int
}

func (s *repeatingStream) WriteNext(w *Writer) bool {
	w.WriteRaw([]byte(s.piece))
	s.remainingCount--
	return s.remainingCount == 0
}

func (s *repeatingStream) Close() { s.closeCount++ }

func TestMoveFromKeepsStreamsInPosition(t *testing.T) {
	var source, target Writer
	skipped, moved := &repeatingStream{piece: "x", remainingCount: 2}, &repeatingStream{piece: "y", remainingCount: 3}
	source.WriteInt(1)
	source.WriteStream(skipped)
	from := source.GetMark()
	source.WriteInt(2)
	source.WriteStream(moved)
	source.WriteInt(3)

	target.WriteOK()
	target.MoveFrom(&source, from, source.GetMark())
	source.Reset()
	require.Equal(t, "+OK\r\n:2\r\nyyy:3\r\n", string(target.Bytes()))
	require.Equal(t, []int{1, 1}, []int{skipped.closeCount, moved.closeCount})
}

func TestDrainBoundsPiecesAndClosesStreamsOnError(t *testing.T) {
	var writer Writer
	first := &repeatingStream{piece: strings.Repeat("x", 1024), remainingCount: 1000}
	second := &repeatingStream{piece: "y", remainingCount: 1}
	writer.WriteStream(first)
	writer.WriteStream(second)
	err := writer.Drain(func(piece []byte) error {
		require.Len(t, piece, streamPieceBytes)
		return io.ErrClosedPipe
	})
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.Equal(t, 1000-streamPieceBytes/1024, first.remainingCount)
	require.Equal(t, []int{1, 1}, []int{first.closeCount, second.closeCount})
}
