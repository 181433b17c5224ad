package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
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

	// A few goroutines drive all clients, so that the storm does not delay the
	// benchmark's own data requests.
	clients []net.Conn
	readers [stormReaderCount]stormReader
	result  StormResult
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
	clients := make([]net.Conn, s.ClientCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(stormDialConcurrency)
	for index := range clients {
		group.Go(func() error {
			connection, err := session.Client.DialNode(ctx, addresses[index%len(addresses)])
			if err == nil {
				clients[index] = connection.Conn
			}
			return err
		})
	}
	err := group.Wait()
	s.clients = slices.DeleteFunc(clients, func(client net.Conn) bool { return client == nil })
	if err != nil {
		s.closeClients()
	}
	return err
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
		if err := s.refreshAll(request.Bytes(), startedAt, session.Config.Timeout); err != nil {
			return fmt.Errorf("routing refresh: %w", err)
		}
		session.AddEvent("storm", startedAt)
		s.result.RoundCount++
	}
	return nil
}

func (s *Storm) refreshAll(request []byte, startedAt time.Time, timeout time.Duration) error {
	sent := make(chan net.Conn, len(s.clients))
	var senders, readers errgroup.Group
	for clients := range slices.Chunk(s.clients, len(s.clients)/max(1, runtime.GOMAXPROCS(0)/4)+1) {
		senders.Go(func() error {
			for index, client := range clients {
				if _, err := client.Write(request); err != nil {
					return err
				}
				sent <- client
				// A goroutine that never blocks delays the timers of its processor by 10 ms.
				if index%stormSendsPerYield == 0 {
					runtime.Gosched()
				}
			}
			return nil
		})
	}
	for index := range s.readers {
		readers.Go(func() error { return s.readers[index].readReplies(sent, startedAt, timeout) })
	}
	err := senders.Wait()
	close(sent)
	return errors.Join(err, readers.Wait())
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
	for _, client := range s.clients {
		_ = client.Close() // A second Close fails and does no harm.
	}
}
