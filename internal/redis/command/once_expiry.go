package command

import (
	"iter"
	"math"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// lookupToken finds a token that had not expired when the request arrived, because a retry may wait
// for the commit of the first attempt.
func (c *Context) lookupToken(key []byte) keyspace.Record {
	if nowMillis := c.NowMillis; c.ArrivalMillis > 0 && c.Resumed == nil {
		c.NowMillis = min(nowMillis, c.ArrivalMillis)
		defer func() { c.NowMillis = nowMillis }()
	}
	return c.Lookup(key)
}

type storedToken struct {
	key            []byte
	expireAtMillis int64
	// startMillis is the time from which the TTL counts.
	startMillis int64
}

// VisitStoredTokens visits the tokens that the transaction has stored. The TTL of each counts from startMillis.
func (c *Context) VisitStoredTokens(visit func(key []byte, startMillis, expireAtMillis int64)) {
	for _, stored := range c.storedTokens {
		visit(stored.key, stored.startMillis, stored.expireAtMillis)
	}
}

// RestartTokenExpiry follows the last command of a transaction. It makes the TTL of each token that the
// transaction has stored count from now, so that a long transaction commits no expired token.
func (c *Context) RestartTokenExpiry(readClock func() (nowMillis int64)) {
	for range c.ExtendTokens(&c.Transaction, readClock) {
		continue
	}
}

// ExtendTokens is RestartTokenExpiry in target, which sees the effects of c under the same locks. It yields
// the size of the effects of target after each write.
func (c *Context) ExtendTokens(target *keyspace.Transaction, readClock func() (nowMillis int64)) iter.Seq[int] {
	// minElapsedMillis spares short transactions a second write. It is 1% of the shortest TTL.
	const minElapsedMillis = 10
	return func(yield func(effectBytes int) bool) {
		for index := range c.storedTokens {
			stored := &c.storedTokens[index]
			elapsedMillis := readClock() - stored.startMillis
			if elapsedMillis < minElapsedMillis {
				continue
			}
			if token := target.Lookup(stored.key); token.Type == keyspace.TypeOnceToken && token.ExpireAtMillis == stored.expireAtMillis {
				stored.expireAtMillis += min(elapsedMillis, math.MaxInt64-stored.expireAtMillis)
				stored.startMillis += elapsedMillis
				target.SetTokenExpiry(&token, stored.startMillis, stored.expireAtMillis)
				if target.Save(&token); !yield(len(target.Txn.GetEffects())) {
					return
				}
			}
		}
	}
}
