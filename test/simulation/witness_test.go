package simulation

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// trustDisksIfWitness acts as the operator while dead is down. A replica that stopped cleanly in an incomplete
// group needs its witness, so no other wait is ended this way.
func (s *schedule) trustDisksIfWitness(dead *member) {
	for ; s.events[terminationEvent] && dead.downCount > 0; time.Sleep(time.Second) {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		status, err := admin.CallController(ctx, s.admin, api.GetDirectStatus, api.Empty{})
		if err == nil && slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, "was left with "+dead.peerAddress) }) {
			s.recordEvent("the operator trusts the disks")
			_, _ = admin.CallController(ctx, s.admin, api.TrustDisks, api.Empty{}) // The next round repeats it.
		}
		cancel()
	}
}
