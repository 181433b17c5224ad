package admin

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
)

const (
	// maxStatusOutage bounds how long a wait tolerates an unreachable controller.
	maxStatusOutage = time.Minute
	// pollTimeout leaves a seed that is paused or cut off. It grows by pollTimeoutStep with each failure, for a slow controller.
	pollTimeout     = 4 * time.Second
	pollTimeoutStep = 2 * time.Second
)

// newPollingClient returns a client whose seeds after the current one are the replicas of a shard. Those span
// the zones, whereas the operator's seeds may all fail together.
func (c *Client) newPollingClient(ctx context.Context) *Client {
	ctx, cancel := context.WithTimeout(ctx, seedProbeTimeout)
	defer cancel()
	poller := NewClient(c.seeds[c.seedIndex.Load()])
	poller.Credentials = c.Credentials
	shards, _ := c.ReadShards(ctx, poller.seeds[0]) // The operator's seeds remain.
	poller.AddSeeds(shards[:min(len(shards), 1)])
	for _, seed := range c.seeds {
		if !slices.Contains(poller.seeds, seed) {
			poller.seeds = append(poller.seeds, seed)
		}
	}
	return poller
}

// pollController tolerates failed reads for maxStatusOutage, and continues on another seed after each.
func pollController[T any](
	ctx context.Context, c *Client, interval time.Duration, last T,
	read func(context.Context, *Client) (T, error), observe func(T), isDone func(T) bool,
) (T, error) {
	poller := c.newPollingClient(ctx)
	defer poller.Close()
	for lastReadAt, timeout := time.Now(), pollTimeout; ; {
		readContext, cancel := context.WithTimeout(ctx, timeout)
		current, err := read(readContext, poller)
		cancel()
		switch {
		case err == nil:
			last, lastReadAt, timeout = current, time.Now(), pollTimeout
			if observe != nil {
				observe(last)
			}
			if isDone(last) {
				return last, nil
			}
		case time.Since(lastReadAt) > maxStatusOutage:
			return last, err
		default:
			timeout = min(timeout+pollTimeoutStep, defaultCallTimeout)
		}
		if err := clock.Sleep(ctx, interval); err != nil {
			return last, err
		}
	}
}
