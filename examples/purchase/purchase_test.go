package main

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestEveryOrderIsChargedOnceThroughMigrationAndFailover(t *testing.T) {
	const initialBalance, price, buyerCount = 1_000_000_000, 7, 8
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client, walletSlot := cluster.NewClient(), slot.HashKey([]byte("{b}"))
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	require.NoError(t, client.Set(ctx, "{b}:wallet", initialBalance, 0).Err())

	var orderCount atomic.Int64
	var isStopped atomic.Bool
	var buyers errgroup.Group
	for range buyerCount {
		buyers.Go(func() error {
			for !isStopped.Load() {
				order := Order{ID: strconv.FormatInt(orderCount.Add(1), 10), Player: "b", Item: "sword", Price: price}
				balance, err := BuyItem(ctx, client, order)
				if err != nil {
					return err
				}
				if repeated, err := BuyItem(ctx, client, order); err != nil || repeated != balance {
					return fmt.Errorf("order %s returned %d, then %d with error %v", order.ID, balance, repeated, err) //nolint:errorlint // err may be nil
				}
			}
			return nil
		})
	}
	waitForOrders := func() {
		expected := orderCount.Load() + 10*buyerCount
		clustertest.WaitUntil(t, "further orders", func() error {
			if count := orderCount.Load(); count < expected {
				return fmt.Errorf("order count is %d, expected %d", count, expected)
			}
			return nil
		})
	}
	waitForOrders()
	cluster.Migrate(fmt.Sprint(walletSlot), 1)
	waitForOrders()
	cluster.Kill(cluster.FindLeader(1))
	waitForOrders()
	isStopped.Store(true)
	require.NoError(t, buyers.Wait())

	require.Equal(t, fmt.Sprint(initialBalance-price*orderCount.Load()), client.Get(ctx, "{b}:wallet").Val())
	require.Equal(t, fmt.Sprint(orderCount.Load()), client.HGet(ctx, "{b}:inventory", "sword").Val())
	_, err := BuyItem(ctx, client, Order{ID: "large", Player: "b", Item: "castle", Price: 2 * initialBalance})
	require.ErrorIs(t, err, ErrInsufficientFunds)
}
