//go:build extended

package differential

import (
	"bytes"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// server executes a command and returns its encoded reply.
type server interface {
	execute(args ...string) []byte
}

type connection struct {
	t testing.TB
	*respclient.Connection
}

func dial(t testing.TB, network, address string, protocol int) *connection {
	c := &connection{t: t}
	clustertest.WaitUntil(t, address+" accepts connections", func() error {
		socket, err := net.Dial(network, address)
		c.Connection = respclient.NewConnection(socket)
		return err
	})
	t.Cleanup(func() { _ = c.Close() })
	c.execute("hello", strconv.Itoa(protocol))
	return c
}

func (c *connection) execute(args ...string) (reply []byte) {
	var request resp.Writer
	request.WriteCommand(args...)
	err := c.Exchange(time.Now().Add(clustertest.WaitTimeout), request.Bytes(), 1, func(encoded []byte) { reply = bytes.Clone(encoded) })
	require.NoError(c.t, err, "%.80q", args)
	return reply
}

// startValkey starts a one-node Valkey cluster that owns every slot.
func startValkey(t testing.TB, protocol int) *connection {
	directory := t.TempDir()
	socketPath := filepath.Join(directory, "socket")
	ports, err := localcluster.ReserveBasePort(2)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	process := exec.Command("valkey-server", "--bind", "127.0.0.1",
		"--port", strconv.Itoa(ports.BasePort), "--cluster-port", strconv.Itoa(ports.BasePort+1),
		"--unixsocket", socketPath, "--dir", directory, "--cluster-enabled", "yes", "--save", "", "--hz", "500", "--locale-collate", "C",
		// Beyond a listpack, Valkey keeps a score of -0 and formats ZSCAN scores differently.
		"--zset-max-listpack-entries", "100000", "--zset-max-listpack-value", "1000000")
	require.NoError(t, process.Start(), "the differential tests need valkey-server 9.1 on PATH")
	t.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait()
	})
	valkey := dial(t, "unix", socketPath, protocol)
	valkey.execute("cluster", "addslotsrange", "0", "16383")
	clustertest.WaitUntil(t, "Valkey serves its slots", func() error {
		if reply := valkey.execute("exists", "key"); reply[0] == byte(resp.KindError) {
			return fmt.Errorf("reply %q", reply)
		}
		return nil
	})
	return valkey
}
