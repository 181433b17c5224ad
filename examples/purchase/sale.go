package main

import (
	"context"
	"errors"

	"github.com/redis/go-redis/v9"
)

// ErrMissingItem means that the inventory lacks the item, and that the order has not been executed.
var ErrMissingItem = errors.New("the inventory does not hold the item")

// SellItem executes order at most once, with WATCH in place of a script. The cluster should require those watches,
// because other libraries drop them when they reconnect:
//
//	slotkv settings --seed 127.0.0.1:10020 --require-watch '{*}:wallet' --require-watch '{*}:inventory'
func SellItem(ctx context.Context, client *redis.Client, order Order) (balance int64, err error) {
	token, inventory, wallet := order.formatKey("order:"+order.ID), order.formatKey("inventory"), order.formatKey("wallet")
	return retryOrder(ctx, order, func() (int64, error) {
		var credit *redis.IntCmd
		err := client.Watch(ctx, func(tx *redis.Tx) error {
			if err := checkSale(ctx, tx, token, inventory, order.Item); err != nil {
				return err
			}
			_, err := tx.TxPipelined(ctx, func(pipeline redis.Pipeliner) error {
				pipeline.Do(ctx, "ONCE", token, "PXAT", order.Deadline.UnixMilli())
				pipeline.HIncrBy(ctx, inventory, order.Item, -1)
				credit = pipeline.IncrBy(ctx, wallet, order.Price)
				return nil
			})
			return err
		}, inventory, wallet)
		if err != nil {
			return 0, err
		}
		return credit.Result()
	})
}

// checkSale also accepts an order that has already sold the last item, whose transaction returns the stored reply.
func checkSale(ctx context.Context, tx *redis.Tx, token, inventory, item string) error {
	itemCount, err := tx.HGet(ctx, inventory, item).Int()
	if itemCount > 0 || err != nil && !errors.Is(err, redis.Nil) {
		return err
	}
	tokenCount, err := tx.Exists(ctx, token).Result()
	if err == nil && tokenCount == 0 {
		return ErrMissingItem
	}
	return err
}
