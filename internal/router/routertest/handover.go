// Package routertest supports tests of routers.
package routertest

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/router"
)

const readyTimeout = 10 * time.Minute

// HandOver passes the connections of previous to next within one process. It calls startServing once next may accept clients.
func HandOver(ctx context.Context, previous, next *router.Router, startServing func()) error {
	readyCtx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for next.CheckReady(readyCtx) != nil {
		err := clock.Sleep(readyCtx, 10*time.Millisecond)
		if err != nil {
			return err
		}
	}
	previous.HandOver(ctx, func(message []byte, descriptor int) (err error) {
		if descriptor == router.NoDescriptor {
			defer startServing()
			return next.Adopt(message, descriptor)
		}
		descriptor, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return err
		}
		return next.Adopt(message, descriptor)
	}, next.ConfirmAdoption)
	next.EndAdoption()
	return ctx.Err()
}
