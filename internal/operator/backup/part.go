package backup

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/s2"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/storage"
)

// partWriter writes a part: an S2-compressed chunk stream of puts in slot order.
type partWriter struct {
	part       Part
	file       *os.File
	digest     hash.Hash
	compressor *s2.Writer
	stream     *storage.ChunkWriter
}

func createPart(directory string, part Part) (*partWriter, error) {
	file, err := os.OpenFile(filepath.Join(directory, part.Name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	w := &partWriter{part: part, file: file, digest: sha256.New()}
	w.compressor = s2.NewWriter(io.MultiWriter(file, w.digest), s2.WriterConcurrency(1))
	w.stream = storage.NewChunkWriter(w.compressor)
	return w, nil
}

func (w *partWriter) writeGroup(group storage.Group) error {
	w.part.addGroup(group)
	return w.stream.WriteChunk(group.Effects)
}

func (p *Part) addGroup(group storage.Group) {
	p.RecordBytes += int64(len(group.Effects))
	for put := range group.Effects.IterateOperations() {
		if _, isKeyRecord := keyspace.ParseUserKey(put.Key); isKeyRecord && group.Slot < slot.Count {
			p.KeyCount++
		}
	}
}

// finish syncs and closes the file, which holds slots.
func (w *partWriter) finish(slots slot.Set) (Part, error) {
	err := errors.Join(w.stream.Finish(), w.compressor.Close(), w.file.Sync())
	size, seekErr := w.file.Seek(0, io.SeekCurrent)
	w.part.Slots, w.part.FileBytes, w.part.SHA256 = slots, size, hex.EncodeToString(w.digest.Sum(nil))
	return w.part, errors.Join(err, seekErr, w.file.Close())
}

// discard removes an unfinished part. A file that remains is in no manifest.
func (w *partWriter) discard() {
	_ = w.file.Close()
	_ = os.Remove(w.file.Name())
}

// readPart calls visit with the groups of part in order. Each has passed its chunk's checksum; the
// checks of the whole file follow the last one.
func readPart(directory string, part Part, visit func(storage.Group) error) error {
	path := filepath.Join(directory, part.Name)
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("the backup is incomplete: %w", err)
	}
	defer file.Close()
	describeDamage := func(err error) error { return fmt.Errorf("%s is damaged: %w", path, err) }
	digest := sha256.New()
	source := bufio.NewReader(io.TeeReader(file, digest))
	stream := storage.NewChunkReader(s2.NewReader(source))
	var actual Part
	var lastSlot slot.ID
	for {
		effects, err := stream.ReadChunk()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return describeDamage(err)
		}
		for group := range effects.IterateGroups() {
			isExpected := group.Slot < slot.Count && part.Slots.Contains(group.Slot) || group.Slot == storage.ScriptSlot
			if !isExpected || group.Slot < lastSlot {
				return describeDamage(fmt.Errorf("slot %d is out of order or not among slots %q of the manifest", group.Slot, part.Slots))
			}
			lastSlot = group.Slot
			actual.addGroup(group)
			if err := visit(group); err != nil {
				return err
			}
		}
	}
	if _, err := io.Copy(io.Discard, source); err != nil {
		return err
	}
	if sum := hex.EncodeToString(digest.Sum(nil)); sum != part.SHA256 {
		return describeDamage(fmt.Errorf("its SHA-256 is %s, expected %s", sum, part.SHA256))
	}
	if actual.KeyCount != part.KeyCount || actual.RecordBytes != part.RecordBytes {
		return describeDamage(fmt.Errorf("it has %d keys in %d bytes, expected %d in %d", actual.KeyCount, actual.RecordBytes, part.KeyCount, part.RecordBytes))
	}
	return nil
}
