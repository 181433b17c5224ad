package keyspace

const (
	tokenTTLBits = 13
	// maxStoredTTLSeconds bounds the time for which a takeover extends a token.
	maxStoredTTLSeconds = 1<<tokenTTLBits - 1
	// deadlineRetentionMillis lets a retry that arrives after its deadline still get the stored reply.
	deadlineRetentionMillis = 60_000
)

// TokenExtender knows when the commits of ONCE tokens have ended.
type TokenExtender interface {
	// ExtendExpiry returns the expiry of the token at key, which is not before storedMillis.
	ExtendExpiry(key []byte, storedMillis, nowMillis int64) (expireAtMillis int64)
	// GetTakeoverMillis returns the time since which this leader has served the slot of key.
	GetTakeoverMillis(key []byte) int64
}

// tokenLifetime packs the Unix millisecond from which the TTL of a ONCE token counts, and in the low tokenTTLBits that
// TTL in seconds. It is 0 if no takeover extends the token.
type tokenLifetime uint64

const (
	// explicitLifetime marks a token whose expiry a client has set. It is never extended.
	explicitLifetime tokenLifetime = 1
	// deadlineLifetime marks a token that expires deadlineRetentionMillis after the deadline of its request.
	deadlineLifetime tokenLifetime = 2
)

// SetExplicitExpiry sets the expiry that a client has requested for record, which may have any type.
func (t *Transaction) SetExplicitExpiry(record *Record, expireAtMillis int64) {
	record.ExpireAtMillis = expireAtMillis
	if record.Type == TypeOnceToken && !record.HasDeadline() {
		record.lifetime = explicitLifetime
	}
}

// HasDeadline reports whether r is a token of SetTokenDeadline, whose expiry must never be lowered.
func (r *Record) HasDeadline() bool { return r.Type == TypeOnceToken && r.lifetime == deadlineLifetime }

// MarkDeadline makes HasDeadline hold for a restored token. The caller sets its expiry.
func (r *Record) MarkDeadline() { r.lifetime = deadlineLifetime }

// IsExtensible reports whether r is a token that a TokenExtender may keep beyond r.ExpireAtMillis.
func (r *Record) IsExtensible() bool {
	return r.Type == TypeOnceToken && r.ExpireAtMillis != 0 && r.lifetime != explicitLifetime && r.lifetime != deadlineLifetime
}

// ExtendToken applies to token, for which IsExtensible holds, the extensions that are known so far. It stores nothing.
func (t *Transaction) ExtendToken(token *Record) {
	if t.TokenExtender != nil {
		token.ExpireAtMillis = t.TokenExtender.ExtendExpiry(token.Key, token.ExpireAtMillis, t.NowMillis)
		token.extendAfterTakeover(t.TokenExtender.GetTakeoverMillis(token.Key))
	}
}

// SetTokenExpiry makes token expire at expireAtMillis, which is a whole number of seconds after startMillis.
func (t *Transaction) SetTokenExpiry(token *Record, startMillis, expireAtMillis int64) {
	ttlSeconds := min((expireAtMillis-startMillis)/1000, maxStoredTTLSeconds)
	token.ExpireAtMillis, token.lifetime = expireAtMillis, tokenLifetime(startMillis<<tokenTTLBits|ttlSeconds)
}

// SetTokenDeadline keeps token for as long as HasDeadlinePassed(deadlineMillis) can be false on any leader.
func (t *Transaction) SetTokenDeadline(token *Record, deadlineMillis int64) {
	token.ExpireAtMillis, token.lifetime = deadlineMillis+deadlineRetentionMillis, deadlineLifetime
}

// SaveToken is Save for a ONCE token, which no WriteGuard covers.
func (t *Transaction) SaveToken(token *Record) {
	t.Save(token)
	t.exemptLastWrite()
}

// HasDeadlinePassed follows the lookup of a token that does not exist. The expiry of a token commits together with its
// deadline, so the result stays true for that deadline under any clock, also on a later owner of the slot.
func (t *Transaction) HasDeadlinePassed(deadlineMillis int64) bool {
	return deadlineMillis < t.NowMillis || deadlineMillis <= max(t.Counters.passedDeadlineMillis.Load(), t.changes.passedDeadlineMillis)
}

// extendAfterTakeover restarts the TTL of an earlier leader's token at takeoverMillis, the latest time at which its
// commit can have ended. That bound is final, so frequent takeovers do not keep a token forever.
func (r *Record) extendAfterTakeover(takeoverMillis int64) {
	ttlMillis := int64(r.lifetime&maxStoredTTLSeconds) * 1000
	if r.lifetime != 0 && takeoverMillis+ttlMillis > r.ExpireAtMillis {
		r.ExpireAtMillis, r.lifetime = takeoverMillis+ttlMillis, 0
	}
}

// resolveExpiry reports whether record has expired. It first extends the expiry of a token whose commit may have been slow.
func (t *Transaction) resolveExpiry(record *Record) (isExpired bool) {
	switch {
	case !t.isExpired(record.ExpireAtMillis):
	case record.HasDeadline():
		t.changes.passedDeadlineMillis = max(t.changes.passedDeadlineMillis, record.ExpireAtMillis-deadlineRetentionMillis)
	case record.IsExtensible():
		t.ExtendToken(record)
	}
	return t.isExpired(record.ExpireAtMillis)
}
