package workload

import (
	"crypto/sha1"
	"fmt"
	"strconv"
)

const (
	initialCoins = 100_000_000_000
	itemPrice    = 10
	// receiptsPerRead bounds the keys of one MGET in the read-back.
	receiptsPerRead = 256
)

// Every inventory starts with one of each item.
var itemNames = []string{"arrow", "elixir", "gem", "helmet", "lantern", "map", "shield", "sword"}

func (o *Operation) pickItem() string { return itemNames[o.entropy%uint32(len(itemNames))] }

// countPurchases converts a balance into the number of purchases that leads to it.
func countPurchases(coins int64, replies *replyCursor) int64 {
	if (initialCoins-coins)%itemPrice != 0 {
		replies.fail("no number of purchases leads to a balance of %d coins", coins)
	}
	return (initialCoins - coins) / itemPrice
}

func (e *Encoder) writeInitialItems() {
	for _, item := range itemNames {
		e.writeStrings(item, "1")
	}
}

// readInventory consumes the reply to HGETALL and returns the number of items
// bought. extraField, if not empty, is a further field whose value it returns.
func readInventory(replies *replyCursor, extraField string) (boughtCount, extraValue int64) {
	fieldCount := len(itemNames)
	if extraField != "" {
		fieldCount++
	}
	replies.expectLength(2 * fieldCount)
	seenItems := 0
	for range fieldCount {
		field, value := replies.readBulk(), replies.readBulkInteger()
		if extraField != "" && string(field) == extraField {
			extraValue = value
		}
		for index, item := range itemNames {
			if string(field) == item && value >= 1 {
				seenItems |= 1 << index
				boughtCount += value - 1
			}
		}
	}
	if seenItems != 1<<len(itemNames)-1 {
		replies.fail("the inventory lacks an item")
	}
	return boughtCount, extraValue
}

// addScript registers a Lua script and returns its SHA-1 digest.
func (w *Workload) addScript(source string) string {
	w.Scripts = append(w.Scripts, source)
	return fmt.Sprintf("%x", sha1.Sum([]byte(source)))
}

// newScriptPurchaseKind returns a purchase whose script replies with the new balance.
func newScriptPurchaseKind(records *population, counts *counterTable, encode func(*Encoder, *Operation)) *Kind {
	return &Kind{
		Name: "purchase", IsWrite: true, records: records,
		begin: counts.beginIncrement, encode: encode, abandon: counts.abandonIncrement,
		check: func(o *Operation, replies *replyCursor) error {
			count := countPurchases(replies.readInteger(), replies)
			if replies.err != nil {
				return nil
			}
			return counts.acknowledgeIncrement(o, count)
		},
	}
}

const buyerScript = `
local price = tonumber(ARGV[1])
if tonumber(redis.call('HGET', KEYS[1], 'coins')) < price then return -1 end
local coins = redis.call('HINCRBY', KEYS[1], 'coins', '-' .. ARGV[1])
redis.call('HINCRBY', KEYS[1], ARGV[2], 1)
redis.call('SET', KEYS[2], ARGV[3])
return coins`

// buyers is the purchase workload: coins and items in one hash, and a new key for each receipt.
type buyers struct {
	records      *population
	counts       *counterTable
	receiptBytes int
	scriptDigest string
}

func buildPurchases(w *Workload) {
	b := &buyers{w.records, newCounterTable(w.records.count), w.Config.ValueBytes, w.addScript(buyerScript)}
	w.addKinds(newScriptPurchaseKind(b.records, b.counts, b.encodePurchase))
	w.datasets = append(w.datasets, dataset{
		load: newLoadKind(b.records, b.encodeLoad, func(replies *replyCursor) { replies.readInteger() }),
		readBack: &Kind{
			Name: "read-back", records: b.records, begin: b.counts.beginRead, encode: b.encodeReadBack, check: b.checkReadBack,
		},
	})
}

func (b *buyers) encodeLoad(e *Encoder, o *Operation) {
	e.beginKeyCommand("HSET", b.records, o.record, "", 2+2*len(itemNames))
	e.WriteBulkString("coins")
	e.WriteBulkInt(initialCoins)
	e.writeInitialItems()
}

func (b *buyers) writeReceiptKey(e *Encoder, record, sequence uint32) {
	e.scratch = strconv.AppendUint(b.records.appendKey(e.scratch[:0], record, ":receipt:"), uint64(sequence), 10)
	e.WriteBulk(e.scratch)
}

func (b *buyers) encodePurchase(e *Encoder, o *Operation) {
	e.beginCommand("EVALSHA", 7)
	e.writeStrings(b.scriptDigest, "2")
	e.writeKey(b.records, o.record, "")
	b.writeReceiptKey(e, o.record, o.startState.sequence)
	e.WriteBulkInt(itemPrice)
	e.WriteBulkString(o.pickItem())
	e.writeValue(b.records.identify(o.record), startState{sequence: o.startState.sequence}, b.receiptBytes, 0)
}

func (b *buyers) encodeReadBack(e *Encoder, o *Operation) {
	e.beginKeyCommand("HGETALL", b.records, o.record, "", 0)
	begunCount := b.counts.getState(o.record).begunCount
	for index := range begunCount {
		if index%receiptsPerRead == 0 {
			e.beginCommand("MGET", int(min(receiptsPerRead, begunCount-index)))
		}
		b.writeReceiptKey(e, o.record, index+1)
	}
}

func (b *buyers) checkReadBack(o *Operation, replies *replyCursor) error {
	boughtCount, coins := readInventory(replies, "coins")
	if paidCount := countPurchases(coins, replies); paidCount != boughtCount {
		return fmt.Errorf("partial purchase: %d were paid and %d items delivered", paidCount, boughtCount)
	}
	begunCount := b.counts.getState(o.record).begunCount
	for index := range begunCount {
		if index%receiptsPerRead == 0 {
			replies.expectLength(int(min(receiptsPerRead, begunCount-index)))
		}
		var receipt []byte
		if !replies.skipNull() {
			receipt = replies.readBulk()
		}
		// The receipt of a purchase that was not acknowledged may be left from an earlier run.
		if b.counts.getOutcome(o.record, index+1) != 0 {
			continue
		}
		write, err := parseValue(receipt, b.records.identify(o.record))
		if err != nil || write.sequence != index+1 || len(receipt) != b.receiptBytes {
			return fmt.Errorf("the receipt of acknowledged purchase %d is missing or corrupt", index+1)
		}
	}
	return b.counts.checkRead(o.record, o.startState.floor, boughtCount)
}
