package bench_test

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// behavior returns the reply to a data command, or nil to close the connection. It runs under the server's lock.
type behavior func(server *fakeServer, args []string) []byte

// fakeServer is a one-node cluster whose behavior a test replaces.
type fakeServer struct {
	address      string
	commandCount atomic.Int64

	mutex        sync.Mutex
	executor     *commandtest.Executor
	behavior     behavior
	ignoresWatch bool
	refusesPing  bool
	// requiredWatchSuffix makes EXEC return null unless a key with that suffix is watched.
	requiredWatchSuffix string
	// isInExec is set while the commands of a transaction run.
	isInExec bool
}

func startFakeServer(t *testing.T) *fakeServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &fakeServer{address: listener.Addr().String(), executor: commandtest.NewExecutor(t)}
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			goroutines.Go(func() { server.serveConnection(connection) })
		}
	})
	t.Cleanup(func() {
		_ = listener.Close()
		goroutines.Wait()
	})
	return server
}

func (s *fakeServer) execute(args ...string) []byte { return slices.Clone(s.executor.DoRaw(args...)) }

func (s *fakeServer) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

// transaction is the MULTI and WATCH state of a connection. A watched wallet only decreases, so its value serves as its version.
type transaction struct {
	lacksRequiredWatch       bool
	isOpen                   bool
	queue                    [][]string
	watchedKey, watchedValue string
}

func (s *fakeServer) serveConnection(connection net.Conn) {
	defer connection.Close()
	var state transaction
	for reader := resp.NewReplyReader(connection); ; {
		request, err := reader.ReadValue()
		if err != nil {
			return
		}
		var args []string
		for _, element := range request.Elements {
			args = append(args, string(element.Bytes))
		}
		var reply []byte
		s.update(func() { reply = s.answerCommand(&state, args) })
		if _, err := connection.Write(reply); err != nil || reply == nil {
			return
		}
	}
}

func (s *fakeServer) answerCommand(state *transaction, args []string) []byte {
	switch strings.ToUpper(args[0]) {
	case "HELLO":
		return []byte("-ERR unknown command\r\n")
	case "INFO":
		return []byte("+redis_version:0.0.0\r\n")
	case "CLUSTER":
		_, port, _ := net.SplitHostPort(s.address)
		return fmt.Appendf(nil, "*1\r\n*3\r\n:0\r\n:16383\r\n*3\r\n+127.0.0.1\r\n:%s\r\n+id\r\n", port)
	case "PING":
		if s.refusesPing {
			return []byte("-ERR max number of clients reached\r\n")
		}
	case "UNWATCH":
		*state = transaction{}
	case "WATCH":
		state.watchedKey, state.watchedValue = args[1], string(s.execute("GET", args[1]))
		state.lacksRequiredWatch = !slices.ContainsFunc(args[1:], func(key string) bool { return strings.HasSuffix(key, s.requiredWatchSuffix) })
	case "MULTI":
		state.isOpen = true
	case "EXEC":
		s.isInExec = true
		defer func() { *state, s.isInExec = transaction{}, false }()
		if state.lacksRequiredWatch || state.watchedKey != "" && !s.ignoresWatch && state.watchedValue != string(s.execute("GET", state.watchedKey)) {
			return []byte("*-1\r\n")
		}
		reply := fmt.Appendf(nil, "*%d\r\n", len(state.queue))
		for _, queued := range state.queue {
			reply = append(reply, s.runDataCommand(queued)...)
		}
		return reply
	default:
		if !state.isOpen {
			return s.runDataCommand(args)
		}
		state.queue = append(state.queue, args)
		return []byte("+QUEUED\r\n")
	}
	return []byte("+OK\r\n")
}

func (s *fakeServer) runDataCommand(args []string) []byte {
	s.commandCount.Add(1)
	if s.behavior != nil {
		return s.behavior(s, args)
	}
	return s.execute(args...)
}

// applyOccasionally applies special to every fifth command called name.
func applyOccasionally(name string, special behavior) behavior {
	count := 0
	return func(server *fakeServer, args []string) []byte {
		if args[0] == name {
			if count++; count%5 == 0 {
				return special(server, args)
			}
		}
		return server.execute(args...)
	}
}
