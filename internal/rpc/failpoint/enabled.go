//go:build failpoints

package failpoint

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

type barrier struct {
	isReached atomic.Bool
	disabled  chan struct{}
}

// barriers maps the Name of each enabled failpoint to its barrier.
var barriers sync.Map

// RunHook blocks while the failpoint is enabled.
func RunHook(step, subject string) {
	if enabled, isEnabled := barriers.Load(Name{step, subject}); isEnabled {
		enabled.(*barrier).isReached.Store(true)
		<-enabled.(*barrier).disabled
	}
}

// HandleMethods serves Enable, IsReached and Disable on endpoint.
func HandleMethods(endpoint *transport.Endpoint) {
	Enable.Handle(endpoint, func(_ context.Context, name Name) (api.Empty, error) {
		barriers.LoadOrStore(name, &barrier{disabled: make(chan struct{})})
		return api.Empty{}, nil
	})
	IsReached.Handle(endpoint, func(_ context.Context, name Name) (bool, error) {
		enabled, isEnabled := barriers.Load(name)
		return isEnabled && enabled.(*barrier).isReached.Load(), nil
	})
	Disable.Handle(endpoint, func(_ context.Context, name Name) (api.Empty, error) {
		if enabled, isEnabled := barriers.LoadAndDelete(name); isEnabled {
			close(enabled.(*barrier).disabled)
		}
		return api.Empty{}, nil
	})
}
