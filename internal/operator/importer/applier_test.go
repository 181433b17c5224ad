package importer

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/respclient"
)

func TestRejectionOfAnotherApplierEndsTheRound(t *testing.T) {
	// The context has ended, so nothing is dialed.
	ctx, cancel := context.WithCancelCause(t.Context())
	rejection := &rejectionError{requestIndex: 5, reply: "BUSYKEY"}
	cancel(rejection)
	router := newBulkRouter(new(respclient.Pool), []*admin.Shard{{Slots: slot.NewFullSet()}}, time.Minute)
	applier := newApplier(router, markerPrefix, 1)
	require.NoError(t, applier.addUnit(ctx, []byte("key"), makeCommand("DEL", []byte("key"))))
	require.Equal(t, rejection, applier.sendRound(ctx, applier.open))
}
