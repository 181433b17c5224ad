package catalog

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"fmt"
	"io"
)

// Functions holds the libraries of FUNCTION LOAD.
var Functions = defineSection[FunctionSet]("functions", backedUp)

const (
	// maxFunctionSetBytes leaves room for the other sections, so that no application can keep an operator from changing users.
	maxFunctionSetBytes = MaxBytes - 64<<10
	// MaxLibraryBytes bounds the source of one library.
	MaxLibraryBytes = 1 << 20
)

// FunctionSet is never modified in place.
type FunctionSet struct {
	// Libraries are sorted by name.
	Libraries []FunctionLibrary `json:"libraries,omitzero"`
	// DeletedNames are the libraries that were deleted last. A cluster client sends one deletion to every shard.
	DeletedNames []string `json:"deleted_names,omitzero"`
}

// FunctionLibrary has the functions that its code has registered when it was loaded.
type FunctionLibrary struct {
	Name           string     `json:"name"`
	CompressedCode []byte     `json:"compressed_code"`
	Functions      []Function `json:"functions"`
}

// Function holds the arguments of redis.register_function, except for the callback.
type Function struct {
	Name        string   `json:"name"`
	Description *string  `json:"description,omitzero"`
	Flags       []string `json:"flags,omitzero"`
}

// NewFunctionLibrary compresses code, because each cutover carries the catalog.
func NewFunctionLibrary(name string, code []byte, functions []Function) FunctionLibrary {
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.DefaultCompression) // The level is valid, and a buffer accepts every write.
	_, _ = writer.Write(code)
	_ = writer.Close()
	return FunctionLibrary{Name: name, CompressedCode: compressed.Bytes(), Functions: functions}
}

// DecompressCode returns the argument of FUNCTION LOAD.
func (l FunctionLibrary) DecompressCode() ([]byte, error) {
	code, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(l.CompressedCode)), MaxLibraryBytes))
	if err != nil {
		return nil, fmt.Errorf("the code of library %q is damaged: %w", l.Name, err)
	}
	return code, nil
}

// Validate implements Value.
func (s FunctionSet) Validate() error {
	if encoded, _ := json.Marshal(s); len(encoded) > maxFunctionSetBytes { // The type is encodable.
		return fmt.Errorf("the libraries would have %d bytes after compression, expected at most %d", len(encoded), maxFunctionSetBytes)
	}
	return nil
}
