package chaos

import (
	"crypto/sha1"
	"fmt"
	"strconv"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/tools/chaos/history"
	"github.com/slotkv/slotkv/internal/tools/chaos/injector"
)

const (
	leaseMillis = "150"
	// tokenSeconds is the TTL of tokens and wallets. It exceeds every clock jump, so that none expires in a run.
	// The offset of a wrong zone is longer, so the history shows if a shard follows that zone.
	tokenSeconds = "2592000"
	itemCount    = 4
)

const buyScript = `
local coins = redis.call('DECRBY', KEYS[1], ARGV[1])
redis.call('HINCRBY', KEYS[2], ARGV[2], 1)
return {coins, redis.call('RPUSH', KEYS[3], ARGV[3])}`

var buyScriptDigest = fmt.Sprintf("%x", sha1.Sum([]byte(buyScript)))

// randomActions lists each action as often as it is weighted.
var randomActions = []history.Action{
	history.ReadRegister, history.ReadRegister, history.ReadRegister, history.WriteRegister, history.SwapRegister,
	history.ReadLease, history.ReadLease, history.WriteLease,
	history.BuyByScript, history.BuyByTransaction, history.BuyOnce, history.Audit, history.Audit,
}

// readActions omits ReadLease, which writes when it finds the lease expired.
var readActions = []history.Action{history.ReadRegister, history.Audit}

var actionsByProbe = [][]history.Action{injector.ProbeReads: readActions, injector.ProbeAll: randomActions}

func isWrite(action history.Action) bool {
	switch action {
	case history.ReadRegister, history.ReadLease, history.Audit, history.ListReceipts:
		return false
	}
	return true
}

func makeKey(id slot.ID, runID, name string) string {
	return slot.MakeKey(id, ":chaos:"+runID+":"+name)
}

// listCommands returns the commands of operation, which are sent in one write.
func listCommands(operation *history.Operation, runID string) [][]string {
	id, value := operation.Slot, operation.Value
	register, lease, wallet := makeKey(id, runID, "register"), makeKey(id, runID, "lease"), makeKey(id, runID, "wallet")
	inventory, receipts := makeKey(id, runID, "inventory"), makeKey(id, runID, "receipts")
	price, item := strconv.Itoa(history.ItemPrice), fmt.Sprint("item", slot.HashKey([]byte(value))%itemCount)
	buy := []string{"EVALSHA", buyScriptDigest, "3", wallet, inventory, receipts, price, item, value}
	switch operation.Action {
	case history.ReadRegister:
		return [][]string{{"GET", register}}
	case history.WriteRegister:
		return [][]string{{"SET", register, value}}
	case history.SwapRegister:
		return [][]string{{"SET", register, value, "GET"}}
	case history.ReadLease:
		return [][]string{{"GET", lease}}
	case history.WriteLease:
		return [][]string{{"SET", lease, value, "PX", leaseMillis}}
	case history.BuyByScript:
		return [][]string{buy}
	case history.BuyOnce:
		return [][]string{append([]string{"ONCE", makeKey(id, runID, "token:"+value), tokenSeconds}, buy...)}
	case history.BuyByTransaction:
		return [][]string{{"MULTI"}, {"DECRBY", wallet, price}, {"HINCRBY", inventory, item, "1"}, {"RPUSH", receipts, value}, {"EXEC"}}
	case history.Audit:
		return [][]string{{"MULTI"}, {"GET", wallet}, {"HVALS", inventory}, {"LLEN", receipts}, {"EXEC"}}
	default:
		return [][]string{{"LRANGE", receipts, "0", "-1"}}
	}
}

// parseReply fills in what the last reply of operation shows, and reports whether it has the expected shape.
func parseReply(operation *history.Operation, reply resp.Value) (isValid bool) {
	isValid = true
	parseInteger := func(value resp.Value) int64 {
		if value.Kind == resp.KindInteger {
			return value.Integer
		}
		number, err := strconv.ParseInt(string(value.Bytes), 10, 64)
		isValid = isValid && err == nil
		return number
	}
	switch operation.Action {
	case history.WriteRegister, history.WriteLease:
		return reply.Kind == resp.KindSimple
	case history.ReadRegister, history.SwapRegister, history.ReadLease:
		operation.Observed = string(reply.Bytes)
		return reply.Kind == resp.KindBulk || reply.Kind == resp.KindNull
	case history.ListReceipts:
		for _, element := range reply.Elements {
			operation.Receipts = append(operation.Receipts, string(element.Bytes))
		}
		operation.ReceiptCount = int64(len(reply.Elements))
		return reply.Kind == resp.KindArray
	}
	if len(reply.Elements) < 2 {
		return false
	}
	operation.Coins, operation.ReceiptCount = parseInteger(reply.Elements[0]), parseInteger(reply.Elements[len(reply.Elements)-1])
	for _, count := range reply.Elements[1].Elements {
		operation.ItemCount += parseInteger(count)
	}
	return isValid
}
