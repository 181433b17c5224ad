package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/redis/go-redis/v9"
)

const retryDelay = 50 * time.Millisecond

// purchaseScript returns the new balance, or -1. A refusal is a result and not an
// error, so ONCE remembers it: a retry after a deposit is refused too.
const purchaseScript = `
local price = tonumber(ARGV[2])
if tonumber(redis.call('GET', KEYS[1]) or '0') < price then
  return -1
end
redis.call('HINCRBY', KEYS[2], ARGV[1], 1)
return redis.call('DECRBY', KEYS[1], price)`

// ErrInsufficientFunds means that the order was refused and nothing changed.
var ErrInsufficientFunds = errors.New("the wallet holds less than the price")

// Order is one purchase or sale. The caller chooses ID and Deadline once, and reuses them for every retry.
type Order struct {
	ID, Player, Item string
	Price            int64
	// Deadline is the time after which the order is refused.
	Deadline time.Time
}

// formatKey adds the hash tag that puts the token in the slot of the wallet, so they commit and migrate together.
func (o Order) formatKey(name string) string { return "{" + o.Player + "}:" + name }

// BuyItem executes order at most once and returns the balance right after it. If
// ctx ends first, the outcome is unknown; call again with the same order to learn it.
func BuyItem(ctx context.Context, client *redis.Client, order Order) (balance int64, err error) {
	balance, err = retryOrder(ctx, order, func() (int64, error) {
		return client.Do(ctx, "ONCE", order.formatKey("order:"+order.ID), "PXAT", order.Deadline.UnixMilli(),
			"EVAL", purchaseScript, 2, order.formatKey("wallet"), order.formatKey("inventory"), order.Item, order.Price).Int64()
	})
	if err == nil && balance < 0 {
		return 0, ErrInsufficientFunds
	}
	return balance, err
}

func retryOrder(ctx context.Context, order Order, attempt func() (int64, error)) (int64, error) {
	for {
		balance, err := attempt()
		if err == nil || !isRetryable(err) {
			return balance, err
		}
		select {
		case <-ctx.Done():
			return 0, fmt.Errorf("the outcome of order %s is unknown: %w", order.ID, err)
		case <-time.After(retryDelay):
		}
	}
}

// isRetryable accepts network errors, conflicts, and the replies of a shard without a leader.
func isRetryable(err error) bool {
	if _, isReply := errors.AsType[redis.Error](err); !isReply || errors.Is(err, redis.TxFailedErr) {
		return !errors.Is(err, ErrMissingItem)
	}
	return redis.HasErrorPrefix(err, "UNKNOWNOUTCOME") || redis.HasErrorPrefix(err, "UNAVAILABLE")
}
