package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const initialBalance = 100

// players start on both shards. Each has the item of its own name.
var players = []string{"a", "b", "c", "d"}

// auditPlayers reads all players at one instant.
func auditPlayers(ctx context.Context, router *redis.Client) (coinTotal int, items []string, err error) {
	transaction := router.TxPipeline()
	for _, player := range players {
		transaction.Get(ctx, formatWalletKey(player))
		transaction.SMembers(ctx, formatItemsKey(player))
	}
	replies, err := transaction.Exec(ctx)
	for pair := range slices.Chunk(replies, 2) {
		balance, _ := pair[0].(*redis.StringCmd).Int() // err has any failure.
		coinTotal, items = coinTotal+balance, append(items, pair[1].(*redis.StringSliceCmd).Val()...)
	}
	slices.Sort(items)
	return coinTotal, items, err
}

func TestCoinsAndItemsAreConservedThroughMigrationsAndFaults(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	routers := []*clustertest.Process{cluster.StartRouter(), cluster.StartRouter()}
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.WaitTimeout)
	defer cancel()
	auditor := cluster.NewNodeClient(routers[0])
	for _, player := range players {
		require.NoError(t, errors.Join(auditor.Set(ctx, formatWalletKey(player), initialBalance, 0).Err(), auditor.SAdd(ctx, formatItemsKey(player), player).Err()))
	}

	var attemptCount, tradeCount, auditCount atomic.Int64
	var isStopped atomic.Bool
	var clients errgroup.Group
	for index := range 6 {
		// Like a balancer, the client dials the first router that accepts.
		router := redis.NewClient(&redis.Options{Dialer: func(context.Context, string, string) (net.Conn, error) {
			conn, err := net.Dial("tcp", routers[index%len(routers)].ClientAddress)
			if err != nil {
				return net.Dial("tcp", routers[0].ClientAddress)
			}
			return conn, nil
		}})
		defer router.Close()
		clients.Go(func() error {
			for !isStopped.Load() {
				order := rand.Perm(len(players))
				trade := Trade{
					ID: strconv.FormatInt(attemptCount.Add(1), 10), Seller: players[order[0]], Buyer: players[order[1]],
					Item: players[rand.IntN(len(players))], Price: rand.Int64N(60), Deadline: time.Now().Add(time.Hour),
				}
				balance, err := ExecuteTrade(ctx, router, trade)
				if errors.Is(err, ErrDeclined) {
					continue
				}
				repeated, repeatedErr := ExecuteTrade(ctx, router, trade)
				if err != nil || repeatedErr != nil || repeated != balance {
					return errors.Join(err, repeatedErr, fmt.Errorf("trade %s returned %d, and then %d", trade.ID, balance, repeated))
				}
				tradeCount.Add(1)
			}
			return nil
		})
	}
	clients.Go(func() error {
		for !isStopped.Load() {
			coinTotal, items, err := auditPlayers(ctx, auditor)
			if err == nil && (coinTotal != len(players)*initialBalance || !slices.Equal(items, players)) {
				return fmt.Errorf("the players have %d coins and the items %v", coinTotal, items)
			} else if err == nil {
				auditCount.Add(1)
			}
		}
		return nil
	})
	waitForProgress := func() {
		expectedTrades, expectedAudits := tradeCount.Load()+10, auditCount.Load()+2
		require.Eventually(t, func() bool { return tradeCount.Load() >= expectedTrades && auditCount.Load() >= expectedAudits },
			clustertest.WaitTimeout, time.Millisecond, "further trades and audits")
	}
	for _, injectFault := range []func(){
		func() { cluster.Migrate(fmt.Sprint(slot.HashKey([]byte("b"))), 1) },
		func() { cluster.Pause(routers[1]) },
		func() { cluster.Resume(routers[1]) },
		func() { cluster.Kill(routers[1]) },
		func() { cluster.Kill(cluster.FindLeader(1)) },
		func() { cluster.Pause(cluster.FindLeader(0)) },
	} {
		waitForProgress()
		injectFault()
	}
	waitForProgress()
	isStopped.Store(true)
	require.NoError(t, clients.Wait())
}
