package server

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandQueueReturnsEveryArgumentAndMeasuresItsChunks(t *testing.T) {
	random, queue := rand.New(rand.NewPCG(1, 1)), acquireCommandQueue()
	var expected [][][]byte
	for index := range 2000 {
		args := make([][]byte, 1+random.IntN(1<<random.IntN(9)))
		for argumentIndex := range args {
			args[argumentIndex] = bytes.Repeat([]byte{byte(index + argumentIndex)}, random.IntN(1<<random.IntN(16))/len(args))
		}
		require.Equal(t, args, queue.push(nil, args))
		expected = append(expected, args)
	}
	require.Equal(t, expected, queue.listArguments())
	allocatedBytes := 0
	for _, chunk := range queue.chunks {
		allocatedBytes += cap(chunk)
	}
	require.Less(t, allocatedBytes, queue.storedBytes*5/4)
}

func TestTransactionOfSmallValuesMayWriteAFifthOfClientMemory(t *testing.T) {
	const limitBytes, keyBytes, valueBytes, commandsPerPipeline = 32 << 20, 10, 100, 1000
	const commandCount = limitBytes / 5 / (keyBytes + valueBytes)
	client := startTestShard(t, Config{ClientMemoryBytes: limitBytes}).connect()
	client.requireExchange("MULTI", "+OK")
	for first := 0; first < commandCount; first += commandsPerPipeline {
		var commands []string
		for index := first; index < min(first+commandsPerPipeline, commandCount); index++ {
			commands = append(commands, fmt.Sprintf("SET {b}%07d %s", index, strings.Repeat("v", valueBytes)))
		}
		client.send(commands...)
		for range commands {
			client.requireReplies(queued)
		}
	}
	reply := client.call("EXEC")
	require.Equal(t, commandCount, strings.Count(reply, "+OK"), "%.200s", reply)
	client.requireExchange("DBSIZE", fmt.Sprint(":", commandCount))
}
