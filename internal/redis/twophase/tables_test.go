package twophase

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

var startTime = time.Unix(1000, 0)

// newClaim returns an exclusive claim. A priority of 0 stands for a request outside a transaction across slots.
func newClaim(priority byte, tags ...keyspace.Tag) Claim {
	return Claim{ID: keyspace.TransactionID{priority}, Priority: uint64(priority), Lock: keyspace.Lock{Tags: tags, IsExclusive: true}}
}

func addHolder(table *LockTable, kind Kind, claim Claim) *Holder {
	holder := &Holder{Claim: claim, Kind: kind, AcquiredAt: startTime}
	table.AddHolder(holder)
	return holder
}

func addWaiter(t *testing.T, table *LockTable, claim Claim) (_ *Waiter, isWoken *bool) {
	isWoken = new(bool)
	waiter := &Waiter{Claim: claim, AcquiresLock: claim.Priority != 0, Wake: func() { *isWoken = true }}
	require.True(t, table.IsBlocked(waiter))
	table.AddWaiter(waiter)
	return waiter, isWoken
}

func TestPartIsOverdueByTheAgeOfItsWaiter(t *testing.T) {
	for name, test := range map[string]struct {
		waiters     []Claim
		expectedAge time.Duration
	}{
		"no waiter":           {nil, IdleTimeout},
		"command":             {[]Claim{newClaim(0, 1)}, ContendedTimeout},
		"younger transaction": {[]Claim{newClaim(6, 1)}, ContendedTimeout},
		"older transaction":   {[]Claim{newClaim(4, 1)}, 0},
		"older transaction behind a command on two tags": {[]Claim{newClaim(0, 1, 2), newClaim(4, 2)}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var table LockTable
			holder := addHolder(&table, Prepare, newClaim(5, 1))
			for _, claim := range test.waiters {
				addWaiter(t, &table, claim)
			}
			if test.expectedAge > 0 {
				require.Empty(t, table.ExpireHolders(startTime.Add(test.expectedAge-1)))
			}
			require.Equal(t, []*Holder{holder}, table.ExpireHolders(startTime.Add(test.expectedAge)))
			require.Empty(t, table.ExpireHolders(startTime.Add(time.Hour)))
			require.Same(t, holder, table.FindHolder(holder.ID), "only a decision ends a prepared part")
		})
	}
}

func TestCommandsPrecedeTransactionsWhichRunByAge(t *testing.T) {
	var table LockTable
	holder := addHolder(&table, Prepare, newClaim(1, 1))
	younger, isYoungerWoken := addWaiter(t, &table, newClaim(3, 1))
	older, isOlderWoken := addWaiter(t, &table, newClaim(2, 1))
	plain, isPlainWoken := addWaiter(t, &table, newClaim(0, 1))
	require.True(t, table.IsContended(younger))
	require.False(t, table.IsContended(older))
	require.False(t, table.IsBlocked(&Waiter{Claim: newClaim(9, 2), AcquiresLock: true}))

	table.RemoveHolder(holder.ID)
	require.Equal(t, []bool{true, false, false}, []bool{*isPlainWoken, *isOlderWoken, *isYoungerWoken})
	table.RemoveWaiter(plain)
	require.Equal(t, []bool{true, false}, []bool{*isOlderWoken, *isYoungerWoken})
	table.RemoveWaiter(older)
	require.True(t, *isYoungerWoken)
	table.RemoveWaiter(younger)
	require.True(t, table.IsEmpty())
}

func TestWriteInvalidatesAReadAndWaitsForALockingRead(t *testing.T) {
	var table LockTable
	read, lockingRead := newClaim(1, 1), newClaim(2, 2)
	read.Lock.IsExclusive, lockingRead.Lock.IsExclusive = false, false
	addHolder(&table, Read, read)
	addHolder(&table, LockingRead, lockingRead)
	require.False(t, table.IsBlocked(&Waiter{Claim: Claim{Lock: lockingRead.Lock}}))

	writer := Waiter{Claim: newClaim(0, 1)}
	require.False(t, table.IsBlocked(&writer))
	table.InvalidateReads(&writer.Claim)
	require.Nil(t, table.FindHolder(read.ID))

	_, isWoken := addWaiter(t, &table, newClaim(0, 2))
	require.Empty(t, table.ExpireHolders(startTime.Add(ContendedTimeout)))
	require.True(t, *isWoken)
}

func TestScanWaitsOnlyForEarlierParts(t *testing.T) {
	var table LockTable
	earlier, scan := addHolder(&table, Prepare, newClaim(1, 1)), &Waiter{ReadsAllKeys: true, Wake: func() {}}
	require.True(t, table.IsBlocked(scan))
	table.AddWaiter(scan)
	addHolder(&table, Prepare, newClaim(2, 2))
	table.RemoveHolder(earlier.ID)
	require.False(t, table.IsBlocked(scan))
}

func TestAbortHorizonReplacesADeletedAbort(t *testing.T) {
	var table DecisionTable
	aborted, later := &Step{ID: keyspace.TransactionID{1}, PreparedAt: 10}, &Step{ID: keyspace.TransactionID{2}, PreparedAt: 11}
	require.True(t, table.MayCommit(aborted))
	table.AddDecision(aborted.ID, keyspace.Decision{Outcome: keyspace.OutcomeAbort, PreparedAt: aborted.PreparedAt}, startTime)
	require.False(t, table.MayCommit(aborted))
	require.Empty(t, table.ExpireDecisions(startTime.Add(DecisionTimeout-1)))
	require.Contains(t, table.ExpireDecisions(startTime.Add(DecisionTimeout)), aborted.ID)
	table.RemoveDecision(aborted.ID)
	require.True(t, table.IsEmpty())
	require.False(t, table.MayCommit(aborted))
	require.True(t, table.MayCommit(later))
}
