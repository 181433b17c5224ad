package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSkippedKeysShareOneWriteOfThePlan(t *testing.T) {
	p := &planFile{path: filepath.Join(t.TempDir(), planName)}
	for index := range 100 {
		p.addSkippedKey(fmt.Append(nil, "key", index))
	}
	require.NoFileExists(t, p.path)
	require.NoError(t, p.saveSkippedSlots())
	content, err := os.ReadFile(p.path)
	require.NoError(t, err)
	require.Contains(t, string(content), p.SkippedSlots.String())

	require.NoError(t, os.Remove(p.path))
	p.addSkippedKey([]byte("key0"))
	require.NoError(t, p.saveSkippedSlots())
	require.NoFileExists(t, p.path)
}
