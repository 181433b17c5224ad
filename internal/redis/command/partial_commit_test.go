package command_test

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func TestLargeInsertionKeepsTheElementsOfAPackedList(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	var elements []string
	for index := range 60 {
		elements = append(elements, strconv.Itoa(index))
	}
	fill(executor, "rpush", "list", elements)
	partCount, inserted := 0, strings.Repeat("x", 1200<<10)
	executor.OnPartialCommit = func() error { partCount++; return nil }
	require.Equal(t, "61", executor.Do("linsert", "list", "before", "29", inserted))
	require.Positive(t, partCount)
	actual := fetchStrings(t, executor, "lrange", "list", "0", "-1")
	require.True(t, actual[29] == inserted)
	require.Equal(t, elements, slices.Delete(actual, 29, 30))
}

func TestEditsOfLargeElementsHaveNoWriteLimit(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	element := strings.Repeat("x", 5<<20)
	for index := range 29 {
		executor.Do("rpush", "list", map[bool]string{true: "pivot", false: element}[index == 14])
	}
	for index := range 110 {
		executor.Do("zadd", "sorted", strconv.Itoa(index), strconv.Itoa(index)+element[:700_000])
	}
	runScript(executor, `
		zremrangebyrank sorted 0 99 -> 100
		zcount sorted 99 inf -> 10
		linsert list before pivot a -> 30
		lrem list 1 pivot -> 1
		lindex list 14 -> a`)
}

func TestLargePopOnAFullDiskCopiesNoMembers(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	fill(executor, "sadd", "set", makeMembers(0, 90_000))
	executor.Context.IsDiskFull = true
	executor.OnPartialCommit = func() error { return errors.New("ERR the set is being copied") }
	require.Len(t, fetchStrings(t, executor, "spop", "set", "66000"), 66_000)
	executor.Require("scard set", "24000")
}

func TestMissingPartOfASpilledTransactionIsAnError(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	c := executor.Context
	require.ErrorIs(t, executor.RunOnSlot(0, func() error {
		source := keyspace.Transaction{Txn: storagetest.Begin(executor.Store, 0)}
		defer source.Txn.End()
		source.Txn.Put([]byte("key"), nil)
		require.NoError(t, c.SpillEffects(&source, nil))
		c.Txn.DeleteRange(keyspace.GetMemberBounds(1))
		c.ApplySpilledPart()
		return nil
	}), keyspace.ErrMissingPart)
}
