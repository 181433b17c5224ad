package snapshotservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestLeaseEndsWithItsDurationAndItsTerm(t *testing.T) {
	var leases restoreLeases
	key, now := leaseKey{leaseID: 7, term: 2}, time.Now()
	leases.grantLease(5, key, now)
	require.NoError(t, leases.checkLease(5, key, now.Add(api.RestoreLeaseDuration-1)))
	require.ErrorIs(t, leases.checkLease(5, key, now.Add(api.RestoreLeaseDuration)), errLeaseEnded)
	require.ErrorIs(t, leases.checkLease(5, leaseKey{leaseID: 7, term: 4}, now), errLeaseEnded)
	require.ErrorIs(t, leases.checkLease(6, key, now), errLeaseEnded)
}
