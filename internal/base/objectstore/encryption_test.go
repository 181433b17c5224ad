package objectstore

import (
	"bytes"
	"crypto/rand"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
)

func openEncrypted(t testing.TB, path, key string) Root {
	root, err := Open(Location{Path: path, EncryptionKey: key})
	require.NoError(t, err)
	return root
}

func generateTestKey(t testing.TB) string {
	key, err := GenerateKey()
	require.NoError(t, err)
	return key
}

func makeRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data) // It never fails.
	return data
}

func TestEncryptedRangesEqualPlainOnes(t *testing.T) {
	hybrid, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	for _, key := range []string{generateTestKey(t), hybrid.String()} {
		path := t.TempDir()
		writer, reader := openEncrypted(t, path, key).OpenSubdirectory("."), openEncrypted(t, path, key)
		// Each size replaces an object whose outline the reader has cached.
		for _, size := range []int64{3*plainChunkBytes + 1, 5 * plainChunkBytes, 0, 1, plainChunkBytes - 200, plainChunkBytes, 2*plainChunkBytes + 9} {
			data := makeRandomBytes(int(size))
			require.NoError(t, writer.Put(t.Context(), "object", data))
			for _, offset := range []int64{0, 1, plainChunkBytes - 1, plainChunkBytes, max(size-1, 0), size, size + 3*plainChunkBytes} {
				for _, length := range []int64{1, 2, plainChunkBytes, 2*plainChunkBytes + 1, ToEnd} {
					expected := data[min(offset, size):]
					if length != ToEnd {
						expected = expected[:min(length, int64(len(expected)))]
					}
					actual, err := reader.Read(t.Context(), "object", offset, length)
					require.NoError(t, err)
					require.True(t, bytes.Equal(expected, actual), "size %d, offset %d, length %d", size, offset, length)
				}
			}
		}
	}
}

func TestEncryptedObjectsNeedTheirKeyAndEveryByte(t *testing.T) {
	path, key, data := t.TempDir(), generateTestKey(t), makeRandomBytes(3*plainChunkBytes)
	readWith := func(key, name string) error {
		_, err := openEncrypted(t, path, key).Read(t.Context(), name, 0, ToEnd)
		return err
	}
	require.NoError(t, openEncrypted(t, path, key).Put(t.Context(), "sealed", data))
	require.NoError(t, openEncrypted(t, path, "").Put(t.Context(), "plain", data))
	require.NoError(t, readWith("# The old key follows.\r\n"+generateTestKey(t)+strings.TrimSpace(key)+"\r\n", "sealed"))
	require.ErrorIs(t, readWith("", "sealed"), errEncrypted)
	require.ErrorIs(t, readWith(generateTestKey(t), "sealed"), errWrongKey)
	require.ErrorIs(t, readWith(key, "plain"), errNotEncrypted)
	require.ErrorIs(t, readWith(key, "absent"), fs.ErrNotExist)
	_, err := Open(Location{Path: path, EncryptionKey: key[:40]})
	require.ErrorContains(t, err, "key is invalid")

	sealed, err := os.ReadFile(filepath.Join(path, "sealed"))
	require.NoError(t, err)
	identities, err := age.ParseIdentities(strings.NewReader(key))
	require.NoError(t, err)
	stream, err := age.Decrypt(bytes.NewReader(sealed), identities...)
	require.NoError(t, err)
	decrypted, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.Equal(t, data, decrypted)

	flipped := bytes.Clone(sealed)
	flipped[plainChunkBytes] ^= 1
	for _, damaged := range [][]byte{flipped, sealed[:len(sealed)-sealedChunkBytes], sealed[:30]} {
		require.NoError(t, os.WriteFile(filepath.Join(path, "sealed"), damaged, 0o600))
		require.ErrorContains(t, readWith(key, "sealed"), "is damaged")
	}
}

func TestRedactSecrets(t *testing.T) {
	const document = `{"a":[{"s3":{"access_key_id":"id","secret_access_key":"s\"\\","session_token":"t"},"encryption_key":"k\n"}],"b":"kept"}`
	require.JSONEq(t, `{"a":[{"s3":{"access_key_id":"id","secret_access_key":"redacted","session_token":"redacted"},"encryption_key":"redacted"}],"b":"kept"}`,
		string(RedactSecrets([]byte(document))))
}

func BenchmarkEncryption(b *testing.B) {
	data := makeRandomBytes(8 << 20)
	for name, key := range map[string]string{"plain": "", "encrypted": generateTestKey(b)} {
		root := openEncrypted(b, b.TempDir(), key)
		b.Run("put/"+name, func(b *testing.B) {
			for b.SetBytes(int64(len(data))); b.Loop(); {
				require.NoError(b, root.Put(b.Context(), "object", data))
			}
		})
		b.Run("read/"+name, func(b *testing.B) {
			require.NoError(b, root.Put(b.Context(), "object", data))
			for b.SetBytes(1 << 20); b.Loop(); {
				_, err := root.Read(b.Context(), "object", 1<<20+5, 1<<20)
				require.NoError(b, err)
			}
		})
	}
}
