package workload

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"
)

const (
	walletSuffix    = ":wallet"
	inventorySuffix = ":inventory"
	receiptsSuffix  = ":receipts"

	keptReceiptCount = 10
	sessionBytes     = 64
	// sessionTTLSeconds outlasts any run, so that a missing session is always a wrong answer.
	sessionTTLSeconds = "604800"
)

// playerMix is half writes.
var playerMix = map[string]int{
	"set-profile": 12, "set-session": 12, "purchase": 14, "watch-purchase": 4, "add-score": 7, "take-stock": 1,
	"get-profile": 18, "get-inventory": 12, "get-wallet": 6, "get-receipts": 4, "get-session": 5,
	"get-rank": 3, "get-top": 1, "get-stock": 1,
}

const playerScript = `
local price = tonumber(ARGV[1])
if tonumber(redis.call('GET', KEYS[1])) < price then return -1 end
local coins = redis.call('DECRBY', KEYS[1], ARGV[1])
redis.call('HINCRBY', KEYS[2], ARGV[2], 1)
redis.call('LPUSH', KEYS[3], coins .. ':' .. ARGV[3])
redis.call('LTRIM', KEYS[3], 0, ARGV[4])
return coins`

// players have a profile, a session, a wallet, an inventory and a list of
// receipts under one tag. The last three each determine the number of purchases
// and share one counter, so a partial purchase shows as a stale read.
type players struct {
	records          *population
	profile, session *stringField
	purchaseCounts   *counterTable
	scriptDigest     string
}

// newPlayers adds the operations that do not depend on the inventory.
func newPlayers(w *Workload, script string) *players {
	p := &players{
		records:        w.records,
		profile:        newStringField(w.records, ":profile", newLogNormalSizes(w.Config.ValueBytes)),
		session:        newStringField(w.records, ":session", sizeDistribution{sessionBytes}),
		purchaseCounts: newCounterTable(w.records.count),
		scriptDigest:   w.addScript(script),
	}
	p.session.ttlSeconds = sessionTTLSeconds
	w.addKinds(p.profile.newKinds("set-profile", "get-profile"))
	w.addKinds(p.session.newKinds("set-session", "get-session"))
	w.addKinds(
		p.newCountReadKind("get-wallet", p.encodeGetWallet, readWallet),
		p.newCountReadKind("get-receipts", p.encodeGetReceipts, readReceipts),
	)
	return p
}

func buildPlayers(w *Workload) {
	p := newPlayers(w, playerScript)
	w.addKinds(
		newScriptPurchaseKind(p.records, p.purchaseCounts, p.encodeScriptPurchase),
		&Kind{
			Name: "watch-purchase", IsWrite: true, UsesWatch: true, records: p.records, begin: p.purchaseCounts.beginIncrement,
			encode: p.encodeWatchPurchase, check: p.checkWatchPurchase, abandon: p.purchaseCounts.abandonIncrement,
		},
		p.newCountReadKind("get-inventory", p.encodeGetInventory, readItemCount),
	)
	w.datasets = append(w.datasets, dataset{
		load:     newLoadKind(p.records, p.encodeLoad, expectPlayerLoaded),
		readBack: &Kind{Name: "read-back", records: p.records, encode: p.encodeReadBack, check: p.checkReadBack},
	})
	buildLeaderboards(w)
	buildShop(w)
}

func (p *players) encodeLoad(e *Encoder, o *Operation) {
	e.beginKeyCommand("HSET", p.records, o.record, inventorySuffix, 2*len(itemNames))
	e.writeInitialItems()
	p.encodeLoadSmallKeys(e, o)
}

func (p *players) encodeLoadSmallKeys(e *Encoder, o *Operation) {
	e.beginKeyCommand("DEL", p.records, o.record, receiptsSuffix, 1)
	e.writeKey(p.records, o.record, p.session.suffix)
	e.beginKeyCommand("SET", p.records, o.record, walletSuffix, 1)
	e.WriteBulkInt(initialCoins)
	p.profile.encodeSet(e, o)
}

