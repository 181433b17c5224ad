package rdb

import (
	"bytes"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

type fileValue struct {
	Entry
	kind     Kind
	elements []Element
}

var sampleValues = []fileValue{
	{Entry{Key: []byte("string"), ExpireAtMillis: 1 << 41}, String, []Element{{Member: []byte(tokenPrefix + "text")}}},
	{Entry{Key: []byte("token")}, OnceToken, []Element{{Member: []byte("reply")}}},
	{Entry{Key: []byte("zset")}, SortedSet, []Element{{Member: []byte("a"), Score: 1.5}, {Member: []byte("b"), Score: -2}}},
	{Entry{Key: []byte("hash")}, ExpiringHash, []Element{{Member: []byte("a"), Value: []byte("1"), ExpireAtMillis: 1 << 41}, {Member: []byte("b"), Value: []byte("2")}}},
}

func writeSampleFile(t testing.TB, format Format) []byte {
	var file bytes.Buffer
	writer := NewFileWriter(&file, format)
	for _, value := range sampleValues {
		writer.StartKey(value.Entry, value.kind, CountElements(value.kind, value.elements))
		for _, element := range value.elements {
			writer.AddElement(element)
		}
	}
	require.NoError(t, writer.Finish())
	return file.Bytes()
}

func readFileValues(file []byte) (values []fileValue, err error) {
	err = ReadFile(iotest.HalfReader(bytes.NewReader(file)), FileVisitor{
		VisitKey: func(entry Entry, decoder *Decoder) error {
			value := fileValue{Entry: entry, kind: decoder.Kind}
			defer func() { values = append(values, value) }()
			return decoder.VisitElements(func(element Element) error {
				value.elements = append(value.elements, element)
				return nil
			})
		},
		VisitScript:      func([]byte) error { return nil },
		VisitUnsupported: func([]byte, string) error { return nil },
	})
	return values, err
}

func TestEveryTruncationAndBitFlipOfAFileIsDetected(t *testing.T) {
	for _, format := range []Format{Valkey9, Redis74} {
		file := writeSampleFile(t, format)
		values, err := readFileValues(file)
		require.NoError(t, err)
		require.Equal(t, sampleValues, values)
		for index := range file {
			_, err := readFileValues(file[:index])
			require.ErrorIs(t, err, ErrTruncated, index)
			for bit := range 8 {
				damaged := bytes.Clone(file)
				damaged[index] ^= 1 << bit
				_, err := readFileValues(damaged)
				require.Error(t, err, "byte %d, bit %d", index, bit)
			}
		}
	}
}

func TestLongCompressedStringIsReadInPieces(t *testing.T) {
	const matchCount, matchLength = 5000, 264
	compressed := append([]byte("\x02abc"), bytes.Repeat([]byte("\xe0\xff\x02"), matchCount)...)
	encoder := Encoder{payload: []byte("REDIS0009\x00\x01k\xc3")}
	encoder.appendLength(uint64(len(compressed)))
	encoder.appendLength(3 + matchCount*matchLength)
	values, err := readFileValues(append(append(encoder.payload, compressed...), "\xff\x00\x00\x00\x00\x00\x00\x00\x00"...))
	require.NoError(t, err)
	var text []byte
	for _, piece := range values[0].elements {
		require.LessOrEqual(t, len(piece.Member), pieceBytes)
		text = append(text, piece.Member...)
	}
	require.True(t, bytes.Equal(bytes.Repeat([]byte("abc"), 1+matchCount*matchLength/3), text))
}

func FuzzReadFile(f *testing.F) {
	f.Add(writeSampleFile(f, Valkey9))
	f.Add(writeSampleFile(f, Redis74))
	f.Fuzz(func(t *testing.T, file []byte) {
		if _, err := readFileValues(file); err == nil {
			_, err = readFileValues(file[:len(file)-1])
			require.ErrorIs(t, err, ErrTruncated)
		}
	})
}

func TestOnlyTheEndMarkOfATransferIsExcludedFromAFile(t *testing.T) {
	file, mark := string(writeSampleFile(t, Valkey9)), "0123456789abcdef0123456789abcdef01234567"
	for content, excludedBytes := range map[string]int{file + mark: len(mark), file: 0, file + mark[1:]: 0, file + "*1\r\n$4\r\nPING\r\n": 0, mark[1:]: 0} {
		require.EqualValues(t, len(content)-excludedBytes, MeasureFile(bytes.NewReader([]byte(content)), int64(len(content))))
	}
}
