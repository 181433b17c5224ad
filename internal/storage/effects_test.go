package storage

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestCoalescePreservesTheResult(t *testing.T) {
	for seed := range uint64(300) {
		g := newGenerator(seed)
		expected := newModel()
		expected.apply(g.pickEffects(100))
		actual := expected.clone()
		encodedEffects := g.pickEffects(g.IntN(300))
		coalesced := effects.Coalesce(nil, encodedEffects)
		require.NoError(t, coalesced.Validate())
		expected.apply(encodedEffects)
		actual.apply(coalesced)
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

func TestCoalesceDropsOverwrittenAndCoveredWrites(t *testing.T) {
	encodedEffects := effects.AppendPut(nil, 1, []byte("a"), []byte("old"))
	encodedEffects = effects.AppendPut(encodedEffects, 1, []byte("m"), []byte("covered"))
	encodedEffects = effects.AppendDeleteRange(encodedEffects, 1, []byte("m"), nil)
	encodedEffects = effects.AppendPut(encodedEffects, 1, []byte("a"), []byte("new"))
	require.Equal(t, []effects.Operation{
		{Slot: 1, Kind: effects.OperationDeleteRange, Key: []byte("m"), Value: []byte{}},
		{Slot: 1, Kind: effects.OperationPut, Key: []byte("a"), Value: []byte("new")},
	}, slices.Collect(effects.Coalesce(nil, encodedEffects).IterateOperations()))
}

func FuzzEffects(f *testing.F) {
	for seed := range uint64(8) {
		f.Add([]byte(newGenerator(seed).pickEffects(int(seed))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		encodedEffects := effects.Effects(data)
		if encodedEffects.Validate() != nil {
			return
		}
		var builder effects.Builder
		for operation := range encodedEffects.IterateOperations() {
			builder.Append(operation)
		}
		require.Equal(t, slices.Collect(encodedEffects.IterateOperations()), slices.Collect(builder.Effects.IterateOperations()))
		require.NoError(t, effects.Coalesce(nil, encodedEffects).Validate())
	})
}

func encodeStream(t testing.TB, chunks ...effects.Effects) []byte {
	var stream bytes.Buffer
	writer := effects.NewChunkWriter(&stream)
	for _, chunk := range chunks {
		require.NoError(t, writer.WriteChunk(chunk))
	}
	require.NoError(t, writer.Finish())
	return stream.Bytes()
}

func decodeStream(stream []byte) (chunks []effects.Effects, err error) {
	for reader := effects.NewChunkReader(bytes.NewReader(stream)); ; {
		chunk, err := reader.ReadChunk()
		if errors.Is(err, io.EOF) {
			return chunks, nil
		} else if err != nil {
			return nil, err
		}
		chunks = append(chunks, slices.Clone(chunk))
	}
}

func TestChunkReaderDetectsEveryFlippedBitAndTruncation(t *testing.T) {
	stream := encodeStream(t, effects.AppendPut(nil, 1, []byte("a"), []byte("b")), effects.AppendDelete(nil, 2, []byte("c")))
	for offset := range stream {
		_, err := decodeStream(stream[:offset])
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		for bit := range 8 {
			damaged := slices.Clone(stream)
			damaged[offset] ^= 1 << bit
			_, err := decodeStream(damaged)
			require.Error(t, err, "bit %d of byte %d", bit, offset)
		}
	}
}

func FuzzChunkReader(f *testing.F) {
	f.Add(encodeStream(f))
	f.Add(encodeStream(f, newGenerator(1).pickEffects(3), newGenerator(2).pickEffects(1)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		if chunks, err := decodeStream(stream); err == nil {
			require.True(t, bytes.HasPrefix(stream, encodeStream(t, chunks...)))
		}
	})
}
