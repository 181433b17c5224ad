package command_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

func TestQueueDoesNotGrowWithoutTheSweeper(t *testing.T) {
	const roundCount = 4
	for name, queue := range map[string]struct{ commandCount, batchLength, memberBytes int }{
		"single members": {500, 1, 20},
		"batches":        {1, 1000, 200},
		"batches of 6MB": {1, 3000, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			executor := commandtest.NewExecutor(t)
			executor.Require("zadd queue inf last", "1")
			length, firstKeyCount := queue.commandCount*queue.batchLength, 0
			makeMember := func(number int) string { return fmt.Sprintf("%0*d", queue.memberBytes, number) }
			for round := range roundCount {
				// A tenth of the members were removed in the round before, and have the same scores again.
				first := round * length * 9 / 10
				for number := first; number < first+length; {
					words := []string{"zadd", "queue"}
					for end := number + queue.batchLength; number < end; number++ {
						words = append(words, strconv.Itoa(number), makeMember(number))
					}
					require.Equal(t, strconv.Itoa(queue.batchLength), executor.Do(words...))
				}
				for number := first; number < first+length; number++ {
					require.Equal(t, strconv.Itoa(number), executor.Do("zscore", "queue", makeMember(number)))
				}
				executor.Require("zremrangebyrank queue 0 -2", strconv.Itoa(length))
				if round == 0 {
					firstKeyCount = executor.CountStorageKeys("queue")["m"]
				}
			}
			require.Less(t, executor.CountStorageKeys("queue")["m"], firstKeyCount*3/2)
			executor.Require("zrange queue 0 -1", "[last]")
		})
	}
}

func TestStreamDoesNotGrowWithoutTheSweeper(t *testing.T) {
	const roundCount, length = 5, 1000
	addEntries := func(executor *commandtest.Executor) {
		for range length {
			executor.Do("xadd", "events", "*", "field", strings.Repeat("x", 20))
		}
	}
	for name, runRound := range map[string]func(*commandtest.Executor){
		"XTRIM": func(executor *commandtest.Executor) {
			addEntries(executor)
			executor.Require("xtrim events maxlen "+strconv.Itoa(length), strconv.Itoa(length))
		},
		"XGROUP DESTROY": func(executor *commandtest.Executor) {
			executor.Require("xgroup create events group 0", "OK")
			executor.Do("xreadgroup", "group", "group", "consumer", "streams", "events", ">")
			executor.Require("xgroup destroy events group", "1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			executor := commandtest.NewExecutor(t)
			addEntries(executor)
			runRound(executor)
			firstKeyCount := executor.CountStorageKeys("events")["m"]
			for range roundCount {
				runRound(executor)
			}
			require.Less(t, executor.CountStorageKeys("events")["m"], firstKeyCount*3/2)
			executor.Require("xlen events", strconv.Itoa(length))
		})
	}
}
