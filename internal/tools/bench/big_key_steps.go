package bench

import (
	"bufio"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/tools/bench/migrator"
)

const (
	deleteStepName = "delete"
	queryDuration  = 3 * time.Second
	// slowReaderPause is how long a streamed reply stays unread.
	slowReaderPause = time.Second
	// The union and the removal each cover one part in bulkFraction of the set.
	bulkFraction = 10
)

type bigKeyStep struct {
	name string
	// hasTraffic is false for the steps that change ranks or lock the set.
	hasTraffic bool
	run        func(*BigKey, context.Context) error
}

var bigKeySteps = []bigKeyStep{
	{"query", true, func(_ *BigKey, ctx context.Context) error { return clock.Sleep(ctx, queryDuration) }},
	{"move", true, (*BigKey).moveSet},
	{"stream", true, (*BigKey).streamSet},
	{"union", false, (*BigKey).storeUnion},
	{"remove", false, (*BigKey).removeRange},
	{deleteStepName, false, (*BigKey).deleteSet},
}

// ListBigKeySteps returns the names of all steps, in their default order.
func ListBigKeySteps() (names []string) {
	for _, step := range bigKeySteps {
		names = append(names, step.name)
	}
	return names
}

func (b *BigKey) moveSet(ctx context.Context) error {
	result, err := b.session.Migrate(ctx, migrator.NoCancel)
	if err == nil && !result.IsMoved {
		err = fmt.Errorf("the migration was rolled back: %s", result.Message)
	}
	return err
}

// streamSet checks one ZRANGE of the loaded members without buffering its reply.
func (b *BigKey) streamSet(ctx context.Context) error {
	const maxRedirects = 16
	address := b.session.Shards[0].Primary
	for range maxRedirects {
		var err error
		if address, err = b.streamFromNode(ctx, address); err != nil || address == "" {
			return err
		}
	}
	return fmt.Errorf("ZRANGE was redirected %d times", maxRedirects)
}

func (b *BigKey) streamFromNode(ctx context.Context, address string) (redirectAddress string, err error) {
	connection, err := b.session.Client.DialNode(ctx, address)
	if err != nil {
		return "", err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var request resp.Writer
	request.WriteCommand("ZRANGE", b.key, "0", strconv.FormatInt(b.MemberCount-b.firstIndex-1, 10), "WITHSCORES")
	if _, err := connection.Write(request.Bytes()); err != nil {
		return "", err
	}
	// The elements of an array are parsed as if they were separate replies.
	buffered := bufio.NewReader(connection)
	header, err := buffered.ReadString('\n')
	if address, isMoved := resp.ParseMoved(header); isMoved {
		return address, nil
	} else if expected := fmt.Sprintf("*%d\r\n", 2*(b.MemberCount-b.firstIndex)); err == nil && header != expected {
		err = fmt.Errorf("ZRANGE began with %q, expected %q", header, expected)
	}
	if err == nil {
		err = clock.Sleep(ctx, slowReaderPause)
	}
	elements := resp.NewReplyReader(buffered)
	for index := b.firstIndex; index < b.MemberCount && err == nil; index++ {
		err = b.checkStreamedEntry(elements, index)
	}
	return "", err
}

func (b *BigKey) checkStreamedEntry(elements *resp.ReplyReader, index int64) error {
	value, err := elements.ReadValue()
	if err != nil {
		return err
	}
	member := string(value.Bytes)
	if value, err = elements.ReadValue(); err != nil {
		return err
	}
	score, err := strconv.ParseFloat(string(value.Bytes), 64)
	b.checkEntry(index, member, score)
	return err
}

// storeUnion copies two overlapping ranges, and unites them with their order reversed.
func (b *BigKey) storeUnion(ctx context.Context) error {
	resultCount := (b.MemberCount - b.firstIndex) / bulkFraction
	inputCount, inputs, output := resultCount*2/3, []string{b.key + ":first", b.key + ":second"}, b.key+":union"
	for index, start := range []int64{0, resultCount - inputCount} {
		ranks := redis.ZRangeArgs{Key: b.key, Start: start, Stop: start + inputCount - 1}
		if err := b.checkInteger(b.client.ZRangeStore(ctx, inputs[index], ranks), inputCount); err != nil {
			return err
		}
	}
	union := &redis.ZStore{Keys: inputs, Weights: []float64{-1, -1}, Aggregate: "MAX"}
	if err := b.checkInteger(b.client.ZUnionStore(ctx, output, union), resultCount); err != nil {
		return err
	}
	for _, offset := range []int64{0, resultCount / 2, resultCount - 1} {
		if err := b.checkInteger(b.client.ZRevRank(ctx, output, formatBigKeyMember(b.firstIndex+offset)), offset); err != nil {
			return err
		}
	}
	return b.checkInteger(b.client.Del(ctx, append(inputs, output)...), int64(len(inputs)+1))
}

func (b *BigKey) removeRange(ctx context.Context) error {
	removedCount := (b.MemberCount - b.firstIndex) / bulkFraction
	if err := b.checkInteger(b.client.ZRemRangeByRank(ctx, b.key, 0, removedCount-1), removedCount); err != nil {
		return err
	}
	b.firstIndex += removedCount
	return b.checkInteger(b.client.ZRank(ctx, b.key, formatBigKeyMember(b.firstIndex)), 0)
}

func (b *BigKey) deleteSet(ctx context.Context) error {
	b.isDeleted = true
	return b.checkInteger(b.client.Del(ctx, b.key), 1)
}