func expectPlayerLoaded(replies *replyCursor) {
	replies.readInteger()
	replies.readInteger()
	replies.expectStatus("OK")
	replies.expectStatus("OK")
}

func (p *players) encodeGetWallet(e *Encoder, o *Operation) {
	e.beginKeyCommand("GET", p.records, o.record, walletSuffix, 0)
}

func (p *players) encodeGetInventory(e *Encoder, o *Operation) {
	e.beginKeyCommand("HGETALL", p.records, o.record, inventorySuffix, 0)
}

func (p *players) encodeGetReceipts(e *Encoder, o *Operation) {
	e.beginKeyCommand("LRANGE", p.records, o.record, receiptsSuffix, 2)
	e.writeStrings("0", "-1")
}

func readWallet(replies *replyCursor) int64 {
	return countPurchases(replies.readBulkInteger(), replies)
}

func readItemCount(replies *replyCursor) int64 {
	boughtCount, _ := readInventory(replies, "")
	return boughtCount
}

// readReceipts requires the receipts of the latest purchases, newest first. Each starts with the balance after it.
func readReceipts(replies *replyCursor) (purchaseCount int64) {
	length := int64(replies.readLength())
	for index := int64(0); index < length && replies.err == nil; index++ {
		balance, _, _ := bytes.Cut(replies.readBulk(), []byte{':'})
		number := countPurchases(replies.parseInteger(balance), replies)
		if index == 0 {
			purchaseCount = number
		}
		if number != purchaseCount-index {
			replies.fail("receipt %d is for purchase %d, expected %d", index, number, purchaseCount-index)
		}
	}
	if length != min(purchaseCount, keptReceiptCount) {
		replies.fail("%d receipts are kept after %d purchases", length, purchaseCount)
	}
	return purchaseCount
}

func (p *players) newCountReadKind(name string, encode func(*Encoder, *Operation), readCount func(*replyCursor) int64) *Kind {
	return newCounterReadKind(name, p.records, p.purchaseCounts, encode, readCount)
}

func newCounterReadKind(
	name string, records *population, counts *counterTable, encode func(*Encoder, *Operation), readCount func(*replyCursor) int64,
) *Kind {
	return &Kind{
		Name: name, records: records, begin: counts.beginRead, encode: encode,
		check: func(o *Operation, replies *replyCursor) error {
			count := readCount(replies)
			if replies.err != nil {
				return nil
			}
			return counts.checkRead(o.record, o.startState.floor, count)
		},
	}
}

func (o *Operation) appendOrderID(dst []byte) []byte {
	return strconv.AppendUint(dst, mixBits(uint64(o.entropy)), 36)
}

func (p *players) encodeScriptPurchase(e *Encoder, o *Operation) {
	e.beginCommand("EVALSHA", 9)
	e.writeStrings(p.scriptDigest, "3")
	e.writeKey(p.records, o.record, walletSuffix)
	e.writeKey(p.records, o.record, inventorySuffix)
	e.writeKey(p.records, o.record, receiptsSuffix)
	e.WriteBulkInt(itemPrice)
	e.WriteBulkString(o.pickItem())
	e.writeReceiptArguments(o)
}

func (e *Encoder) writeReceiptArguments(o *Operation) {
	e.scratch = o.appendOrderID(e.scratch[:0])
	e.WriteBulk(e.scratch)
	e.WriteBulkInt(keptReceiptCount - 1)
}

const watchPurchaseCommandCount = 4

