package command_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/rdb"
)

// firstImportID is epoch 1 of import 1, and 4294967297 in commands.
const firstImportID = 1<<32 + 1

// newFencedExecutor returns an executor whose slot of the tag {a} has the fence of firstImportID.
func newFencedExecutor(t *testing.T) *commandtest.Executor {
	executor := commandtest.NewExecutor(t)
	require.NoError(t, executor.RunOnSlot(slot.HashKey([]byte("a")), func() error { return executor.Context.FenceForImport(firstImportID, false) }))
	return executor
}

func TestImportedUnitsApplyOnceAndInOrder(t *testing.T) {
	executor := newFencedExecutor(t)
	executor.Require("importslot begin {a}marker 5 fenced", "1")
	executor.Require("importslot apply {a}marker 5 20 30 2 incr {a}n", "TRYAGAIN the slot has applied position 0, expected 20")
	executor.Require("importslot apply {a}marker 5 0 10 2 incr {a}n 10 2 incr {a}n", "OK")
	executor.Require("importslot begin {a}marker 5 fenced", "1")
	executor.Require("importslot apply {a}marker 5 0 10 2 incr {a}n 10 2 incr {a}n 20 2 incr {a}n", "OK")
	executor.Require("get {a}n", "3")

	executor.Require("importslot apply {a}marker 5 20 30 2 incr {a}n 30 3 sadd {a}n x", "WRONGTYPE Operation against a key holding the wrong kind of value")
	executor.Require("importslot apply {a}marker 5 20 30 2 incr {a}n", "OK")
	executor.Require("get {a}n", "4")
	executor.Require("importslot keys {a}marker 0", "[0 {a}n 0 0]")
}

func TestImportGenerationsFenceEachOther(t *testing.T) {
	executor := newFencedExecutor(t)
	executor.Require("importslot begin {a}marker 5 fenced", "1")
	executor.Require("importslot apply {a}marker 5 0 1 2 incr {a}n", "OK")
	executor.Require("importslot load {a}marker 4294967298 importslot begin {a}marker 6 fenced", "0")
	executor.Require("importslot begin {a}marker 6 fenced", "1")
	executor.Require("exists {a}n", "0")
	executor.Require("importslot load {a}marker 4294967297 importslot begin {a}marker 5 fenced", "TRYAGAIN slot 15495 has import epoch 2, which is later than 1")
	require.Contains(t, executor.Do("importslot", "apply", "{a}marker", "5", "0", "2", "2", "incr", "{a}n"), "generation 6, expected 5")

	// A request that arrives after the end of the import deletes nothing.
	executor.Require("importslot apply {a}marker 6 0 1 2 incr {a}n", "OK")
	executor.Require("del {a}marker", "1")
	require.NoError(t, executor.RunOnSlot(15495, func() error { return executor.Context.ReleaseImport(firstImportID + 1) }))
	executor.Require("importslot begin {a}marker 7 fenced", "ERR slot 15495 is not fenced by an import; use the 'slotkv import' of this node's release")
	executor.Require("get {a}n", "1")
}

func TestMalformedImportBatchesAreRefused(t *testing.T) {
	executor := newFencedExecutor(t)
	executor.Require("importslot begin {a}marker 1 shared", "1")
	for batch, expected := range map[string]string{
		"1 9 incr {a}n":         "ERR syntax error",
		"1 2 incr {a}n 2":       "ERR syntax error",
		"1 1 flushall":          "ERR command 'flushall' cannot be imported",
		"1 4 eval x 1 {a}n":     "ERR command 'eval' cannot be imported",
		"1 2 incr {elsewhere}n": "CROSSSLOT Keys in request don't hash to the same slot",
	} {
		executor.Require("importslot apply {a}marker 1 0 "+batch, expected)
	}
	require.Contains(t, executor.Do("once", "{a}token", "9", "importslot", "begin", "{a}marker", "2", "fenced"), "ONCE cannot wrap")
	executor.Require("exists {a}n", "0")
}

func TestRestoreRefusesATokenWithoutExactlyOneReply(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	for reply, expected := range map[string]string{"": "ERR Bad data format", ":1\r\n:2\r\n": "ERR Bad data format", "*2\r\n:1\r\n": "ERR Bad data format", ":1\r\n": "OK"} {
		token := append(make([]byte, 17), reply...)
		encoder := rdb.NewEncoder(rdb.OnceToken, int64(len(token)))
		encoder.Add(rdb.Element{Member: token})
		require.Equal(t, expected, executor.Do("restore", "token", "0", string(encoder.Finish()), "replace"), reply)
	}
}

func TestImportWrappersRunOnlyTheirCommands(t *testing.T) {
	executor := newFencedExecutor(t)
	executor.Require("set {a}n 1", "OK")
	executor.Require("importslot read {a}n get {a}n", "1")
	executor.Require("importslot read {a}n del {a}n", "ERR IMPORTSLOT READ cannot run command 'del'")
	executor.Require("importslot read {a}n dbsize x", "ERR wrong number of arguments for 'dbsize' command")
	executor.Require("importslot read {a}n keys *", "ERR IMPORTSLOT READ cannot run command 'keys'")
	executor.Require("importslot read {a}n importslot read {a}n get {a}n", "ERR IMPORTSLOT READ cannot run command 'importslot|read'")
	executor.Require("importslot write {a}n 4294967297 incr {a}n", "ERR IMPORTSLOT WRITE cannot run command 'incr'")
	executor.Require("importslot write {a}n 4294967297 del {a}n", "1")
	executor.Require("importslot load {a}n 4294967297 set {a}n 1", "ERR IMPORTSLOT LOAD cannot run command 'set'")
	executor.Require("importslot load {b}marker 4294967297 importslot begin {b}marker 1 fenced", "ERR slot 3300 is not fenced by this import: it was flushed, abandoned or released")
}

func TestLaterImportEpochMayHaveALowerGeneration(t *testing.T) {
	executor := newFencedExecutor(t)
	executor.Require("importslot load {a}marker 4294967297 importslot begin {a}marker 9 fenced", "1")
	executor.Require("importslot load {a}marker 4294967298 importslot begin {a}marker 8 fenced", "0")
	executor.Require("importslot load {a}marker 4294967298 importslot begin {a}marker 8 fenced", "1")
}
