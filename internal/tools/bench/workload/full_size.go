package workload

import (
	"fmt"
	"sync/atomic"
)

const (
	// FullSizeName is the workload whose players have about 300 KB each.
	FullSizeName = "full-size"
	// fullSizePlayersPerSlot is 40 million players in 16,384 slots.
	fullSizePlayersPerSlot = 2441
	// maxFullSizePlayerCount bounds the checker, which needs up to 8 KB for each player.
	maxFullSizePlayerCount = 1 << 20
	// fullSizeRecordCost counts a whole player as one operation for every 4 KB.
	fullSizeRecordCost = 75
)

// fullSizeMix adds up to 200, and is half writes.
var fullSizeMix = map[string]int{
	"purchase": 50, "set-profile": 30, "set-session": 8, "add-score": 10, "take-stock": 2,
	"get-item": 56, "get-profile": 26, "get-wallet": 4, "get-receipts": 3, "get-session": 2,
	"get-rank": 4, "get-top": 2, "get-stock": 2, "login": 1,
}

// fullSizeScript takes the arguments of playerScript and the item's type. It returns the balance and the item's purchase count.
const fullSizeScript = `
if tonumber(redis.call('GET', KEYS[1])) < tonumber(ARGV[1]) then return -1 end
local storage, count = ARGV[5]
if storage == 'field' then
  local value = redis.call('HGET', KEYS[2], ARGV[2])
  count = tonumber(string.sub(value, 1, 8), 10) + 1
  redis.call('HSET', KEYS[2], ARGV[2], string.format('%08d', count) .. string.sub(value, 9))
elseif storage == 'string' then
  count = tonumber(redis.call('GETRANGE', KEYS[2], 0, 7), 10) + 1
  redis.call('SETRANGE', KEYS[2], 0, string.format('%08d', count))
elseif storage == 'hash' then
  count = redis.call('HINCRBY', KEYS[2], '#', 1)
elseif storage == 'zset' then
  count = tonumber(redis.call('ZINCRBY', KEYS[2], 1, '#'))
else
  for _, member in ipairs(redis.call('SMEMBERS', KEYS[2])) do
    if string.sub(member, 1, 1) == '#' then
      count = tonumber(string.sub(member, 2)) + 1
      redis.call('SADD', KEYS[2], '#' .. count)
      redis.call('SREM', KEYS[2], member)
    end
  end
end
local coins = redis.call('DECRBY', KEYS[1], ARGV[1])
redis.call('LPUSH', KEYS[3], coins .. ':' .. ARGV[3])
redis.call('LTRIM', KEYS[3], 0, ARGV[4])
return {coins, count}`

// fullSizePlayers are players with a large inventory. The purchase counts of
// its items add up to the count that the wallet and the receipts show.
type fullSizePlayers struct {
	*players
	workload *Workload
	// itemFloors holds the highest purchase count observed for each item. A player's items start at firstItems[record].
	itemFloors []atomic.Uint32
	firstItems []int
}

func buildFullSize(w *Workload) {
	p := &fullSizePlayers{players: newPlayers(w, fullSizeScript), workload: w, firstItems: make([]int, w.records.count)}
	itemCount := 0
	for record := range w.records.count {
		p.firstItems[record] = itemCount
		itemCount += p.getInventory(record).itemCount
	}
	p.itemFloors = make([]atomic.Uint32, itemCount)
	w.addKinds(
		&Kind{
			Name: "purchase", IsWrite: true, records: p.records, abandon: p.purchaseCounts.abandonIncrement,
			begin: p.beginPurchase, encode: p.encodePurchase, check: p.checkPurchase,
		},
		&Kind{Name: "get-item", records: p.records, begin: p.beginItemAccess, encode: p.encodeGetItem, check: p.checkGetItem},
		&Kind{Name: "login", records: p.records, begin: p.purchaseCounts.beginRead, encode: p.encodeLogin, check: p.checkLogin},
	)
	load := newLoadKind(p.records, p.encodeLoad, expectLoaded)
	load.ExtraCost = fullSizeRecordCost - 1
	w.datasets = append(w.datasets, dataset{
		load:     load,
		adopt:    &Kind{Name: "reuse", records: p.records, encode: p.encodeSmallKeys, check: p.adoptState},
		readBack: &Kind{Name: "read-back", ExtraCost: load.ExtraCost, records: p.records, encode: p.encodeReadBack, check: p.checkReadBack},
	})
	w.HasLargeRecords, w.manifest = true, newManifest(w.Config)
	buildLeaderboards(w)
	buildShop(w)
}

func (p *fullSizePlayers) getInventory(record uint32) inventory {
	return newInventory(p.records, record, p.workload.Config.Shape)
}

func (p *fullSizePlayers) pickItem(o *Operation) (v inventory, item int) {
	v = p.getInventory(o.record)
	return v, int(o.entropy % uint32(v.itemCount))
}

func (p *fullSizePlayers) getItemFloor(record uint32, item int) *atomic.Uint32 {
	return &p.itemFloors[p.firstItems[record]+item]
}

func (p *fullSizePlayers) beginItemAccess(o *Operation) {
	_, item := p.pickItem(o)
	o.itemFloor = p.getItemFloor(o.record, item).Load()
}

// observeItem requires count to lie between floor and the number of the player's purchases.
func (p *fullSizePlayers) observeItem(record uint32, item int, count, floor int64) error {
	if count < floor {
		return fmt.Errorf("stale read or lost write: item %d was bought %d times, expected at least %d", item, count, floor)
	}
	if count == 0 {
		return nil
	}
	if ceiling := p.purchaseCounts.getState(record).getCeiling(); count > ceiling {
		return fmt.Errorf("duplicated or refused write applied: item %d was bought %d times, expected at most %d", item, count, ceiling)
	}
	highest := p.getItemFloor(record, item)
	for previous := highest.Load(); int64(previous) < count; previous = highest.Load() {
		highest.CompareAndSwap(previous, uint32(count))
	}
	return nil
}

