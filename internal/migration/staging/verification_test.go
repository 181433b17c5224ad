package staging

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/rpc/transfer"
)

func TestDamagedTableOfAnEarlierProcessCountsAsMissing(t *testing.T) {
	id, table := ImportID{7, 5}, Table{"A", transfer.Digest{FileBytes: 6, Checksum: xxh3.HashString("intact")}}
	for content, isStaged := range map[string]bool{"intact": true, "broken": false} {
		area := &Area{config: Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
		path := area.getTablePath(id, table.Name)
		require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		area.findUnverifiedTables()
		area.removeDamagedTable(id, table)
		require.Equal(t, isStaged, area.CheckTableIsStaged(id, table) == nil, content)
	}
}
