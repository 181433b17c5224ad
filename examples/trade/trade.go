package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const retryDelay = 50 * time.Millisecond

// Each script uses the keys of one player. An error in either rolls back both.
const (
	sellScript = `
if redis.call('SREM', KEYS[2], ARGV[1]) == 0 then
  return redis.error_reply('DECLINED the seller does not own the item')
end
return redis.call('INCRBY', KEYS[1], ARGV[2])`

	buyScript = `
redis.call('SADD', KEYS[2], ARGV[1])
local balance = redis.call('DECRBY', KEYS[1], ARGV[2])
if balance < 0 then
  return redis.error_reply('DECLINED the buyer has too few coins')
end
return balance`
)

// ErrDeclined is wrapped by the error of a trade that has changed nothing.
var ErrDeclined = errors.New("the trade was declined")

// Trade moves one unique item for coins. The caller chooses ID and Deadline once, and reuses them for every retry.
type Trade struct {
	ID, Seller, Buyer, Item string
	Price                   int64
	// Deadline is the time after which the trade is refused.
	Deadline time.Time
}

func formatWalletKey(player string) string { return "{" + player + "}:wallet" }
func formatItemsKey(player string) string  { return "{" + player + "}:items" }

// ExecuteTrade executes trade at most once, and returns the buyer's balance right after it. If ctx
// ends first, the outcome is unknown; call again with the same trade to learn it.
func ExecuteTrade(ctx context.Context, router *redis.Client, trade Trade) (buyerBalance int64, _ error) {
	for {
		transaction := router.TxPipeline()
		// Many buyers may want the items of one seller. The slot of the token serves them fastest.
		transaction.Do(ctx, "ONCE", "{"+trade.Seller+"}:trade:"+trade.ID, "PXAT", trade.Deadline.UnixMilli())
		transaction.Eval(ctx, sellScript, []string{formatWalletKey(trade.Seller), formatItemsKey(trade.Seller)}, trade.Item, trade.Price)
		purchase := transaction.Eval(ctx, buyScript, []string{formatWalletKey(trade.Buyer), formatItemsKey(trade.Buyer)}, trade.Item, trade.Price)
		_, err := transaction.Exec(ctx)
		if err == nil {
			return purchase.Int64()
		}
		if _, reason, isDeclined := strings.Cut(err.Error(), "DECLINED "); isDeclined {
			return 0, fmt.Errorf("%w: %s", ErrDeclined, reason)
		}
		if !isRetryable(err) {
			return 0, err
		}
		select {
		case <-ctx.Done():
			return 0, fmt.Errorf("the outcome of trade %s is unknown: %w", trade.ID, err)
		case <-time.After(retryDelay):
		}
	}
}

// isRetryable accepts network errors, and the replies of a router that has not reached a shard in time.
func isRetryable(err error) bool {
	_, isReply := errors.AsType[redis.Error](err)
	return !isReply || redis.HasErrorPrefix(err, "UNKNOWNOUTCOME") || redis.HasErrorPrefix(err, "UNAVAILABLE")
}
