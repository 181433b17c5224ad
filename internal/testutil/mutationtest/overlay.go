// Package mutationtest plants bugs through `go build -overlay`, so that no bug lives in the product's source.
package mutationtest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// WriteOverlay returns the path of an overlay that changes the file at path.
// replacements holds pairs of old and new text, and each old text must occur exactly once.
func WriteOverlay(t testing.TB, path string, replacements ...string) string {
	t.Helper()
	path, err := filepath.Abs(path)
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	text := string(source)
	for pair := replacements; len(pair) > 0; pair = pair[2:] {
		require.Equal(t, 1, strings.Count(text, pair[0]), "%s must contain %q once", path, pair[0])
		text = strings.Replace(text, pair[0], pair[1], 1)
	}
	directory := t.TempDir()
	mutantPath, overlayPath := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutantPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mutantPath, []byte(text), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
