package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestProcessWithThePeerAddressOfARunningOneExits(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	f.writeKeys(5, 100)
	ports, err := localcluster.ReserveBasePort(2)
	require.NoError(t, err)
	defer ports.Release()
	listen, peerListen := fmt.Sprint("127.0.0.1:", ports.BasePort), fmt.Sprint("127.0.0.1:", ports.BasePort+1)
	controllers := localcluster.ListPeerAddresses(f.ListControllers()...)
	for _, args := range [][]string{
		{"node", "--peer-listen", peerListen, "--peer-advertise", f.FindLeader(0).PeerAddress},
		{"controller", "--shards", "1", "--advertise", controllers[0]},
	} {
		clustertest.RequireFailure(t, "another process answers at the advertised peer address",
			append(args, "--listen", listen, "--dir", t.TempDir(), "--cluster-name", f.ClusterName, "--controllers", strings.Join(controllers, ","))...)
	}
	f.requireAllKeys()
}

func TestProcessRefusesADirectoryThatIsNotItsOwn(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	node, controllers := f.ListNodes()[0], f.ListControllers()
	f.Kill(node, controllers[0])
	requireRefusal := func(p, directoryOwner *clustertest.Process, expectedMessage string) {
		args := f.GetArgs(p)
		args[slices.Index(args, "--dir")+1] = f.GetDataDirectory(directoryOwner)
		clustertest.RequireFailure(t, expectedMessage, args...)
	}
	requireRefusal(node, controllers[0], "belongs to a controller")
	requireRefusal(controllers[0], node, "belongs to a node")
	require.NoError(t, os.Remove(filepath.Join(f.GetDataDirectory(controllers[1]), "LOCK")))
	requireRefusal(controllers[0], controllers[1], "belongs to the replica with peer address")
}
