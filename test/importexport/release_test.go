package importexport

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestReleaseAppliesTheLastWritesOfALink(t *testing.T) {
	source, cluster := startScriptedSource(t), clustertest.Start(t, clustertest.Options{})
	live := startImport(t, cluster, source.address)
	live.waitForLog("following")
	source.runLocked(func() {
		require.NoError(t, source.listener.Close())
		source.replicateCommand("SET", "purchase", "paid")
		require.NoError(t, source.replicas[0].(*net.TCPConn).CloseWrite())
	})
	live.waitForLog("disconnected")
	live.kill()
	cluster.RunCLI("import", "release", "--dir", live.getDirectory(), "--accept-data-loss")
	require.Equal(t, "paid", live.destination.Get(t.Context(), "purchase").Val())
}

func TestReleaseNamesASlotThatTheSourceWasMoving(t *testing.T) {
	source, cluster := startScriptedSource(t), clustertest.Start(t, clustertest.Options{})
	source.runLocked(func() { source.clusterNodes = "owner " + source.address + "@1 myself,master - 0 0 1 connected 0-16383" })
	source.setKey("{b}order", "paid", 0)
	live := startImport(t, cluster, source.address)
	live.waitForKey("{b}order")
	source.runLocked(func() {
		source.clusterNodes += " [3300->-target]"
		source.replicateCommand("DEL", "{b}order")
	})
	clustertest.WaitUntil(t, "the importer has seen the migration", func() error {
		if plan, err := os.ReadFile(filepath.Join(live.getDirectory(), "import.json")); !strings.Contains(string(plan), "moved_slots") {
			return fmt.Errorf("the plan is %s (error %w)", plan, err)
		}
		return nil
	})
	live.kill()
	require.Contains(t, cluster.RunCLI("import", "release", "--dir", live.getDirectory(), "--accept-data-loss"), "slots 3300 were moved")
}
