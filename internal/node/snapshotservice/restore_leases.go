package snapshotservice

import (
	"errors"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// errLeaseEnded is no refusal: a command that still runs repeats the request with a new lease.
var errLeaseEnded = errors.New("the lease of the request has ended")

// leaseKey is equal for the requests of one lease, unless the slot has had another leader or owner between them.
type leaseKey struct {
	leaseID    uint64
	term       uint64
	validityID uint32
}

type restoreLease struct {
	leaseKey
	expiresAt time.Time
}

// restoreLeases rejects the delayed requests of a command that has ended; see api.RestoreLeaseDuration.
// Its methods run inside the slot's transactions, which orders them with the writes that they guard.
type restoreLeases struct {
	// leasesBySlot maps a slot.ID to its latest restoreLease.
	leasesBySlot sync.Map
}

func (l *restoreLeases) grantLease(id slot.ID, key leaseKey, now time.Time) {
	l.leasesBySlot.Store(id, restoreLease{key, now.Add(api.RestoreLeaseDuration)})
}

func (l *restoreLeases) revokeLease(id slot.ID) { l.leasesBySlot.Delete(id) }

func (l *restoreLeases) checkLease(id slot.ID, key leaseKey, now time.Time) error {
	stored, _ := l.leasesBySlot.Load(id)
	if lease, _ := stored.(restoreLease); lease.leaseKey != key || !now.Before(lease.expiresAt) {
		return errLeaseEnded
	}
	return nil
}
