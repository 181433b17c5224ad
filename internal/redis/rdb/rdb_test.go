package rdb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func decodeAll(payload []byte) (kind Kind, elements []Element, err error) {
	decoder, err := NewDecoder(payload, 1<<20)
	if err != nil {
		return 0, nil, err
	}
	err = decoder.VisitElements(func(element Element) error {
		elements = append(elements, element)
		return nil
	})
	return decoder.Kind, elements, err
}

func encodeAll(kind Kind, elements []Element) []byte {
	encoder := NewEncoder(kind, CountElements(kind, elements))
	for _, element := range elements {
		encoder.Add(element)
	}
	return encoder.Finish()
}

func TestChecksumMatchesTheCheckValueOfRedis(t *testing.T) {
	require.Equal(t, uint64(0xe9c6d914c4b8d9ca), computeChecksum([]byte("123456789")))
}

func TestEncodedValuesDecodeUnlessDamaged(t *testing.T) {
	for kind, elements := range map[Kind][]Element{
		String:       {{Member: bytes.Repeat([]byte("x"), 20_000)}},
		OnceToken:    {{Member: []byte("token")}},
		List:         {{Member: []byte("a")}, {Member: bytes.Repeat([]byte("x"), 64)}},
		SortedSet:    {{Member: []byte("a"), Score: math.Inf(-1)}},
		ExpiringHash: {{Member: []byte("a"), Value: []byte("1"), ExpireAtMillis: 5}, {Member: []byte("b"), Value: []byte("2")}},
	} {
		payload := encodeAll(kind, elements)
		decodedKind, decoded, err := decodeAll(payload)
		require.NoError(t, err)
		require.Equal(t, kind, decodedKind)
		require.Equal(t, elements, decoded)

		payload[1] ^= 1
		_, _, err = decodeAll(payload)
		require.ErrorIs(t, err, ErrChecksum)
	}
}

// compactBodies are payloads without their footers.
var compactBodies = map[string][]string{
	"\x00\xc1\x00\x80":                                         {"-32768"},
	"\x00\xc3\x05\x0c\x00a\xe0\x02\x00":                        {"aaaaaaaaaaaa"},
	"\x0b\x0c\x02\x00\x00\x00\x02\x00\x00\x00\xff\xff\x07\x00": {"-1", "7"},
	"\x12\x01\x02\x14\x14\x00\x00\x00\x04\x00\x05\x01\x81a\x02\xdf\xff\x02\xf2\x00\x00\x80\x04\xff": {"5", "a", "-1", "-8388608"},
}

// addFooter uses a version of the product that has the type of body.
func addFooter(body []byte) []byte {
	if len(body) > 0 && body[0] >= typeStreamV4 {
		return addVersionedFooter(body, 14)
	}
	return addVersionedFooter(body, valkey9Version)
}

func addVersionedFooter(body []byte, version uint16) []byte {
	payload := binary.LittleEndian.AppendUint16(bytes.Clone(body), version)
	return binary.LittleEndian.AppendUint64(payload, computeChecksum(payload))
}

func TestTypeDecidesWhetherALaterVersionIsAccepted(t *testing.T) {
	for _, test := range []struct {
		typeByte    byte
		version     uint16
		isSupported bool
	}{
		{byte(String), 15, true}, {byte(String), 81, true}, {byte(ExpiringHash), 82, true}, {typeRedisExpiringHash, 15, true},
		{byte(ExpiringHash), 15, false}, {29, 15, false}, {23, 81, false}, {typeRedisExpiringHash, 82, false}, {typeStreamV4, 82, false},
	} {
		_, err := NewDecoder(addVersionedFooter([]byte{test.typeByte, 0}, test.version), 1)
		if test.isSupported {
			require.NoError(t, err, test)
		} else {
			require.ErrorIs(t, err, ErrUnsupportedType, test)
		}
	}
}

func TestCompactEncodingsDecode(t *testing.T) {
	for body, expected := range compactBodies {
		_, elements, err := decodeAll(addFooter([]byte(body)))
		require.NoError(t, err, expected)
		var members []string
		for _, element := range elements {
			members = append(members, string(element.Member))
		}
		require.Equal(t, expected, members)

		_, _, err = decodeAll(addFooter([]byte(body[:len(body)-1])))
		require.ErrorIs(t, err, ErrMalformed)
	}
}

func FuzzDecode(f *testing.F) {
	for body := range compactBodies {
		f.Add([]byte(body))
	}
	for _, body := range streamBodies {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		kind, elements, err := decodeAll(addFooter(body))
		if errors.Is(err, ErrUnsupportedType) {
			return
		} else if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		} else if kind == Stream {
			return // Its encoder needs the lengths that a stored stream supplies.
		}
		payload := encodeAll(kind, elements)
		_, decoded, err := decodeAll(payload)
		require.NoError(t, err)
		require.Equal(t, payload, encodeAll(kind, decoded))
	})
}