func (p *players) encodeWatchPurchase(e *Encoder, o *Operation) {
	if !o.isWatching {
		// An earlier transaction on this connection may have been redirected after its WATCH.
		e.beginCommand("UNWATCH", 0)
		// Any written key may require a watch.
		e.beginKeyCommand("WATCH", p.records, o.record, walletSuffix, 2)
		e.writeKey(p.records, o.record, inventorySuffix)
		e.writeKey(p.records, o.record, receiptsSuffix)
		p.encodeGetWallet(e, o)
		return
	}
	coins := initialCoins - itemPrice*(int64(o.watchedCount)+1)
	e.beginCommand("MULTI", 0)
	e.beginKeyCommand("DECRBY", p.records, o.record, walletSuffix, 1)
	e.WriteBulkInt(itemPrice)
	e.beginKeyCommand("HINCRBY", p.records, o.record, inventorySuffix, 2)
	e.writeStrings(o.pickItem(), "1")
	e.beginKeyCommand("LPUSH", p.records, o.record, receiptsSuffix, 1)
	e.scratch = o.appendOrderID(append(strconv.AppendInt(e.scratch[:0], coins, 10), ':'))
	e.WriteBulk(e.scratch)
	e.beginKeyCommand("LTRIM", p.records, o.record, receiptsSuffix, 2)
	e.WriteBulkInt(0)
	e.WriteBulkInt(keptReceiptCount - 1)
	e.beginCommand("EXEC", 0)
}

func (p *players) checkWatchPurchase(o *Operation, replies *replyCursor) error {
	if !o.isWatching {
		replies.expectStatus("OK")
		replies.expectStatus("OK")
		count := readWallet(replies)
		if replies.err != nil {
			return nil
		}
		o.isWatching, o.watchedCount = true, uint32(count)
		return cmp.Or(p.purchaseCounts.checkRead(o.record, o.startState.floor, count), ErrUnfinished)
	}
	o.isWatching = false
	replies.expectQueued(watchPurchaseCommandCount)
	if replies.skipNull() {
		if o.conflictCount++; o.conflictCount < maxWatchAttempts {
			return ErrUnfinished
		}
		return ErrConflict
	}
	replies.expectLength(watchPurchaseCommandCount)
	count := countPurchases(replies.readInteger(), replies)
	if count != int64(o.watchedCount)+1 {
		return fmt.Errorf("EXEC made purchase %d, but the watched wallet showed %d purchases", count, o.watchedCount)
	}
	replies.readInteger()
	replies.expectInteger(min(count, keptReceiptCount+1))
	if replies.expectStatus("OK"); replies.err != nil {
		return nil
	}
	return p.purchaseCounts.acknowledgeIncrement(o, count)
}

const readBackCommandCount = 5

func (p *players) encodeReadBack(e *Encoder, o *Operation) {
	e.beginCommand("MULTI", 0)
	p.profile.encodeGet(e, o)
	p.session.encodeGet(e, o)
	p.encodeGetWallet(e, o)
	p.encodeGetInventory(e, o)
	p.encodeGetReceipts(e, o)
	e.beginCommand("EXEC", 0)
}

func (p *players) checkReadBack(o *Operation, replies *replyCursor) error {
	replies.expectQueued(readBackCommandCount)
	replies.expectLength(readBackCommandCount)
	return p.checkPlayer(o, replies, readItemCount)
}

// checkPlayer takes the floors after the reply, which is sound because no write is in flight.
func (p *players) checkPlayer(o *Operation, replies *replyCursor, readBoughtCount func(*replyCursor) int64) error {
	for _, field := range []*stringField{p.profile, p.session} {
		field.versions.beginRead(o)
		if err := field.checkGet(o, replies); err != nil {
			return fmt.Errorf("%s: %w", field.suffix[1:], err)
		}
	}
	paidCount, boughtCount, receiptCount := readWallet(replies), readBoughtCount(replies), readReceipts(replies)
	if paidCount != boughtCount || paidCount != receiptCount {
		return fmt.Errorf("partial purchase: %d were paid, %d items delivered and %d receipts written",
			paidCount, boughtCount, receiptCount)
	}
	return p.purchaseCounts.checkRead(o.record, p.purchaseCounts.getState(o.record).getFloor(), paidCount)
}
