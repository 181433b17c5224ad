package transport

import (
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The first maxReferenceCount connections below the descriptor maxReferenceDescriptor are a sample of all.
	maxReferenceCount      = 15
	maxReferenceDescriptor = 4096
	// A connection has a current round-trip time if it has sent data and got an acknowledgement within maxReferenceIdleMillis.
	maxReferenceIdleMillis = 1500
)

// MeasureReferenceDelay returns the median queueing delay of this process's active TCP connections with third machines: neither
// its own nor that of the stream's peer. The kernels measure it, so no process delays it. It is 0 without such a connection.
func (s *MessageStream) MeasureReferenceDelay() time.Duration {
	var excluded []netip.Addr
	for _, address := range []net.Addr{s.conn.LocalAddr(), s.conn.RemoteAddr()} {
		if tcpAddress, isTCP := address.(*net.TCPAddr); isTCP {
			excluded = append(excluded, tcpAddress.AddrPort().Addr().Unmap().WithZone(""))
		}
	}
	delays := listQueueingDelays(excluded)
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// listQueueingDelays only reads the state of descriptors, so it does not matter who owns or closes them.
func listQueueingDelays(excluded []netip.Addr) (delays []time.Duration) {
	for descriptor := 0; descriptor < maxReferenceDescriptor && len(delays) < maxReferenceCount; descriptor++ {
		remote := readHost(unix.Getpeername(descriptor))
		if !remote.IsValid() || slices.Contains(excluded, remote) || remote == readHost(unix.Getsockname(descriptor)) {
			continue
		}
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && info.Data_segs_out > 0 && max(info.Last_data_sent, info.Last_ack_recv) < maxReferenceIdleMillis {
			delays = append(delays, time.Duration(info.Rtt-min(info.Min_rtt, info.Rtt))*time.Microsecond)
		}
	}
	return delays
}

// readHost returns no valid address after an error, which leaves address nil.
func readHost(address unix.Sockaddr, _ error) netip.Addr {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrFrom4(address.Addr)
	case *unix.SockaddrInet6:
		return netip.AddrFrom16(address.Addr).Unmap()
	}
	return netip.Addr{}
}
