package shard

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnceTokenOutlastsACommitThatIsSlowerThanItsTTL(t *testing.T) {
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	s := startSingleReplicaWith(t, func(fixed OwnershipMachine) OwnershipMachine {
		return pausingOwnership{fixed, func() { <-resumed }}
	})
	submitAndRequire := func(line, expected string) {
		result, reply := submitCommand(t, s, time.Now(), line)
		require.Equal(t, expected, reply, line)
		result.CommitFuture.Submit()
	}
	const line = "ONCE {held}token 1 INCR {held}count"
	submitAndRequire(line, ":1\r\n")
	time.Sleep(time.Second + 2*sweepInterval)
	submitAndRequire("KEYS {held}t*", "*1\r\n$11\r\n{held}token\r\n")
	submitAndRequire(line, ":1\r\n")

	resumedAt := time.Now()
	resume()
	require.Eventually(t, func() bool {
		_, reply := submitCommand(t, s, time.Now(), "EXISTS {held}token")
		return reply == ":0\r\n"
	}, time.Minute, 10*time.Millisecond)
	require.GreaterOrEqual(t, time.Since(resumedAt), time.Second)
}

func TestTokenCommitsKeepOnlyTheTokensOfSlowCommits(t *testing.T) {
	newCommit := func(startMillis, endMillis int64) tokenCommit {
		b := &batch{resolvedAtMillis: endMillis}
		b.outcome.Store(int32(Confirmed))
		return tokenCommit{CommitFuture{batch: b}, startMillis, 1000}
	}
	var commits tokenCommits
	key := []byte("slow")
	commits.addToken(key, newCommit(0, 3000))
	for index := range 10 * minPrunedTokenCount {
		commits.addToken(fmt.Append(nil, index), newCommit(3000, 3001))
	}
	require.LessOrEqual(t, len(commits.byKeyHash), minPrunedTokenCount)
	require.EqualValues(t, 4000, commits.ExtendExpiry(key, 1000, 3500))
	require.EqualValues(t, 999, commits.ExtendExpiry(key, 999, 3500), "a client has shortened the TTL")
	require.EqualValues(t, 5000, commits.ExtendExpiry(key, 5000, 6000), "a client has extended the TTL")
}
