package command_test

import (
	"encoding/binary"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

const payloadFooterBytes = 10

func getPayloadVersion(payload string) int {
	return int(binary.LittleEndian.Uint16([]byte(payload[len(payload)-payloadFooterBytes:])))
}

func TestDumpOfAHashIsPortableOnceNoFieldExpires(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Require("hset player name ada boost 1", "2")
	executor.Require("hexpire player 100 fields 1 boost", "[1]")
	require.Equal(t, 80, getPayloadVersion(executor.Do("dump", "player")))
	executor.Require("hpersist player fields 1 boost", "[1]")
	require.Equal(t, 9, getPayloadVersion(executor.Do("dump", "player")))
}

func TestDumpThatWouldCrashOtherServersHasAVersionThatTheyRefuse(t *testing.T) {
	for length, expectedVersion := range map[int]int{16_377: 11, 16_378: math.MaxUint16} {
		executor := commandtest.NewExecutor(t)
		executor.Require("xadd events 1-1 field "+strings.Repeat("x", length), "1-1")
		payload := executor.Do("dump", "events")
		require.Equal(t, expectedVersion, getPayloadVersion(payload))
		require.Equal(t, "OK", executor.Do("restore", "copy", "0", payload))
		require.Equal(t, executor.Do("xrange", "events", "-", "+"), executor.Do("xrange", "copy", "-", "+"))
	}
}

func TestRestoreAcceptsAStreamWhoseCounterHasWrapped(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Require("xadd events 1-1 a b", "1-1")
	executor.Require("xsetid events 1-1 entriesadded 9223372036854775807", "OK")
	executor.Require("xadd events 2-1 a b", "2-1")
	require.Equal(t, "OK", executor.Do("restore", "copy", "0", executor.Do("dump", "events")))
	executor.Require("xlen copy", "2")
}

func TestOnceReplaysATokenThatBecameAString(t *testing.T) {
	const typeAndLengthBytes = 10
	executor := commandtest.NewExecutor(t)
	executor.Require("once {a}token 100 decrby {a}coins 30", "-30")
	payload := executor.Do("dump", "{a}token")
	text := payload[typeAndLengthBytes : len(payload)-payloadFooterBytes]
	require.Equal(t, "OK", executor.Do("set", "{a}token", text))
	executor.Require("once {a}token 100 decrby {a}coins 30", "-30")
	executor.Require("get {a}token", text)
	require.Equal(t, "OK", executor.Do("set", "{a}token", text+"suffix"))
	require.Contains(t, executor.Do("once", "{a}token", "100", "decrby", "{a}coins", "30"), "WRONGTYPE")
	executor.Require("get {a}coins", "-30")
}
