package recovery

import (
	"fmt"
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
