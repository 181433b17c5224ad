package command

import (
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
}

// RestartTokenExpiry follows the last command of a transaction. It makes the TTL of each token that the
// transaction has stored count from now, so that a long transaction commits no expired token.
func (c *Context) RestartTokenExpiry(readClock func() (nowMillis int64)) {
	// minElapsedMillis spares short transactions a second write. It is 1% of the shortest TTL.
	const minElapsedMillis = 10
	for _, stored := range c.storedTokens {
		elapsedMillis := readClock() - c.NowMillis
		if elapsedMillis < minElapsedMillis {
			return
		}
		if token := c.Lookup(stored.key); token.Type == keyspace.TypeOnceToken && token.ExpireAtMillis == stored.expireAtMillis {
			token.ExpireAtMillis += min(elapsedMillis, math.MaxInt64-token.ExpireAtMillis)
			c.Save(&token)
		}
	}
}
