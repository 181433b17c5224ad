package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"sync"

	"filippo.io/age"
)

const (
	// ageMagic starts every file of the age format.
	ageMagic = "age-encryption.org/v1\n"
	// The format divides the plaintext into chunks, and appends a tag to each.
	plainChunkBytes  = 64 << 10
	sealedChunkBytes = plainChunkBytes + 16
	// maxHeaderBytes exceeds the header for one recipient, which is about 200 bytes, or 1,700 for a post-quantum key.
	maxHeaderBytes = 4 << 10
	// maxCachedOutlineCount bounds the outlines, of 68 KiB each, that a location keeps.
	maxCachedOutlineCount = 64
)

var (
	errEncrypted    = errors.New("the file is encrypted; pass its key with --encryption-key-file")
	errNotEncrypted = errors.New("the file is not encrypted, although --encryption-key-file is set")
	errWrongKey     = errors.New("the file was encrypted with a key that --encryption-key-file lacks")
)

// backend is a Root that stores the bytes that it is given.
type backend interface {
	Root
	readSize(ctx context.Context, name string) (int64, error)
}

// GenerateKey returns the content of a new key file, in the format of age-keygen.
func GenerateKey() (string, error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return "", err
	}
	return identity.String() + "\n", nil
}

// keyRing encrypts with the first key of a file, and decrypts with any.
type keyRing struct {
	recipient  age.Recipient
	identities []age.Identity

	mutex    sync.Mutex
	outlines map[string]*outline
}

func parseKeys(text string) (*keyRing, error) {
	identities, err := age.ParseIdentities(strings.NewReader(text))
	if err != nil { // The error may quote a part of a key.
		return nil, errors.New("the encryption key is invalid, expected lines that start with AGE-SECRET-KEY-, as 'slotkv backup keygen' writes them")
	}
	keys := &keyRing{identities: identities, outlines: map[string]*outline{}}
	switch identity := identities[0].(type) {
	case *age.X25519Identity:
		keys.recipient = identity.Recipient()
	case *age.HybridIdentity:
		keys.recipient = identity.Recipient()
	default:
		return nil, fmt.Errorf("the encryption key has the unsupported type %T", identity)
	}
	return keys, nil
}

// encryptingRoot stores each object as a file of the age format. Without keys it only recognizes such files.
type encryptingRoot struct {
	backend
	path string
	keys *keyRing
}

func (r encryptingRoot) OpenSubdirectory(name string) Root {
	return encryptingRoot{r.backend.OpenSubdirectory(name).(backend), r.path + "/" + name, r.keys}
}

func (r encryptingRoot) Put(ctx context.Context, name string, data []byte) error {
	if r.keys == nil {
		return r.backend.Put(ctx, name, data)
	}
	sealed := bytes.NewBuffer(make([]byte, 0, maxHeaderBytes+len(data)+len(data)/plainChunkBytes*(sealedChunkBytes-plainChunkBytes)))
	writer, err := age.Encrypt(sealed, r.keys.recipient)
	if err != nil {
		return err
	}
	_, err = writer.Write(data)
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	r.keys.storeOutline(r.describe(name), nil)
	return r.backend.Put(ctx, name, sealed.Bytes())
}

func (r encryptingRoot) describe(name string) string { return r.path + "/" + path.Clean(name) }

func (r encryptingRoot) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if r.keys == nil {
		data, err := r.backend.Read(ctx, name, offset, length)
		if offset == 0 && bytes.HasPrefix(data, []byte(ageMagic)) {
			return nil, fmt.Errorf("%s: %w", r.describe(name), errEncrypted)
		}
		return data, err
	}
	firstByte, byteCount := offset/plainChunkBytes*sealedChunkBytes, int64(ToEnd)
	if length != ToEnd {
		byteCount = (offset+length+plainChunkBytes-1)/plainChunkBytes*sealedChunkBytes + maxHeaderBytes - firstByte
	}
	sealed, err := r.backend.Read(ctx, name, firstByte, byteCount)
	if err != nil {
		return nil, err
	}
	if firstByte == 0 && (byteCount == ToEnd || int64(len(sealed)) < byteCount) {
		return r.decryptRange(name, &outline{size: int64(len(sealed)), head: sealed}, extent{}, offset, length)
	}
	// The object may have been replaced since its outline was read.
	if cached := r.keys.findOutline(r.describe(name)); cached != nil {
		if data, err := r.decryptRange(name, cached, extent{firstByte, sealed}, offset, length); err == nil && int64(len(data)) == length {
			return data, nil
		}
	}
	current, err := r.readOutline(ctx, name)
	if err != nil {
		return nil, err
	}
	r.keys.storeOutline(r.describe(name), current)
	return r.decryptRange(name, current, extent{firstByte, sealed}, offset, length)
}

// outline is what the decryption of any range needs: the header, and the last chunk, which authenticates the size.
type outline struct {
	size int64
	head []byte
	tail extent
}

// extent is a part of an encrypted object.
type extent struct {
	offset int64
	data   []byte
}

func (r encryptingRoot) readOutline(ctx context.Context, name string) (*outline, error) {
	size, err := r.readSize(ctx, name)
	if err != nil {
		return nil, err
	}
	o := &outline{size: size, tail: extent{offset: max(size-sealedChunkBytes, 0)}}
	if o.head, err = r.backend.Read(ctx, name, 0, maxHeaderBytes); err == nil {
		o.tail.data, err = r.backend.Read(ctx, name, o.tail.offset, sealedChunkBytes)
	}
	return o, err
}

func (k *keyRing) findOutline(name string) *outline {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.outlines[name]
}

// storeOutline removes the entry for a nil o.
func (k *keyRing) storeOutline(name string, o *outline) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if delete(k.outlines, name); o == nil {
		return
	}
	if len(k.outlines) == maxCachedOutlineCount {
		clear(k.outlines)
	}
	k.outlines[name] = o
}

func (r encryptingRoot) decryptRange(name string, o *outline, window extent, offset, length int64) (data []byte, err error) {
	defer func() {
		if err != nil {
			data, err = nil, fmt.Errorf("%s: %w", r.describe(name), err)
		}
	}()
	if !bytes.HasPrefix(o.head, []byte(ageMagic)) {
		return nil, errNotEncrypted
	}
	plaintext, size, err := age.DecryptReaderAt(sparseObject{window, o.tail, {0, o.head}}, o.size, r.keys.identities...)
	if _, isWrongKey := errors.AsType[*age.NoIdentityMatchError](err); isWrongKey {
		return nil, errWrongKey
	} else if err != nil {
		return nil, fmt.Errorf("the encrypted file is damaged: %w", err)
	}
	if remainingBytes := max(size-offset, 0); length == ToEnd || length > remainingBytes {
		length = remainingBytes
	}
	data = make([]byte, length)
	if _, err := io.ReadFull(io.NewSectionReader(plaintext, offset, length), data); err != nil {
		return nil, fmt.Errorf("the encrypted file is damaged: %w", err)
	}
	return data, nil
}

// sparseObject holds the parts of an object that have been fetched.
type sparseObject []extent

// ReadAt returns the longest run of bytes that one extent has at offset.
func (s sparseObject) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	for _, e := range s {
		if start := offset - e.offset; start >= 0 && start < int64(len(e.data)) && count < len(buffer) {
			count = max(count, copy(buffer, e.data[start:]))
		}
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}
