package importer

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// slotsPerRound bounds the pages of keys that are held at once.
const slotsPerRound = 64

// scanKeys passes the keys of slots to comparePage, which runs concurrently: those of the source, and then those that only the destination has.
func (c *comparer) scanKeys(
	ctx context.Context, primary string, slots slot.Set, comparePage func(context.Context, [][]byte) error, onProgress func(keyCount int, fraction float64),
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentPageCount)
	scanErr := c.scanSource(ctx, primary, func(keys [][]byte, fraction float64) {
		keys = slices.DeleteFunc(keys, func(key []byte) bool { return !slots.Contains(slot.HashKey(key)) })
		onProgress(len(keys), fraction)
		group.Go(func() error { return comparePage(ctx, keys) })
	})
	if scanErr == nil {
		scanErr = visitDestinationKeys(ctx, c.destination, slots, func(keys [][]byte) error {
			group.Go(func() error { return comparePage(ctx, c.removeSourceKeys(ctx, keys)) })
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return scanErr
}

// removeSourceKeys returns those of keys that the source does not report as existing.
func (c *comparer) removeSourceKeys(ctx context.Context, keys [][]byte) (absentKeys [][]byte) {
	requests := make([]request, len(keys))
	for index, key := range keys {
		requests[index] = newKeyRequest("EXISTS", key)
	}
	replies, err := c.source.doAll(ctx, requests)
	for index, key := range keys {
		if err != nil || replies[index].Integer == 0 {
			absentKeys = append(absentKeys, key)
		}
	}
	return absentKeys
}

// scanSource is not retried, because a cursor is valid only on the process that returned it.
func (c *comparer) scanSource(ctx context.Context, primary string, visit func(keys [][]byte, fraction float64)) error {
	call := func(args ...any) (resp.Value, error) {
		ctx, cancel := context.WithTimeout(ctx, c.source.stallTimeout)
		defer cancel()
		return c.source.pool.Do(ctx, primary, args...)
	}
	size, err := call("DBSIZE")
	for cursor, keyCount := "0", 0; err == nil; {
		var reply resp.Value
		var elements []resp.Value
		if reply, err = call("SCAN", cursor, "COUNT", pageKeyCount); err != nil {
			break
		} else if cursor, elements, err = splitScanReply(reply); err != nil {
			break
		}
		keys := make([][]byte, len(elements))
		for index, element := range elements {
			keys[index] = element.Bytes
		}
		keyCount += len(keys)
		if visit(keys, min(float64(keyCount)/float64(size.Integer+1), 0.99)); cursor == "0" {
			return nil
		}
	}
	return fmt.Errorf("SCAN on source %s: %w", primary, err)
}

// visitDestinationKeys passes all keys but the markers to visit. Unlike SCAN, it misses none while slots move.
func visitDestinationKeys(ctx context.Context, router *bulkRouter, slots slot.Set, visit func(keys [][]byte) error) error {
	makeRequest := func(id slot.ID, cursor int64) request {
		return newRequest(id, "IMPORTSLOT", "KEYS", slot.MakeKey(id, markerPrefix), formatInt(cursor))
	}
	for ids := range slices.Chunk(slices.Collect(slots.All()), slotsPerRound) {
		var requests []request
		for _, id := range ids {
			requests = append(requests, makeRequest(id, 0))
		}
		for len(requests) > 0 {
			replies, err := router.doAll(ctx, requests)
			if err != nil {
				return err
			}
			var keys [][]byte
			var continuations []request
			for index, reply := range replies {
				if cursor := reply.Elements[0].Integer; cursor != 0 {
					continuations = append(continuations, makeRequest(requests[index].slot, cursor))
				}
				for fields := range slices.Chunk(reply.Elements[1:], 3) {
					keys = append(keys, fields[0].Bytes)
				}
			}
			requests = continuations
			for page := range slices.Chunk(keys, 2*pageKeyCount) {
				if err := visit(page); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// scanNames passes the fields of HSCAN, or the members of SSCAN or ZSCAN, to visit, in pages that are not empty.
// The elements of a page, values included, exceed maxPageBytes only if it has one name.
func scanNames(ctx context.Context, router *bulkRouter, commandName string, key []byte, visit func(names []string) error) error {
	stride := 1
	if commandName != "SSCAN" {
		stride = 2
	}
	for cursor := "0"; ; {
		replies, err := router.doAll(ctx, []request{newKeyRequest(commandName, key, cursor, "COUNT", formatInt(pageElementCount))})
		if err != nil {
			return err
		}
		var elements []resp.Value
		if cursor, elements, err = splitScanReply(replies[0]); err != nil {
			return err
		}
		var names []string
		pageBytes := 0
		for group := range slices.Chunk(elements, stride) {
			groupBytes := 0
			for _, element := range group {
				groupBytes += len(element.Bytes)
			}
			if len(names) > 0 && pageBytes+groupBytes > maxPageBytes {
				if err := visit(names); err != nil {
					return err
				}
				names, pageBytes = nil, 0
			}
			names, pageBytes = append(names, string(group[0].Bytes)), pageBytes+groupBytes
		}
		if len(names) > 0 {
			err = visit(names)
		}
		if err != nil || cursor == "0" {
			return err
		}
	}
}

func splitScanReply(reply resp.Value) (cursor string, elements []resp.Value, err error) {
	if len(reply.Elements) != 2 {
		return "", nil, fmt.Errorf("a scan reply has %d elements, expected 2", len(reply.Elements))
	}
	return string(reply.Elements[0].Bytes), reply.Elements[1].Elements, nil
}
