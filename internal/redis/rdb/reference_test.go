package rdb

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/stream"
)

// readTexts returns the resolved strings of all elements of content, and the size of the largest unresolved one.
func readTexts(content []byte, usesReferences bool) (_ []byte, maxHeldBytes int, err error) {
	var texts bytes.Buffer
	file := io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
	err = ReadFile(OpenSection(file, 0, file.Size()), FileVisitor{
		UsesReferences:   usesReferences,
		VisitScript:      func([]byte) error { return nil },
		VisitUnsupported: func([]byte, string) error { return nil },
		VisitKey: func(_ Entry, value *Decoder) error {
			return value.VisitElements(func(element Element) error {
				text := append(bytes.Clone(element.Member), element.Value...)
				if element.Item != nil {
					text = element.Item.AppendMeasured(nil, MeasureResolved)
				}
				maxHeldBytes = max(maxHeldBytes, len(text))
				return WriteResolved(&texts, text, file)
			})
		},
	})
	return texts.Bytes(), maxHeldBytes, err
}

func TestReferencesResolveToTheStringsOfIntactAndDamagedFiles(t *testing.T) {
	large := make([]byte, minReferencedBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	id := stream.ID{Millis: 1}
	for kind, elements := range map[Kind][]Element{
		Hash: {{Member: []byte("field"), Value: large}},
		Stream: {
			{Item: &stream.Item{Kind: stream.ItemEntry, ID: id, Fields: stream.AppendFields(nil, [][]byte{[]byte("field"), large})}},
			{Item: &stream.Item{Kind: stream.ItemSummary, ID: id, Count: 1}},
			{Item: &stream.Item{Kind: stream.ItemLength}},
		},
	} {
		var content bytes.Buffer
		writer := NewFileWriter(&content, Valkey9)
		writer.StartKey(Entry{Key: []byte("key")}, kind, 1)
		for _, element := range elements {
			writer.AddElement(element)
		}
		require.NoError(t, writer.Finish())
		texts, maxHeldBytes, err := readTexts(content.Bytes(), true)
		require.NoError(t, err)
		require.True(t, bytes.Contains(texts, large))
		require.Less(t, maxHeldBytes, 200)

		start := bytes.Index(content.Bytes(), large)
		for index := range content.Len() {
			if index > start && index < start+len(large) {
				continue
			}
			damaged := bytes.Clone(content.Bytes())
			damaged[index] ^= 1
			expected, _, expectedErr := readTexts(damaged, false)
			actual, _, err := readTexts(damaged, true)
			require.Equal(t, expectedErr == nil, err == nil, "byte %d: %v, expected %v", index, err, expectedErr)
			require.True(t, err != nil || bytes.Equal(expected, actual), "byte %d", index)
		}
	}
}

func TestLargeStreamEntryOfSmallFieldsStaysInTheFile(t *testing.T) {
	var texts [][]byte
	for index := range 200_000 {
		texts = append(texts, fmt.Append(nil, index), fmt.Append(nil, "value", index))
	}
	texts[3] = bytes.Repeat([]byte("v"), minReferencedBytes)
	large, small := stream.AppendFields(nil, texts), stream.AppendFields(nil, texts[:2])
	// The first entry of a node shares its names.
	for _, entries := range [][]stream.Fields{{large, small}, {small, large}} {
		var content bytes.Buffer
		writer := NewFileWriter(&content, Valkey9)
		writer.StartKey(Entry{Key: []byte("key")}, Stream, 2)
		for index, fields := range entries {
			writer.AddElement(Element{Item: &stream.Item{Kind: stream.ItemEntry, ID: stream.ID{Millis: uint64(index + 1)}, Fields: fields}})
		}
		writer.AddElement(Element{Item: &stream.Item{Kind: stream.ItemSummary, ID: stream.ID{Millis: 2}, Count: 2}})
		writer.AddElement(Element{Item: &stream.Item{Kind: stream.ItemLength}})
		require.NoError(t, writer.Finish())
		expected, _, err := readTexts(content.Bytes(), false)
		require.NoError(t, err)
		actual, maxHeldBytes, err := readTexts(content.Bytes(), true)
		require.NoError(t, err)
		require.True(t, bytes.Contains(actual, large) && bytes.Equal(expected, actual))
		require.Less(t, maxHeldBytes, 200)
	}
}
