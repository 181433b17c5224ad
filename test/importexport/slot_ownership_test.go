package importexport

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func formatNodeLine(id string, node *scriptedSource, flags, slots string) string {
	return fmt.Sprintf("%s %s@1,,shard-id=1 %s - 0 0 1 connected %s\n", id, node.address, flags, slots)
}

func TestImportFailsWhileKeysMayBeOnAnUnfollowedPrimary(t *testing.T) {
	t.Parallel()
	cluster, owner, target, failed := clustertest.Start(t, clustertest.Options{}), startScriptedSource(t), startScriptedSource(t), startScriptedSource(t)
	failed.stop()
	formatOwnerNodes := func(slots string) string {
		return formatNodeLine("owner", owner, "myself,master", slots) + formatNodeLine("target", target, "master", "") + formatNodeLine("failed", failed, "master,fail", "")
	}
	setSlots := func(ownerSlots, targetSlots string) {
		owner.runLocked(func() { owner.clusterNodes = formatOwnerNodes(ownerSlots) })
		target.runLocked(func() { target.clusterNodes = formatNodeLine("target", target, "myself,master", targetSlots) })
	}
	owner.setKey("{b}order", "paid", 0)
	args := []string{"import", "live", "--seed", cluster.GetSeed(), "--source", owner.address, "--dir", t.TempDir(), "--finish"}
	for _, test := range []struct{ ownerSlots, targetSlots, expectedMessage string }{
		{"0-16383 [3300->-target]", "", "open slots [3300->-target]"},
		{"0-16383", "[3300-<-owner]", "open slots [3300-<-owner]"},
		{"0-3299 3301-16383", "3300", `claims slots "0-3299,3301-16383"`},
		{"0-16383", "3300", `claims slots "3300"`},
	} {
		setSlots(test.ownerSlots, test.targetSlots)
		clustertest.RequireFailure(t, test.expectedMessage, args...)
	}
	setSlots("0-16383", "")
	target.setKey("{b}moved", "paid", 0)
	clustertest.RequireFailure(t, "a primary with 1 keys and no slot", args...)
	target.runLocked(func() { clear(target.values) })

	// MIGRATE moves the key when the comparison starts, and is replicated as DEL.
	owner.runLocked(func() {
		owner.onCommand = func(args []string) {
			if args[0] == "SCAN" {
				owner.clusterNodes = formatOwnerNodes("0-16383 [3300->-target]")
				clear(owner.values)
				owner.replicateCommand("DEL", "{b}order")
			}
		}
	})
	clustertest.RequireFailure(t, "open slots [3300->-target]", args...)

	owner.runLocked(func() { owner.onCommand = func([]string) {} })
	owner.setKey("{b}order", "paid", 0)
	setSlots("0-16383", "")
	clustertest.RequireSuccess(t, args...)
	require.Equal(t, "paid", cluster.NewClient().Get(t.Context(), "{b}order").Val())
}

func TestImportWaitsForTheSourceNodesToAgree(t *testing.T) {
	t.Parallel()
	source, checkCount := startScriptedSource(t), 0
	source.runLocked(func() {
		source.clusterNodes = "owner " + source.address + "@1 myself,master - 0 0 1 connected"
		source.onCommand = func(args []string) {
			if args[len(args)-1] != "NODES" {
				return
			} else if checkCount++; checkCount == 3 {
				source.clusterNodes += " 0-16383"
			}
		}
	})
	source.setKey("balance", "100", 0)
	startImport(t, clustertest.Start(t, clustertest.Options{}), source.address).waitForKey("balance")
}
