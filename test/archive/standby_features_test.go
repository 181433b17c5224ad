package archive

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/operator/standby"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// loadFunction makes getFunctionVersion return version.
func (c *archivedCluster) loadFunction(version int) error {
	code := fmt.Sprintf("#!lua name=library\nredis.register_function{function_name='get_version', callback=function() return %d end, flags={'no-writes'}}", version)
	return c.NewNodeClient(c.FindLeader(0)).FunctionLoadReplace(c.t.Context(), code).Err()
}

func (c *archivedCluster) getFunctionVersion() int {
	version, err := c.client.FCallRO(c.t.Context(), "get_version", []string{lowKey}).Int()
	require.NoError(c.t, err)
	return version
}

func (c *archivedCluster) switchFrom(primary *archivedCluster) {
	c.RunCLI(slices.Concat([]string{"standby", "switch", "--primary", primary.GetSeed()}, c.locationArgs)...)
}

func TestPromotionHasTheFunctionsOfItsCut(t *testing.T) {
	primary := startArchivedCluster(t)
	copied := primary.createStandby(2)
	copied.startFollower(primary)
	require.ErrorContains(t, copied.loadFunction(0), "READONLY")
	clustertest.RequireFailure(t, "change it on the primary", "settings", "--seed", copied.GetSeed(), "--require-watch", "*")
	require.NoError(t, primary.loadFunction(1))
	copied.waitUntilCopied()
	copied.promoteStandby()
	require.Equal(t, 1, copied.getFunctionVersion())
	require.NoError(t, copied.loadFunction(2))
	require.NoError(t, primary.loadFunction(3))
	time.Sleep(10 * time.Second)
	require.Equal(t, 2, copied.getFunctionVersion())
}

func TestStandbyReadsFunctionsFromTheArchiveAndARestoreEndsItsRole(t *testing.T) {
	primary := startArchivedCluster(t)
	copied := primary.createStandby(1)
	require.NoError(t, primary.loadFunction(1))
	// After both moves, only the archive has the slots' changes since the cut.
	primary.Migrate("0-8191", 1)
	primary.Migrate("0-16383", 0)
	_, stop := copied.startFollower(primary)
	copied.waitUntilCopied()
	time.Sleep(6 * time.Second)
	require.Equal(t, 1, copied.getFunctionVersion())
	stop()
	copied.RunCLI("restore", "--dir", primary.directory, "--to-time", primary.waitUntilArchived().Restorable[0].Last.Format(time.RFC3339Nano), "--replace")
	require.NoError(t, copied.loadFunction(2))
}

