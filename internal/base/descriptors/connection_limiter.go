package descriptors

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// ConnectionLimiter bounds the connections of an http.Server. At the limit it closes a connection
// that has no request in progress, so that silent connections cannot exclude other callers.
type ConnectionLimiter struct {
	MaxCount int

	mutex       sync.Mutex
	connections map[net.Conn]*list.Element // nil during a request
	// unused connections have not completed a request header; idle ones have. The oldest is first.
	unused, idle list.List
}

// TrackState is the server's ConnState hook. A hijacked connection counts until Release.
func (l *ConnectionLimiter) TrackState(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		evicted := l.admitConnection(connection)
		if secured, isTLS := evicted.(*tls.Conn); isTLS {
			evicted = secured.NetConn() // Closing the TLS layer can block on a write.
		}
		if evicted != nil {
			_ = evicted.Close()
		}
	case http.StateActive, http.StateIdle:
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if !l.removeConnection(connection) {
			return
		}
		if l.connections[connection] = nil; state == http.StateIdle {
			l.connections[connection] = l.idle.PushBack(connection)
		}
	case http.StateClosed:
		l.Release(connection)
	}
}

// Release stops counting connection.
func (l *ConnectionLimiter) Release(connection net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removeConnection(connection)
}

// admitConnection returns the connection to close, which is nil below the limit, and connection
// itself if all others have a request in progress.
func (l *ConnectionLimiter) admitConnection(connection net.Conn) (evicted net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connections == nil {
		l.connections = map[net.Conn]*list.Element{}
	}
	if len(l.connections) >= l.MaxCount {
		// Evicting from the longer list keeps an excess of either kind from displacing the other.
		candidates := &l.unused
		if l.idle.Len() > l.unused.Len() {
			candidates = &l.idle
		}
		if candidates.Len() == 0 {
			return connection
		}
		evicted = candidates.Front().Value.(net.Conn)
		l.removeConnection(evicted)
	}
	l.connections[connection] = l.unused.PushBack(connection)
	return evicted
}

func (l *ConnectionLimiter) removeConnection(connection net.Conn) (wasCounted bool) {
	element, wasCounted := l.connections[connection]
	if element != nil {
		// Remove ignores an element of another list.
		l.unused.Remove(element)
		l.idle.Remove(element)
	}
	delete(l.connections, connection)
	return wasCounted
}
