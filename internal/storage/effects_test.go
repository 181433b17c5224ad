package storage

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCoalescePreservesTheResult(t *testing.T) {
	for seed := range uint64(300) {
		g := newGenerator(seed)
		expected := newModel()
		expected.apply(g.pickEffects(100))
		actual := expected.clone()
		effects := g.pickEffects(g.IntN(300))
		coalesced := Coalesce(nil, effects)
		require.NoError(t, coalesced.Validate())
		expected.apply(effects)
		actual.apply(coalesced)
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

func TestCoalesceDropsOverwrittenAndCoveredWrites(t *testing.T) {
	effects := AppendPut(nil, 1, []byte("a"), []byte("old"))
	effects = AppendPut(effects, 1, []byte("m"), []byte("covered"))
	effects = AppendDeleteRange(effects, 1, []byte("m"), nil)
	effects = AppendPut(effects, 1, []byte("a"), []byte("new"))
	require.Equal(t, []Operation{
		{Slot: 1, Kind: OperationDeleteRange, Key: []byte("m"), Value: []byte{}},
		{Slot: 1, Kind: OperationPut, Key: []byte("a"), Value: []byte("new")},
	}, slices.Collect(Coalesce(nil, effects).IterateOperations()))
}

func FuzzEffects(f *testing.F) {
	for seed := range uint64(8) {
		f.Add([]byte(newGenerator(seed).pickEffects(int(seed))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		effects := Effects(data)
		if effects.Validate() != nil {
			return
		}
		var builder EffectsBuilder
		for operation := range effects.IterateOperations() {
			builder.Append(operation)
		}
		require.Equal(t, slices.Collect(effects.IterateOperations()), slices.Collect(builder.Effects.IterateOperations()))
		require.NoError(t, Coalesce(nil, effects).Validate())
	})
}

func encodeStream(t testing.TB, chunks ...Effects) []byte {
	var stream bytes.Buffer
	writer := NewChunkWriter(&stream)
	for _, chunk := range chunks {
		require.NoError(t, writer.WriteChunk(chunk))
	}
	require.NoError(t, writer.Finish())
	return stream.Bytes()
}

func decodeStream(stream []byte) (chunks []Effects, err error) {
	for reader := NewChunkReader(bytes.NewReader(stream)); ; {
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
	stream := encodeStream(t, AppendPut(nil, 1, []byte("a"), []byte("b")), AppendDelete(nil, 2, []byte("c")))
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