func (p *fullSizePlayers) beginPurchase(o *Operation) {
	p.beginItemAccess(o)
	p.purchaseCounts.beginIncrement(o)
}

func (p *fullSizePlayers) encodePurchase(e *Encoder, o *Operation) {
	v, item := p.pickItem(o)
	e.beginCommand("EVALSHA", 10)
	e.writeStrings(p.scriptDigest, "3")
	e.writeKey(p.records, o.record, walletSuffix)
	v.writeItemKey(e, item)
	e.writeKey(p.records, o.record, receiptsSuffix)
	e.WriteBulkInt(itemPrice)
	e.writeFieldName(item)
	e.writeReceiptArguments(o)
	e.WriteBulkString(string(v.getItemType(item)))
}

func (p *fullSizePlayers) checkPurchase(o *Operation, replies *replyCursor) error {
	replies.expectLength(2)
	purchaseCount, itemPurchaseCount := countPurchases(replies.readInteger(), replies), replies.readInteger()
	if replies.err != nil {
		return nil
	}
	_, item := p.pickItem(o)
	if err := p.observeItem(o.record, item, itemPurchaseCount, int64(o.itemFloor)+1); err != nil {
		return err
	}
	return p.purchaseCounts.acknowledgeIncrement(o, purchaseCount)
}

func (p *fullSizePlayers) encodeGetItem(e *Encoder, o *Operation) {
	v, item := p.pickItem(o)
	v.encodeGetItem(e, item)
}

func (p *fullSizePlayers) checkGetItem(o *Operation, replies *replyCursor) error {
	v, item := p.pickItem(o)
	count := v.readItem(replies, item)
	if replies.err != nil {
		return nil
	}
	return p.observeItem(o.record, item, count, int64(o.itemFloor))
}

// readInventory returns the sum of the items' purchase counts. The items' floors apply only if isQuiescent,
// because they may have risen since the read began.
func (p *fullSizePlayers) readInventory(record uint32, replies *replyCursor, isQuiescent bool) (boughtCount int64) {
	p.getInventory(record).readAll(replies, func(item int, count int64) {
		var floor int64
		if isQuiescent {
			floor = int64(p.getItemFloor(record, item).Load())
		}
		if err := p.observeItem(record, item, count, floor); err != nil {
			replies.fail("%w", err)
		}
		boughtCount += count
	})
	return boughtCount
}

func (p *fullSizePlayers) encodeLogin(e *Encoder, o *Operation) {
	p.getInventory(o.record).encodeGetAll(e)
}

// checkLogin needs no snapshot: counts only rise, so their sum lies between the sums at the start and at the end of the read.
func (p *fullSizePlayers) checkLogin(o *Operation, replies *replyCursor) error {
	boughtCount := p.readInventory(o.record, replies, false)
	if replies.err != nil {
		return nil
	}
	return p.purchaseCounts.checkRead(o.record, o.startState.floor, boughtCount)
}

func (p *fullSizePlayers) encodeLoad(e *Encoder, o *Operation) {
	v := p.getInventory(o.record)
	if !p.workload.manifest.isAbsent {
		v.encodeDelete(e)
	}
	v.encodeLoad(e)
	e.payloadBytes += v.countBytes()
	p.encodeLoadSmallKeys(e, o)
}

// expectLoaded accepts the counts and confirmations of a load, whose effect the later reads verify.
func expectLoaded(replies *replyCursor) {
	for len(replies.data) > 0 && replies.err == nil {
		if replies.data[0] == ':' {
			replies.readInteger()
		} else {
			replies.expectStatus("OK")
		}
	}
}

func (p *fullSizePlayers) encodeSmallKeys(e *Encoder, o *Operation) {
	p.profile.encodeGet(e, o)
	p.session.encodeGet(e, o)
	p.encodeGetWallet(e, o)
	p.encodeGetReceipts(e, o)
}

// adoptState takes the versions and the purchase count that earlier runs left as the initial state.
// It does not read the inventory, which logins and the read-back compare with that count.
func (p *fullSizePlayers) adoptState(o *Operation, replies *replyCursor) error {
	o.PayloadBytes = p.getInventory(o.record).countBytes() + len(replies.data)
	for _, field := range []*stringField{p.profile, p.session} {
		write, err := field.readVersion(o.record, replies)
		if err != nil {
			return fmt.Errorf("%s: %w", field.suffix[1:], err)
		}
		field.versions.setState(o.record, registerState{lastVersion: write.sequence, floor: write.sequence})
	}
	paidCount, receiptCount := readWallet(replies), readReceipts(replies)
	if paidCount != receiptCount {
		return fmt.Errorf("partial purchase: %d were paid and %d receipts written", paidCount, receiptCount)
	}
	p.purchaseCounts.setState(o.record, counterState{begunCount: uint32(paidCount), acknowledgedCount: uint32(paidCount)})
	return nil
}

func (p *fullSizePlayers) encodeReadBack(e *Encoder, o *Operation) {
	p.profile.encodeGet(e, o)
	p.session.encodeGet(e, o)
	p.encodeGetWallet(e, o)
	p.encodeLogin(e, o)
	p.encodeGetReceipts(e, o)
}

func (p *fullSizePlayers) checkReadBack(o *Operation, replies *replyCursor) error {
	return p.checkPlayer(o, replies, func(replies *replyCursor) int64 { return p.readInventory(o.record, replies, true) })
}
