package archive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/vmihailenco/msgpack/v5"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	indexSuffix = ".index"
	// firstKeyBytes covers the position of a key record and the version of a member.
	firstKeyBytes = keyspace.MemberPrefixLength
	// maxChunkBytes exceeds the largest log entry, and thus the largest record.
	maxChunkBytes = 128 << 20
)

// ErrFenced is wrapped by the error for a slot that a restore has written only in part.
var ErrFenced = errors.New("was read during an incomplete restore or live import, so the backup would lack keys")

// index is the file of a part in format version 2. Its MessagePack arrays follow the order of the fields.
type index struct {
	_msgpack struct{} `msgpack:",as_array"` //nolint:unused // The encoder reads its tag.
	Packs    []pack
	// Chunks is in key order.
	Chunks []chunk
}

// pack is a file of concatenated chunks.
type pack struct {
	_msgpack struct{} `msgpack:",as_array"` //nolint:unused // The encoder reads its tag.
	// Backup is the name of the earlier backup that has the file, or empty.
	Backup    string
	Name      string
	FileBytes int64
}

// chunkHash is the start of the SHA-256 of a chunk's records. Clients choose those, so it must resist collisions.
type chunkHash [20]byte

// chunk locates an S2 block that holds one effects.Group of puts.
type chunk struct {
	_msgpack       struct{} `msgpack:",as_array"` //nolint:unused // The encoder reads its tag.
	Slot           slot.ID
	FirstKey       []byte // its first firstKeyBytes
	Hash           chunkHash
	PackIndex      int
	Offset, Length int64
}

func hashChunk(records []byte) chunkHash {
	sum := sha256.Sum256(records)
	return chunkHash(sum[:])
}

func hashFile(content []byte) string {
	sum := sha256.Sum256(content)
	return hex.EncodeToString(sum[:])
}

// GetSiblingPath returns the path of a file of another backup in the same parent directory.
func GetSiblingPath(backup, name string) string {
	if backup == "" {
		return name
	}
	return path.Join("..", backup, name)
}

func (p pack) getPath() string { return GetSiblingPath(p.Backup, p.Name) }

func readIndex(ctx context.Context, store objectstore.Store, backup string, part api.BackupPart) (*index, error) {
	name := GetSiblingPath(backup, part.Name)
	encoded, err := readObject(ctx, store, name, 0, objectstore.ToEnd)
	if err != nil {
		return nil, err
	} else if sum := hashFile(encoded); sum != part.SHA256 {
		return nil, newDamageError(name, fmt.Errorf("its SHA-256 is %s, expected %s", sum, part.SHA256))
	}
	x := &index{}
	if err = msgpack.Unmarshal(encoded, x); err == nil {
		err = x.validate(part)
	}
	if err != nil {
		return nil, newDamageError(name, err)
	}
	return x, nil
}

func (x *index) validate(part api.BackupPart) error {
	for _, p := range x.Packs {
		if !IsFileName(p.Name) || p.Backup != "" && !IsFileName(p.Backup) {
			return fmt.Errorf("pack %q of backup %q is not a file name", p.Name, p.Backup)
		} else if p.Backup != "" && !slices.Contains(part.Dependencies, p.Backup) {
			return fmt.Errorf("it needs backup %q, which the manifest does not list", p.Backup)
		}
	}
	var lastSlot slot.ID
	for i, c := range x.Chunks {
		if c.PackIndex < 0 || c.PackIndex >= len(x.Packs) || c.Offset < 0 || c.Length <= 0 || c.Offset > x.Packs[c.PackIndex].FileBytes-c.Length {
			return fmt.Errorf("chunk %d lies outside its pack", i)
		} else if err := checkSlotOrder(part, lastSlot, c.Slot); err != nil {
			return err
		}
		lastSlot = c.Slot
	}
	return nil
}

func checkSlotOrder(part api.BackupPart, previous, id slot.ID) error {
	if id < previous || id != storage.ScriptSlot && !part.Slots.Contains(id) {
		return fmt.Errorf("slot %d is out of order or not among slots %q of the manifest", id, part.Slots)
	}
	return nil
}

func readObject(ctx context.Context, store objectstore.Store, name string, offset, length int64) ([]byte, error) {
	data, err := store.Read(ctx, name, offset, length)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("the backup is incomplete: %w", err)
	}
	return data, err
}

// ErrDamaged is wrapped by the error for a file whose contents are wrong.
var ErrDamaged = errors.New("is damaged")

func newDamageError(name string, err error) error {
	return fmt.Errorf("file %s of the backup %w: %w", name, ErrDamaged, err)
}

// countRecord adds a stored record to the key count of part. It fails for the fence of a restore or a live import.
func countRecord(part *api.BackupPart, id slot.ID, key, value []byte) error {
	if id >= slot.Count {
		return nil
	} else if _, isKeyRecord := keyspace.ParseUserKey(key); isKeyRecord {
		part.KeyCount++
	} else if keyspace.IsRestoreFence(key, value) {
		return fmt.Errorf("slot %d %w", id, ErrFenced)
	}
	return nil
}
