package integrity

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes a damaged chunk of its MANIFEST for the end, and then deletes the tables of the later ones. A MANIFEST
// consists of blocks, which hold chunks and are padded with zeros. A chunk is
//
//	masked CRC-32C of type and payload uint32 | payload length uint16 | type uint8 | payload
const (
	manifestBlockBytes       = 32 << 10
	manifestChunkHeaderBytes = 7
	manifestChecksumMask     = 0xa282ead8
	diskSectorBytes          = 512
)

// getChunkEnd returns the end that the header at offset states. It may exceed len(manifest).
func getChunkEnd(manifest []byte, offset int) int {
	return offset + manifestChunkHeaderBytes + int(binary.LittleEndian.Uint16(manifest[offset+4:]))
}

func isChunkValid(manifest []byte, offset int) bool {
	end := getChunkEnd(manifest, offset)
	if end > len(manifest) {
		return false
	}
	checksum := crc32.Checksum(manifest[offset+manifestChunkHeaderBytes-1:end], crc32.MakeTable(crc32.Castagnoli))
	return binary.LittleEndian.Uint32(manifest[offset:]) == (checksum>>15|checksum<<17)+manifestChecksumMask
}

// findInvalidChunk returns the offset of the first invalid chunk, or -1.
func findInvalidChunk(manifest []byte) int {
	for offset := 0; offset+manifestChunkHeaderBytes <= len(manifest); {
		switch remainingBytes := manifestBlockBytes - offset%manifestBlockBytes; {
		case remainingBytes < manifestChunkHeaderBytes:
			offset += remainingBytes
		case isChunkValid(manifest, offset):
			offset = getChunkEnd(manifest, offset)
		default:
			return offset
		}
	}
	return -1
}

// correctFlippedBit inverts the one bit that makes the chunk at offset valid, and reports whether there is one.
func correctFlippedBit(manifest []byte, offset int) bool {
	return invertBitUntilValid(manifest[offset:min(getChunkEnd(manifest, offset), len(manifest))], func() bool { return isChunkValid(manifest, offset) })
}

// mayBeTorn reports whether a power loss explains the invalid chunk at offset: it is cut off, or a sector of it is unwritten.
func mayBeTorn(manifest []byte, offset int) bool {
	end := getChunkEnd(manifest, offset)
	for start := offset; start < end && end <= len(manifest); start += diskSectorBytes - start%diskSectorBytes {
		if len(bytes.TrimLeft(manifest[start:min(end, start+diskSectorBytes-start%diskSectorBytes)], "\x00")) == 0 {
			return true
		}
	}
	return end > len(manifest)
}

// readManifest returns no content if there is no readable MANIFEST. pebble.Open reports the cause.
func readManifest(location Location) (path string, content []byte) {
	description, err := pebble.Peek(location.Directory, location.FS)
	if err != nil || !description.Exists {
		return "", nil
	}
	if content = ReadFileOrNil(location.FS, description.ManifestFilename); content == nil {
		return "", nil
	}
	return description.ManifestFilename, content
}

// ReadFileOrNil returns nil after any error.
func ReadFileOrNil(fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	if err != nil {
		return nil
	}
	content, err := io.ReadAll(file)
	if errors.Join(err, file.Close()) != nil {
		return nil
	}
	return content
}

// CheckManifest precedes a pebble.Open that may write, so that the files stay as a salvage needs them.
func CheckManifest(location Location) error {
	path, manifest := readManifest(location)
	if offset := findInvalidChunk(manifest); offset >= 0 && (!mayBeTorn(manifest, offset) || correctFlippedBit(manifest, offset)) {
		return fmt.Errorf("%w: %s has an invalid checksum at offset %d", ErrCorruption, path, offset)
	}
	return nil
}

// correctedManifestFS replaces what a sequential read of the file at path returns.
type correctedManifestFS struct {
	vfs.FS
	path    string
	content []byte
}

// WithCorrectedManifest undoes one flipped bit in each chunk of the MANIFEST, without changing the file.
func WithCorrectedManifest(location Location) vfs.FS {
	path, manifest := readManifest(location)
	for offset := findInvalidChunk(manifest); offset >= 0 && correctFlippedBit(manifest, offset); {
		offset = findInvalidChunk(manifest)
	}
	return correctedManifestFS{location.FS, path, manifest}
}

func (fs correctedManifestFS) Unwrap() vfs.FS { return fs.FS }

func (fs correctedManifestFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || path != fs.path {
		return file, err
	}
	return correctedFile{file, bytes.NewReader(fs.content)}, nil
}

type correctedFile struct {
	vfs.File
	content io.Reader
}

func (f correctedFile) Read(data []byte) (int, error) { return f.content.Read(data) }
