package workload

import "maps"

const (
	tradeName, auditName     = "trade", "audit-trades"
	soldSuffix, boughtSuffix = ":sold", ":bought"
	maxTradePercent          = 50
)

// trades move items from each player to one partner in another slot. Both count them, so half a trade shows as two different counts.
type trades struct {
	players *population
	counts  *counterTable
}

// addTradesToMix applies TradePercent to the default mix.
func (c *Config) addTradesToMix() {
	totalWeight := 0
	for _, weight := range c.Mix {
		totalWeight += weight
	}
	c.Mix = maps.Clone(c.Mix)
	c.Mix[tradeName] = max(totalWeight*c.TradePercent/(100-c.TradePercent), 1)
	if c.AuditsTrades {
		c.Mix[auditName] = c.Mix[tradeName]
	}
}

// buildTrades adds no key unless the mix has trades, because only a router can run them.
func buildTrades(w *Workload) {
	if !w.Config.NeedsRouter() {
		return
	}
	t := &trades{w.records, newCounterTable(w.records.count)}
	audit := newCounterReadKind(auditName, t.players, t.counts, t.encodeAudit, func(replies *replyCursor) int64 {
		return readEqualCounts(replies, replies.readBulkInteger)
	})
	w.addKinds(audit, &Kind{
		Name: tradeName, IsWrite: true, EndsWatch: true, records: t.players,
		begin: t.counts.beginIncrement, encode: t.encodeTrade, check: t.checkTrade, abandon: t.counts.abandonIncrement,
	})
	w.datasets = append(w.datasets, dataset{
		load: newLoadKind(t.players, t.encodeLoad, func(replies *replyCursor) {
			replies.expectStatus("OK")
			replies.expectStatus("OK")
		}),
		readBack: audit,
	})
}

func (t *trades) findPartner(player uint32) uint32 { return (player + 1) % t.players.count }

func (t *trades) encodeLoad(e *Encoder, o *Operation) {
	e.beginKeyCommand("SET", t.players, o.record, soldSuffix, 1)
	e.WriteBulkInt(0)
	e.beginKeyCommand("SET", t.players, t.findPartner(o.record), boughtSuffix, 1)
	e.WriteBulkInt(0)
}

func (t *trades) encodeTrade(e *Encoder, o *Operation) {
	// An earlier transaction on this connection may have been refused after its WATCH.
	e.beginCommand("UNWATCH", 0)
	e.beginCommand("MULTI", 0)
	e.beginKeyCommand("INCR", t.players, o.record, soldSuffix, 0)
	e.beginKeyCommand("INCR", t.players, t.findPartner(o.record), boughtSuffix, 0)
	e.beginCommand("EXEC", 0)
}

func (t *trades) checkTrade(o *Operation, replies *replyCursor) error {
	replies.expectStatus("OK")
	replies.expectQueued(2)
	count := readEqualCounts(replies, replies.readInteger)
	if replies.err != nil {
		return nil
	}
	return t.counts.acknowledgeIncrement(o, count)
}

func (t *trades) encodeAudit(e *Encoder, o *Operation) {
	e.beginKeyCommand("MGET", t.players, o.record, soldSuffix, 1)
	e.writeKey(t.players, t.findPartner(o.record), boughtSuffix)
}

func readEqualCounts(replies *replyCursor, readCount func() int64) int64 {
	replies.expectLength(2)
	soldCount, boughtCount := readCount(), readCount()
	if soldCount != boughtCount {
		replies.fail("partial trade: %d items were sold, and %d bought", soldCount, boughtCount)
	}
	return soldCount
}

// DefaultTradePercent is the share of trades in traffic through routers.
const DefaultTradePercent = 2

// NeedsRouter reports whether the traffic has operations on several slots.
func (c *Config) NeedsRouter() bool { return c.Mix[tradeName] > 0 || c.Mix[auditName] > 0 }
