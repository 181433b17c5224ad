package command

import (
	"math"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// ExpiryRange spans expiries in Unix milliseconds. The zero value is empty.
type ExpiryRange struct{ firstMillis, lastMillis int64 }

// IsEmpty reports whether the range has no expiry.
func (r ExpiryRange) IsEmpty() bool { return r.lastMillis == 0 }

func (r *ExpiryRange) addExpiry(expireAtMillis int64) {
	if r.IsEmpty() || expireAtMillis < r.firstMillis {
		r.firstMillis = expireAtMillis
	}
	r.lastMillis = max(r.lastMillis, expireAtMillis)
}

// PostponeExpiry adds delayMillis to the expiry of key if that is within expiries. A ONCE token has a rule of its own.
func (c *Context) PostponeExpiry(key []byte, expiries ExpiryRange, delayMillis int64) {
	record := c.Lookup(key)
	if storedMillis := record.ExpireAtMillis; record.Exists() && record.Type != keyspace.TypeOnceToken &&
		storedMillis >= expiries.firstMillis && storedMillis <= expiries.lastMillis {
		c.setExpiry(&record, storedMillis+min(delayMillis, math.MaxInt64-storedMillis))
	}
}
