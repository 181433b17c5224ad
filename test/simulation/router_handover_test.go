package simulation

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/router/routertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// maxHandoverInterval separates the replacements of a router.
var maxHandoverInterval = 3 * time.Second

// inheritedListener is one router's duplicate of a listener.
type inheritedListener struct {
	net.Listener
	accepted <-chan net.Conn
	closed   <-chan struct{}
	cancel   context.CancelFunc
}

func (l *inheritedListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *inheritedListener) Close() error {
	l.cancel()
	return nil
}

// runReplacedRouters serves address with a series of routers, each of which hands its connections to the next.
func runReplacedRouters(ctx context.Context, config router.Config, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	accepted := make(chan net.Conn)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			accepted <- conn
		}
	}()
	startServing := func(r *router.Router) (stop func()) {
		lifetime, cancel := context.WithCancel(ctx)
		var serving sync.WaitGroup
		serving.Go(func() { _ = r.Serve(&inheritedListener{listener, accepted, lifetime.Done(), cancel}) }) // Only stop fails it.
		return func() {
			cancel()
			serving.Wait()
		}
	}
	current, err := router.New(config)
	if err != nil {
		return err
	}
	stopServing := startServing(current)
	for ctx.Err() == nil {
		next, err := router.New(config)
		if err != nil {
			return err
		}
		for clock.Sleep(ctx, simulator.ChooseDuration(maxHandoverInterval/10, maxHandoverInterval)) == nil && next.CheckReady(ctx) != nil {
			continue
		}
		stopServing()
		_ = routertest.HandOver(ctx, current, next, func() { stopServing = startServing(next) }) // Only the end of ctx fails it.
		current.Close()
		current = next
	}
	current.Close()
	return nil
}