func TestSwitchLosesNoFunction(t *testing.T) {
	primary := startArchivedCluster(t)
	copied, version := primary.createStandby(1), 0
	for range 2 {
		var loader sync.WaitGroup
		var refusal error
		loader.Go(func() {
			for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); version++ {
				if refusal = primary.loadFunction(version + 1); refusal != nil {
					return
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
		time.Sleep(time.Second)
		copied.switchFrom(primary)
		loader.Wait()
		require.ErrorContains(t, refusal, "the cluster is a standby")
		require.Equal(t, version, copied.getFunctionVersion())
		primary, copied = copied, primary
	}
}

func TestConsumerNoticesASwitch(t *testing.T) {
	primary, ctx := startArchivedCluster(t), t.Context()
	copied, client, cursor := primary.createStandby(1), primary.NewNodeClient(primary.StartRouter()), any("$")
	var reader sync.WaitGroup
	reader.Go(func() {
		for {
			reply, err := client.Do(ctx, "CHANGES", cursor).Slice()
			if err != nil {
				return
			}
			cursor = reply[0]
		}
	})
	time.Sleep(time.Second)
	copied.switchFrom(primary)
	reader.Wait()
	if reply, err := copied.NewNodeClient(copied.FindLeader(0)).Do(ctx, "CHANGES", cursor).Result(); err != nil {
		require.ErrorContains(t, err, "FEEDGAP")
	} else {
		require.Contains(t, fmt.Sprint(reply), "reload")
	}
}

func readThroughLine(t *testing.T, reader *bufio.Reader, expectedPrefix string) {
	for line := ""; !strings.HasPrefix(line, expectedPrefix); {
		var err error
		line, err = reader.ReadString('\n')
		require.NoError(t, err, "the connection has not received %q", expectedPrefix)
	}
}

// startListener returns the output of a RESP3 connection that follows the first line with expectedPrefix.
func startListener(t *testing.T, process *clustertest.Process, commands, expectedPrefix string) *bufio.Reader {
	conn, err := net.Dial("tcp", process.ClientAddress)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(conn, "HELLO 3\r\n"+commands+"\r\n")
	require.NoError(t, err)
	reader := bufio.NewReader(conn)
	readThroughLine(t, reader, expectedPrefix)
	return reader
}

func TestSwitchEndsDirectSubscriptions(t *testing.T) {
	primary := startArchivedCluster(t)
	copied, subscribe := primary.createStandby(1), "READONLY\r\nSSUBSCRIBE "+lowKey
	leader, follower := primary.FindLeader(0), primary.FindFollowers(0)[0]
	subscribers := []*bufio.Reader{startListener(t, leader, subscribe, "ssubscribe"), startListener(t, follower, subscribe, "ssubscribe")}
	copied.switchFrom(primary)
	for _, subscriber := range subscribers {
		readThroughLine(t, subscriber, "sunsubscribe")
	}
	startListener(t, follower, subscribe, "-MOVED")
	startListener(t, leader, subscribe, "-READONLY")
	startListener(t, leader, "SPUBLISH "+lowKey+" message", "-READONLY")
}

func TestSwitchEndsSubscriptionsAndInvalidatesBroadcastCaches(t *testing.T) {
	primary := startArchivedCluster(t)
	copied, router := primary.createStandby(1), primary.StartRouter()
	subscriber := startListener(t, router, "SUBSCRIBE channel\r\nPING", "+PONG")
	copied.switchFrom(primary)
	_, err := io.ReadAll(subscriber)
	require.NoError(t, err, "the subscriber is still connected")
	primary.startFollower(copied)
	cache := startListener(t, router, "CLIENT TRACKING ON BCAST\r\nPING", "+PONG")
	time.Sleep(time.Second)
	copied.writeValues("new")
	readThroughLine(t, cache, "invalidate")
}

func TestRepeatedSwitchStopsTheOldArchive(t *testing.T) {
	primary := startArchivedCluster(t)
	copied := primary.createStandby(1)
	ctx, interrupt := context.WithCancel(t.Context())
	var watcher sync.WaitGroup
	watcher.Go(func() {
		defer interrupt()
		for err := error(nil); !errors.Is(err, standby.ErrNoStandby) && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, err = standby.Describe(ctx, copied.Admin)
		}
	})
	options := standby.SwitchOptions{Archive: backup.Options{Directory: copied.directory}, OnDelay: func(error) {}}
	_, _ = standby.Switch(ctx, copied.Admin, primary.Admin, options) // The interruption may precede its last reply.
	watcher.Wait()
	require.Contains(t, primary.RunCLI("archive", "status", "--json"), primary.directory)
	copied.switchFrom(primary)
	require.Contains(t, primary.RunCLI("archive", "status"), "off")
	require.NoError(t, copied.client.Incr(t.Context(), lowKey).Err())

	primary.promoteStandby()
	clustertest.RequireFailure(t, "no standby", "standby", "switch", "--seed", copied.GetSeed(), "--primary", primary.GetSeed(), "--dir", copied.directory)
}

func TestStandbyAndRelayedBackupKeepValuesThatResembleCredentials(t *testing.T) {
	const value = `{"session_token":"7f3a9c1e"}`
	primary := startArchivedCluster(t)
	copied, directory := primary.createStandby(1), t.TempDir()
	copied.startFollower(primary)
	primary.writeValues(value)
	copied.waitUntilCopied()
	copied.requireValues(value, value)

	primary.RunCLI("backup", "--dir", directory, "--relay")
	primary.writeValues("later")
	primary.RunCLI("restore", "--dir", directory, "--slots", valueSlots.String(), "--replace")
	primary.requireValues(value, value)
}
