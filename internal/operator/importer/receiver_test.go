package importer

import (
	"bufio"
	"bytes"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

func TestReceiverStopsAtTheReserveAndStillSavesCheckpoints(t *testing.T) {
	local, remote := net.Pipe()
	defer local.Close()
	go func() { _, _ = io.Copy(io.Discard, remote) }()
	f := &follower{pathPrefix: filepath.Join(t.TempDir(), "0"), reservedBytes: math.MaxInt64}
	f.link = &link{Conn: local, reader: bufio.NewReader(bytes.NewReader(make([]byte, 4*linkBufferBytes)))}
	spool, err := os.Create(f.getSpoolPath())
	require.NoError(t, err)
	defer spool.Close()
	require.ErrorContains(t, f.copyStream(t.Context(), spool, new(followerState)), "is full")
	require.EqualValues(t, linkBufferBytes, f.link.offset)

	f.state.AppliedOffset = linkBufferBytes
	require.ErrorAs(t, f.receiveStream(t.Context(), t.Context(), spool), new(linkError))
	require.EqualValues(t, linkBufferBytes, f.link.offset)
	var saved followerState
	require.NoError(t, fsutil.ReadStateFile(f.getStatePath(), formatVersion, &saved))
	require.EqualValues(t, linkBufferBytes, saved.AppliedOffset)
}
