package clientconn

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newOwnedConn(host byte) *Conn {
	conn := &Conn{remoteAddress: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
	conn.state.Store(EventOwned)
	return conn
}

func TestUnauthenticatedConnectionsYieldToOtherHostsAndThenToAny(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxCount = 4
		var set UnauthenticatedSet
		var conns [maxCount]*Conn
		for index := range conns {
			conns[index] = newOwnedConn(1)
			set.Add(conns[index], time.Minute)
		}
		set.Remove(conns[0])
		require.False(t, set.AdmitOrEvict(newOwnedConn(1), maxCount, maxCount))
		require.False(t, set.AdmitOrEvict(newOwnedConn(2), maxCount+maxExcessCount, maxCount))
		require.True(t, set.AdmitOrEvict(newOwnedConn(2), maxCount, maxCount))
		time.Sleep(evictionAge)
		require.True(t, set.AdmitOrEvict(newOwnedConn(1), maxCount, maxCount))
		synctest.Wait()
		for index, expected := range [maxCount]bool{false, true, true, false} {
			require.Equal(t, expected, conns[index].IsKilled(), "connection %d", index)
		}
	})
}
