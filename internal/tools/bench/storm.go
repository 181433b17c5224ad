package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/tools/bench/migrator"
	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
)

const (
	stormDialConcurrency = 32
	stormSendsPerYield   = 32
	stormReaderCount     = 32
)

// Storm is the scenario in which many clients refresh their routing at once after each cutover.
type Storm struct {
	ClientCount int
	RoundCount  int
	// Subcommand is SLOTS, SHARDS or NODES.
	Subcommand string
	// IsAimedAtOneShard connects the clients only to the replicas of the shard that
	// first owns the moving slots, instead of to every node.
	IsAimedAtOneShard bool
	// SkipsCutovers refreshes without migrating.
	SkipsCutovers bool
	// Reconnects makes each refresh close its connection and use a new one.
	Reconnects bool

	// A few goroutines drive all clients, so that the storm does not delay the
	// benchmark's own data requests.
	clients []net.Conn
	// mutex orders the replacement of a client with closeClients.
	mutex     sync.Mutex
	session   *Session
	addresses []string
	readers   [stormReaderCount]stormReader
	result    StormResult
}

// StormResult is the result of Storm.
type StormResult struct {
	ClientCount int `json:"clients"`
	NodeCount   int `json:"nodes"`
	RoundCount  int `json:"rounds"`
	ReplyBytes  int `json:"reply_bytes"`
	// Refresh is measured from the start of a round, when all clients intend to send.
	Refresh Latency `json:"refresh"`
}

func (r StormResult) String() string {
	return fmt.Sprintf("%d rounds of %d clients on %d nodes, %d bytes a reply\nrefresh, from the start of its round: p50 %.0f ms, p99 %.0f ms, max %.0f ms",
		r.RoundCount, r.ClientCount, r.NodeCount, r.ReplyBytes, r.Refresh.P50, r.Refresh.P99, r.Refresh.Max)
}

// Name implements Scenario.
func (s *Storm) Name() string { return "storm" }

// Prepare implements Scenario.
func (s *Storm) Prepare(ctx context.Context, session *Session) error {
	var addresses []string
	for _, shard := range session.Shards {
		if !s.IsAimedAtOneShard || (addresses == nil && shard.Slots.Overlaps(session.Config.MovingSlots)) {
			addresses = append(append(addresses, shard.Primary), shard.Replicas...)
		}
	}
	s.result = StormResult{ClientCount: s.ClientCount, NodeCount: len(addresses)}
	session.Logf("connecting %d clients to %d nodes", s.ClientCount, len(addresses))
	s.session, s.addresses, s.clients = session, addresses, make([]net.Conn, s.ClientCount)
	err := s.connectAll(ctx, func(net.Conn) error { return nil })
	if err != nil {
		s.closeClients()
	}
	return err
}

// connectAll replaces the connection of each client, and passes it to use.
func (s *Storm) connectAll(ctx context.Context, use func(net.Conn) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for first := range stormDialConcurrency {
		group.Go(func() error {
			for index := first; index < len(s.clients); index += stormDialConcurrency {
				if client := s.clients[index]; client != nil {
					_ = client.Close() // The new connection does not depend on it.
				}
				connection, err := s.session.Client.DialNode(ctx, s.addresses[index%len(s.addresses)])
				if err != nil {
					return err
				}
				s.mutex.Lock()
				s.clients[index] = connection.Conn
				s.mutex.Unlock()
				if err := use(connection.Conn); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// Run implements Scenario.
func (s *Storm) Run(ctx context.Context, session *Session) error {
	defer context.AfterFunc(ctx, s.closeClients)()
	var request resp.Writer
	request.WriteCommand("CLUSTER", s.Subcommand)
	for range s.RoundCount {
		if !s.SkipsCutovers {
			result, err := session.Migrate(ctx, migrator.NoCancel)
			if err != nil {
				return err
			}
			if !result.IsMoved && !session.Config.ToleratesFaults {
				return fmt.Errorf("a migration was rolled back: %s", result.Message)
			}
		}
		startedAt := time.Now()
		if err := s.refreshAll(ctx, request.Bytes(), startedAt, session.Config.Timeout); err != nil {
			return fmt.Errorf("routing refresh: %w", err)
		}
		session.AddEvent("storm", startedAt)
		s.result.RoundCount++
	}
	return nil
}

func (s *Storm) refreshAll(ctx context.Context, request []byte, startedAt time.Time, timeout time.Duration) (err error) {
	sent := make(chan net.Conn, len(s.clients))
	var readers errgroup.Group
	for index := range s.readers {
		readers.Go(func() error { return s.readers[index].readReplies(sent, startedAt, timeout) })
	}
	send := func(client net.Conn) error {
		_, err := client.Write(request)
		if err == nil {
			sent <- client
		}
		return err
	}
	if s.Reconnects {
		err = s.connectAll(ctx, send)
	} else {
		err = s.visitClients(send)
	}
	close(sent)
	return errors.Join(err, readers.Wait())
}

func (s *Storm) visitClients(visit func(net.Conn) error) error {
	var group errgroup.Group
	for clients := range slices.Chunk(s.clients, len(s.clients)/max(1, runtime.GOMAXPROCS(0)/4)+1) {
		group.Go(func() error {
			for index, client := range clients {
				if err := visit(client); err != nil {
					return err
				}
				// A goroutine that never blocks delays the timers of its processor by 10 ms.
				if index%stormSendsPerYield == 0 {
					runtime.Gosched()
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// Finish implements Scenario.
func (s *Storm) Finish(context.Context, *Session) (fmt.Stringer, error) {
	s.closeClients()
	var latencies []traffic.Histogram
	for _, reader := range s.readers {
		latencies = append(latencies, reader.latencies)
		s.result.ReplyBytes = max(s.result.ReplyBytes, len(reader.knownReply))
	}
	s.result.Refresh = SummarizeLatency(latencies...)
	return s.result, nil
}

func (s *Storm) closeClients() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, client := range s.clients {
		if client != nil {
			_ = client.Close() // A second Close fails and does no harm.
		}
	}
}
