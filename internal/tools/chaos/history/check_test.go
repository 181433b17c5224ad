package history

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func write(action Action, value string, outcome Outcome) Operation {
	return Operation{Action: action, Value: value, Outcome: outcome}
}

func read(action Action, observed string) Operation {
	return Operation{Action: action, Observed: observed, Outcome: OK}
}

func buy(action Action, receipt string, count int64) Operation {
	return Operation{Action: action, Value: receipt, Outcome: OK, ReceiptCount: count, Coins: InitialCoins - ItemPrice*count}
}

func audit(paidCount, itemCount, receiptCount int64) Operation {
	return Operation{Action: Audit, Outcome: OK, Coins: InitialCoins - ItemPrice*paidCount, ItemCount: itemCount, ReceiptCount: receiptCount}
}

func list(receipts ...string) Operation {
	return Operation{Action: ListReceipts, Outcome: OK, Receipts: receipts, ReceiptCount: int64(len(receipts))}
}

// checkSequence passes operations, one after another in time, through a file to Check.
func checkSequence(t *testing.T, operations ...Operation) string {
	directory := t.TempDir()
	writer, err := Create(filepath.Join(directory, "history"))
	require.NoError(t, err)
	writer.AddEvent(Event{Kind: "kill"})
	for index, operation := range operations {
		operation.CallNanos, operation.ReturnNanos = int64(10*index), int64(10*index+5)
		writer.AddOperation(operation)
	}
	require.NoError(t, writer.Close())
	recorded, err := ReadOperations(filepath.Join(directory, "history"))
	require.NoError(t, err)
	return strings.Join(Check(recorded, directory).Violations, "\n")
}

func TestLegalHistoriesPass(t *testing.T) {
	for name, operations := range map[string][]Operation{
		"unknown write never applies": {write(WriteRegister, "a", OK), write(WriteRegister, "b", Unknown), read(ReadRegister, "a")},
		"unknown write applies late": {
			write(WriteRegister, "a", Unknown), write(WriteRegister, "b", OK), read(ReadRegister, "b"), read(ReadRegister, "a"),
		},
		"unknown swap":  {write(WriteRegister, "a", OK), write(SwapRegister, "b", Unknown), read(ReadRegister, "b")},
		"lease expires": {write(WriteLease, "a", OK), read(ReadLease, "a"), read(ReadLease, "")},
		"unknown purchases": {
			write(BuyByScript, "a", Unknown), write(BuyByScript, "b", Unknown), buy(BuyByTransaction, "c", 1), audit(2, 2, 2), list("c", "a"),
		},
		"retried purchase": {write(BuyOnce, "a", Unknown), audit(1, 1, 1), buy(BuyOnce, "a", 1), buy(BuyOnce, "a", 1), list("a")},
	} {
		require.Empty(t, checkSequence(t, operations...), name)
	}
}

func TestViolationsAreFound(t *testing.T) {
	for name, test := range map[string]struct {
		expectedMessage string
		operations      []Operation
	}{
		"stale read": {`not linearizable at read() by client 0 on  from 0.0000 s to 0.0000 s: ok "a"`, []Operation{
			write(WriteRegister, "a", OK), write(WriteRegister, "b", OK), read(ReadRegister, "a"),
		}},
		"rejected write applied": {"not linearizable", []Operation{write(WriteRegister, "a", Rejected), read(ReadRegister, "a")}},
		"read from the future":   {"not linearizable", []Operation{read(ReadRegister, "a"), write(WriteRegister, "a", Unknown)}},
		"unknown write undone": {"not linearizable", []Operation{
			write(WriteRegister, "a", Unknown), read(ReadRegister, "a"), read(ReadRegister, ""),
		}},
		"swap of a lost value":   {"not linearizable", []Operation{write(WriteRegister, "a", OK), write(SwapRegister, "b", OK)}},
		"lease returns":          {"not linearizable", []Operation{write(WriteLease, "a", OK), read(ReadLease, ""), read(ReadLease, "a")}},
		"stale audit":            {"not linearizable", []Operation{buy(BuyByScript, "a", 1), audit(0, 0, 0), list("a")}},
		"observed purchase lost": {"not linearizable", []Operation{write(BuyByScript, "a", Unknown), audit(1, 1, 1), list()}},
		"lost purchase":          {"is lost", []Operation{buy(BuyByScript, "a", 1), list()}},
		"reordered purchases":    {"position 2", []Operation{buy(BuyByScript, "a", 1), buy(BuyByScript, "b", 2), list("b", "a")}},
		"retry applied twice":    {"applied twice", []Operation{write(BuyOnce, "a", Unknown), buy(BuyOnce, "a", 2), list("a", "a")}},
		"redirect applied":       {"although it was rejected", []Operation{write(BuyByScript, "a", Rejected), list("a")}},
		"coins without item":     {"items are not conserved", []Operation{buy(BuyByScript, "a", 1), audit(1, 0, 1), list("a")}},
		"item without coins":     {"coins are not conserved", []Operation{buy(BuyByScript, "a", 1), audit(0, 1, 1), list("a")}},
		"unexpected reply":       {"unexpected reply", []Operation{write(BuyByScript, "a", Unexpected), list()}},
		"no final read":          {"lacks the final list", []Operation{buy(BuyByScript, "a", 1)}},
		"nothing succeeded":      {"no operation succeeded", []Operation{write(WriteRegister, "a", Unknown)}},
	} {
		require.Contains(t, checkSequence(t, test.operations...), test.expectedMessage, name)
	}
}

func TestOtherVersionsAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	require.NoError(t, os.WriteFile(path, []byte(`{"version":2}`), 0o600))
	_, err := ReadOperations(path)
	require.ErrorContains(t, err, "version 2")
}
