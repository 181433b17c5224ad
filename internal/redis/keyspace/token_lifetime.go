package keyspace

const (
	// maxTokenCommitMillis is the longest commit that a leader assumes for a ONCE token of an earlier leader.
	maxTokenCommitMillis = 60_000
	// From negligibleCommitTTLMillis on, that commit is within 1% of the TTL, and a token stores no lifetime.
	negligibleCommitTTLMillis = 100 * maxTokenCommitMillis
	tokenTTLBits              = 13
)

// TokenExtender knows when the commits of ONCE tokens have ended.
type TokenExtender interface {
	// ExtendExpiry returns the expiry of the token at key, which is not before storedMillis.
	ExtendExpiry(key []byte, storedMillis, nowMillis int64) (expireAtMillis int64)
	// GetTakeoverMillis returns the time since which this leader has served the slot of key.
	GetTakeoverMillis(key []byte) int64
}

// tokenLifetime packs the Unix millisecond from which the TTL of a ONCE token counts, and in the low tokenTTLBits that
// TTL in seconds. It is 0 if they are not stored.
type tokenLifetime uint64

// explicitLifetime marks a token whose expiry a client has set. It is never extended.
const explicitLifetime tokenLifetime = 1

// SetExplicitExpiry sets the expiry that a client has requested for record, which may have any type.
func (t *Transaction) SetExplicitExpiry(record *Record, expireAtMillis int64) {
	record.ExpireAtMillis = expireAtMillis
	if record.Type == TypeOnceToken {
		record.lifetime = explicitLifetime
	}
}

// SetTokenExpiry makes token expire at expireAtMillis, which is a whole number of seconds after startMillis.
func (t *Transaction) SetTokenExpiry(token *Record, startMillis, expireAtMillis int64) {
	token.ExpireAtMillis, token.lifetime = expireAtMillis, 0
	if ttlMillis := expireAtMillis - startMillis; ttlMillis < negligibleCommitTTLMillis {
		token.lifetime = tokenLifetime(startMillis<<tokenTTLBits | ttlMillis/1000)
	}
}

// extendExpiry counts the TTL from the latest time at which an earlier leader may have committed the token.
func (l tokenLifetime) extendExpiry(storedMillis, takeoverMillis int64) int64 {
	startMillis, ttlMillis := int64(l>>tokenTTLBits), int64(l%(1<<tokenTTLBits))*1000
	return max(storedMillis, min(takeoverMillis, startMillis+maxTokenCommitMillis)+ttlMillis)
}

// resolveExpiry reports whether record has expired. It first extends the expiry of a token whose commit may have been slow.
func (t *Transaction) resolveExpiry(record *Record) (isExpired bool) {
	if record.Type == TypeOnceToken && record.lifetime != explicitLifetime && t.TokenExtender != nil && t.isExpired(record.ExpireAtMillis) {
		record.ExpireAtMillis = t.TokenExtender.ExtendExpiry(record.Key, record.ExpireAtMillis, t.NowMillis)
		record.ExpireAtMillis = record.lifetime.extendExpiry(record.ExpireAtMillis, t.TokenExtender.GetTakeoverMillis(record.Key))
	}
	return t.isExpired(record.ExpireAtMillis)
}
