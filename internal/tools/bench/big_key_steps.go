package bench

import (
	"bufio"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/operator/respclient"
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
	// A second attempt would hide a stream that broke.
	router := respclient.Router{Pool: b.router.Pool, Routes: respclient.RouteTable{Seeds: b.router.Routes.Seeds}}
	return router.WithOwner(ctx, b.slot, func(connection *respclient.Connection) error { return b.streamFromNode(ctx, connection) })
}

func (b *BigKey) streamFromNode(ctx context.Context, connection *respclient.Connection) error {
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var request resp.Writer
	request.WriteCommand("ZRANGE", b.key, "0", strconv.FormatInt(b.MemberCount-b.firstIndex-1, 10), "WITHSCORES")
	if _, err := connection.Write(request.Bytes()); err != nil {
		return err
	}
	// The elements of an array are parsed as if they were separate replies.
	buffered := bufio.NewReader(connection)
	header, err := buffered.ReadString('\n')
	if text, isError := strings.CutPrefix(header, "-"); isError {
		return respclient.ReplyError(strings.TrimSpace(text))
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
	return err
}

func (b *BigKey) checkStreamedEntry(elements *resp.ReplyReader, index int64) error {
	member, err := elements.ReadValue()
	if err != nil {
		return err
	}
	score, err := elements.ReadValue()
	if err == nil {
		b.checkEntry(index, member.Bytes, score.Bytes)
	}
	return err
}

// storeUnion copies two overlapping ranges, and unites them with their order reversed.
func (b *BigKey) storeUnion(ctx context.Context) error {
	resultCount := (b.MemberCount - b.firstIndex) / bulkFraction
	inputCount, inputs, output := resultCount*2/3, []string{b.key + ":first", b.key + ":second"}, b.key+":union"
	for index, start := range []int64{0, resultCount - inputCount} {
		if err := b.checkInteger(ctx, inputCount, "ZRANGESTORE", inputs[index], b.key, start, start+inputCount-1); err != nil {
			return err
		}
	}
	if err := b.checkInteger(ctx, resultCount, "ZUNIONSTORE", output, 2, inputs[0], inputs[1], "WEIGHTS", -1, -1, "AGGREGATE", "MAX"); err != nil {
		return err
	}
	for _, offset := range []int64{0, resultCount / 2, resultCount - 1} {
		if err := b.checkInteger(ctx, offset, "ZREVRANK", output, formatBigKeyMember(b.firstIndex+offset)); err != nil {
			return err
		}
	}
	return b.checkInteger(ctx, 3, "DEL", inputs[0], inputs[1], output)
}

func (b *BigKey) removeRange(ctx context.Context) error {
	removedCount := (b.MemberCount - b.firstIndex) / bulkFraction
	if err := b.checkInteger(ctx, removedCount, "ZREMRANGEBYRANK", b.key, 0, removedCount-1); err != nil {
		return err
	}
	b.firstIndex += removedCount
	return b.checkInteger(ctx, 0, "ZRANK", b.key, formatBigKeyMember(b.firstIndex))
}

func (b *BigKey) deleteSet(ctx context.Context) error {
	b.isDeleted = true
	return b.checkInteger(ctx, 1, "DEL", b.key)
}
