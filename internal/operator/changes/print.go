// Package changes prints the change feed, as a client of CHANGES.
package changes

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changefeed"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	// checkpointInterval keeps the cursor of a consumer that selects little within the retention.
	checkpointInterval = 10 * time.Second
	callTimeout        = 3 * time.Second
	retryInterval      = 100 * time.Millisecond
	// A feed that has never answered fails after startTimeout. Later failures are reported at that interval.
	startTimeout = 10 * time.Second
	pageCount    = "10000"
)

// Options are the arguments of CHANGES.
type Options struct {
	Cursor   string
	Patterns []string
	// Slots selects all slots if it is empty.
	Slots   slot.Set
	OnDelay func(error)
}

// Print writes whole lines to output until ctx ends or the feed fails for good.
func Print(ctx context.Context, client *admin.Client, options Options, output io.Writer) error {
	if _, err := changefeed.ParseCursor(options.Cursor); err != nil {
		return err
	}
	args := []any{"CHANGES", options.Cursor, "COUNT", pageCount}
	for _, pattern := range options.Patterns {
		args = append(args, "MATCH", pattern)
	}
	first, hasSlots := options.Slots.FindNext(0)
	if hasSlots {
		args = append(args, "SLOTS", options.Slots.String())
	}
	shards, err := client.DiscoverShards(ctx)
	if err != nil {
		return err
	}
	client.AddSeeds(shards)
	routes := &respclient.RouteTable{Seeds: client.ListSeeds()}
	var printedAt time.Time
	for answeredAt := time.Now(); ; {
		cursor, lines, err := readPage(ctx, client, routes, first, args)
		if err != nil {
			isOverdue := time.Since(answeredAt) > startTimeout
			if !isTransient(err) || isOverdue && printedAt.IsZero() {
				return err
			} else if isOverdue {
				options.OnDelay(err)
				answeredAt = time.Now()
			}
			if err := clock.Sleep(ctx, retryInterval); err != nil {
				return err
			}
			continue
		}
		if len(lines) == 0 && time.Since(printedAt) >= checkpointInterval {
			checkpoint, _ := json.Marshal(changefeed.NewCheckpoint(cursor)) // The type is encodable.
			lines = append(checkpoint, '\n')
		}
		if len(lines) > 0 {
			if _, err := output.Write(lines); err != nil {
				return err
			}
			printedAt = time.Now()
		}
		args[1], answeredAt = cursor.String(), time.Now()
	}
}

func isTransient(err error) bool {
	reply, isReply := errors.AsType[respclient.ReplyError](err)
	code := resp.ParseErrorCode(string(reply))
	return !isReply || respclient.IsRetryableCode(code) || code == outcome.CodeUnknown || code == "OOM"
}

// readPage makes one attempt, so that a node that does not answer is replaced.
func readPage(ctx context.Context, client *admin.Client, routes *respclient.RouteTable, id slot.ID, args []any) (cursor changefeed.Cursor, lines []byte, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	address := routes.LocateSlot(id)
	reply, err := client.Do(ctx, address, args...)
	if err != nil {
		text, _ := errors.AsType[respclient.ReplyError](err)
		routes.HandleFailure(id, address, string(text))
		return cursor, nil, err
	} else if len(reply.Elements) != 2 {
		return cursor, nil, fmt.Errorf("the reply of %s has %d elements, expected 2", address, len(reply.Elements))
	}
	routes.SetRoute(id, address)
	var buffer bytes.Buffer
	for _, line := range reply.Elements[1].Elements {
		buffer.Write(line.Bytes)
		buffer.WriteByte('\n')
	}
	cursor, err = changefeed.ParseCursor(string(reply.Elements[0].Bytes))
	return cursor, buffer.Bytes(), err
}
