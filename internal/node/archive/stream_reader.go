package archive

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// readStream reads a part of format version 1, which is one S2-compressed chunk stream.
func readStream(ctx context.Context, store objectstore.Store, part api.BackupPart, selection Selection, visit func(effects.Group) error) error {
	file, digest := &objectReader{ctx: ctx, store: store, name: part.Name}, sha256.New()
	source := bufio.NewReaderSize(io.TeeReader(file, digest), windowBytes)
	stream := effects.NewChunkReader(s2.NewReader(source))
	for lastSlot := slot.ID(0); ; {
		effects, err := stream.ReadChunk()
		if file.err != nil {
			return file.err
		} else if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return newDamageError(part.Name, err)
		}
		for group := range effects.IterateGroups() {
			if err := checkSlotOrder(part, lastSlot, group.Slot); err != nil {
				return newDamageError(part.Name, err)
			} else if lastSlot = group.Slot; !selection.hasSlot(group.Slot) {
				continue
			} else if err := visit(group); err != nil {
				return err
			}
		}
	}
	if _, err := io.Copy(io.Discard, source); err != nil {
		return err
	}
	if sum := hex.EncodeToString(digest.Sum(nil)); sum != part.SHA256 {
		return newDamageError(part.Name, fmt.Errorf("its SHA-256 is %s, expected %s", sum, part.SHA256))
	}
	return nil
}

type objectReader struct {
	ctx    context.Context
	store  objectstore.Store
	name   string
	offset int64
	// err is a failure of the store, as opposed to damage.
	err error
}

func (r *objectReader) Read(buffer []byte) (int, error) {
	data, err := readObject(r.ctx, r.store, r.name, r.offset, int64(len(buffer)))
	if r.offset, r.err = r.offset+int64(len(data)), err; err == nil && len(data) == 0 {
		err = io.EOF
	}
	return copy(buffer, data), err
}
