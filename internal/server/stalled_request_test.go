package server

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard"
)

func TestStalledRequestIsDisconnectedOnlyIfItsClientMayResendEverything(t *testing.T) {
	isCancelled := func(c *client) bool { return c.stallGuard.state.Load() == guardCancelled }
	for _, test := range []struct {
		name           string
		commands       []string
		replies        []string
		expectedResult string
	}{
		{"read", []string{"GET {b}k"}, nil, "$-1"},
		{"write", []string{"INCR {b}k"}, nil, "$-1"},
		{"earlier write", []string{"INCR {c}k", "INCR {b}k"}, []string{":1", ":1"}, "$1 1"},
		{"watch", []string{"WATCH {c}k", "INCR {b}k"}, []string{"+OK", ":1"}, "$1 1"},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := startTestShard(t, Config{})
			node, client := s.findLeader(), s.connect()
			release := holdKeyLock(t, node.shard, "{b}k")
			client.send(test.commands...)
			if test.name == "earlier write" {
				observer := s.connect()
				waitUntil(t, "the earlier write has run", func() bool { return observer.call("GET {c}k") == "$1 1" })
			}
			checkStall := func() { node.server.SetStoreStalled(true) }
			if test.replies == nil {
				waitUntil(t, "the request is cancelled", func() bool {
					checkStall()
					return slices.ContainsFunc(node.server.listClients(), isCancelled)
				})
				client.requireClosed()
				release()
				waitUntil(t, "the request has ended", func() bool { return len(node.server.listClients()) == 0 })
			} else {
				for range 4 * guardCancelled {
					checkStall()
					time.Sleep(time.Millisecond)
				}
				release()
				client.requireReplies(test.replies...)
			}
			s.connect().requireExchange("GET {b}k", test.expectedResult)
		})
	}
}

// holdKeyLock runs a write of key that blocks until release, as one does that waits for the disk.
func holdKeyLock(t *testing.T, local *shard.Shard, key string) (release func()) {
	started, released, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	b, announceStart := newBatch(), sync.OnceFunc(func() { close(started) })
	request := shard.Request{Slot: slotOfB, Key: []byte(key), IsWrite: true, Run: func(*command.Context) error {
		announceStart()
		<-released
		return nil
	}}
	go func() {
		defer close(done)
		local.Execute(&b.context, &request)
	}()
	<-started
	release = sync.OnceFunc(func() { close(released); <-done })
	t.Cleanup(release)
	return release
}
