package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

var deadline = time.Now().Add(time.Hour)

func TestEveryOrderIsChargedOnceThroughMigrationAndFailover(t *testing.T) {
	const initialBalance, price, buyerCount = 1_000_000_000, 7, 8
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	router := cluster.StartRouter()
	client, walletSlot := cluster.NewNodeClient(router), slot.HashKey([]byte("{b}"))
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	require.NoError(t, client.Set(ctx, "{b}:wallet", initialBalance, 0).Err())

	var orderCount atomic.Int64
	var isStopped atomic.Bool
	var buyers errgroup.Group
	for range buyerCount {
		buyers.Go(func() error {
			for !isStopped.Load() {
				order := Order{ID: fmt.Sprint(orderCount.Add(1)), Player: "b", Item: "sword", Price: price, Deadline: deadline}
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
	_, err := BuyItem(ctx, client, Order{ID: "large", Player: "b", Item: "castle", Price: 2 * initialBalance, Deadline: deadline})
	require.ErrorIs(t, err, ErrInsufficientFunds)
}

func TestConcurrentSalesSellOneItemOnce(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	cluster.RunCLI("settings", "--require-watch", "{*}:wallet", "--require-watch", "{*}:inventory")
	client := cluster.NewNodeClient(cluster.StartRouter())
	// SellItem retries a conflict until ctx ends.
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	require.NoError(t, client.HSet(ctx, "{b}:inventory", "sword", 1).Err())
	var sellers errgroup.Group
	for index := range 8 {
		sellers.Go(func() error {
			order := Order{ID: strconv.Itoa(index), Player: "b", Item: "sword", Price: 30, Deadline: deadline}
			if _, err := SellItem(ctx, client, order); errors.Is(err, ErrMissingItem) {
				return nil
			}
			_, err := SellItem(ctx, client, order)
			return err
		})
	}
	require.NoError(t, sellers.Wait())
	require.Equal(t, "30", client.Get(ctx, "{b}:wallet").Val())
}
