package clientconn

import (
	"net"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/fairshare"
)

const (
	// evictionAge lets any new connection replace one that has not authenticated.
	evictionAge = 2 * time.Second
	// maxExcessCount connections above the limit stand for evicted ones that are closing.
	maxExcessCount = 32
)

// UnauthenticatedSet holds the connections that have yet to authenticate. The zero value is empty. It is safe for concurrent use.
type UnauthenticatedSet struct {
	mutex   sync.Mutex
	byHost  fairshare.Table[*Conn]
	entries map[*Conn]unauthenticatedEntry
}

type unauthenticatedEntry struct {
	addedAt time.Time
	timer   *time.Timer
}

// FormatHost returns address without its port.
func FormatHost(address net.Addr) string {
	host, _, _ := net.SplitHostPort(address.String()) // A TCP address has a port.
	return host
}

// Add kills conn after timeout, unless Remove precedes that. A repetition does not extend the time.
func (s *UnauthenticatedSet) Add(conn *Conn, timeout time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.entries == nil {
		s.entries = map[*Conn]unauthenticatedEntry{}
	}
	if _, exists := s.entries[conn]; !exists {
		s.entries[conn] = unauthenticatedEntry{time.Now(), time.AfterFunc(timeout, conn.Kill)}
		s.byHost.Add(FormatHost(conn.RemoteAddr()), conn)
	}
}

// Remove follows the authentication or the end of any connection.
func (s *UnauthenticatedSet) Remove(conn *Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if removed, exists := s.entries[conn]; exists {
		removed.timer.Stop()
		delete(s.entries, conn)
		s.byHost.Remove(conn)
	}
}

// AdmitOrEvict reports whether conn may join openCount connections. At maxCount it evicts one of the host with the most
// unauthenticated ones, if that host has more than its share or the connection has reached evictionAge.
func (s *UnauthenticatedSet) AdmitOrEvict(conn *Conn, openCount, maxCount int) (isAdmitted bool) {
	if openCount < maxCount {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	evicted, isFair := s.byHost.FindEvictable(FormatHost(conn.RemoteAddr()))
	// A host that replaces its own connections leaves half of the excess to the others.
	isReplaceable := evicted != nil && time.Since(s.entries[evicted].addedAt) >= evictionAge && openCount < maxCount+maxExcessCount/2
	if !isReplaceable && (!isFair || openCount >= maxCount+maxExcessCount) {
		return false
	}
	s.byHost.Remove(evicted)
	evicted.isEvicted.Store(true)
	go evicted.Kill() // Its handler may call Remove.
	return true
}
