package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/hyperloglog"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	pageKeyCount     = 512
	pageElementCount = 1024
	maxPageBytes     = 1 << 20
	// maxDumpedBytes is the memory usage above which a value is compared in pages.
	maxDumpedBytes = 64 << 10
	// concurrentPageCount pages of keys of each source shard are compared at once.
	concurrentPageCount = 4
)

// comparer compares the keys, values and expiry times of both sides. What has expired by the source's
// clock counts as absent, because a paused source does not replicate its deletion.
type comparer struct {
	source, destination *bulkRouter
	reporter            *reporter
	// releasedSlots are not compared, because clients may have written to them.
	releasedSlots slot.Set

	mutex           sync.Mutex
	differenceCount int
	// differingKeys has the first maxRepairedKeyCount keys that differ.
	differingKeys  [][]byte
	differingSlots slot.Set
	// counterUpdates copy the source's entries-read, consumers and deliveries to the consumer groups that differ in nothing else.
	counterUpdates []request
}

// replyPair holds the replies of both sides to the same requests, and the source's time after them.
type replyPair struct {
	source, destination []resp.Value
	nowMillis           int64
}

// hasExpired accepts the expiry times of both sides, and the negative replies for none.
func (p *replyPair) hasExpired(expireAtMillis int64) bool {
	return expireAtMillis > 0 && restoreExpiry(expireAtMillis) <= p.nowMillis
}

// isPresent accepts a reply to PEXPIRETIME, or an element of one to HPEXPIRETIME.
func (p *replyPair) isPresent(expiry resp.Value) bool {
	const replyMissing = -2
	return expiry.Integer != replyMissing && !p.hasExpired(expiry.Integer)
}

// askBothSides needs requests that all belong to one source shard.
func (c *comparer) askBothSides(ctx context.Context, requests []request) (pair replyPair, err error) {
	if len(requests) == 0 {
		return pair, nil
	}
	var group errgroup.Group
	group.Go(func() (err error) {
		pair.destination, err = c.destination.doAll(ctx, requests)
		return err
	})
	pair.source, err = c.source.doAll(ctx, requests)
	if err = errors.Join(err, group.Wait()); err != nil {
		return pair, err
	}
	pair.nowMillis, err = c.source.readLatestTime(ctx, requests[0].slot)
	return pair, err
}

func (c *comparer) compareShard(ctx context.Context, primary string, slots slot.Set, onProgress func(fraction float64)) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentPageCount)
	scanErr := c.scanSource(groupContext, primary, func(keys [][]byte, fraction float64) {
		onProgress(fraction)
		keys = slices.DeleteFunc(keys, func(key []byte) bool { return c.releasedSlots.Contains(slot.HashKey(key)) })
		c.reporter.addKeys(int64(len(keys)))
		group.Go(func() error { return c.compareKeys(groupContext, keys) })
	})
	if err := errors.Join(group.Wait(), scanErr); err != nil {
		return err
	}
	return visitDestinationKeys(ctx, c.destination, slots.Subtract(c.releasedSlots), func(keys []destinationKey) error {
		requests := make([]request, len(keys))
		for index, key := range keys {
			requests[index] = newKeyRequest("EXISTS", key.name)
		}
		replies, err := c.source.doAll(ctx, requests)
		if err != nil {
			return err
		}
		var extraKeys [][]byte
		for index, reply := range replies {
			if reply.Integer == 0 {
				extraKeys = append(extraKeys, keys[index].name)
			}
		}
		return c.compareKeys(ctx, extraKeys)
	})
}

// scanSource is not retried, because a cursor is valid only on the process that returned it.
func (c *comparer) scanSource(ctx context.Context, primary string, visit func(keys [][]byte, fraction float64)) error {
	call := func(args ...any) (resp.Value, error) {
		ctx, cancel := context.WithTimeout(ctx, c.reporter.StallTimeout)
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

func (c *comparer) compareKeys(ctx context.Context, keys [][]byte) error {
	var requests, dumps []request
	for _, key := range keys {
		requests = append(requests, newKeyRequest("TYPE", key), newKeyRequest("PEXPIRETIME", key), newKeyRequest("MEMORY USAGE", key, "SAMPLES", "0"))
	}
	pair, err := c.askBothSides(ctx, requests)
	if err != nil {
		return err
	}
	var dumpedKeys [][]byte
	for index, key := range keys {
		source, destination := pair.source[3*index:], pair.destination[3*index:]
		sourceType, destinationType := string(source[0].Bytes), string(destination[0].Bytes)
		// A hash whose fields have all expired may exist on the destination alone.
		isComparable := sourceType == destinationType || sourceType == "none" && destinationType == "hash"
		switch {
		case destinationType == "none" && sourceType != "none" && rangeCommandsByType[sourceType] == "":
			c.reporter.reportSkipped(key, "key of type "+sourceType)
		case !isComparable:
			err = c.reportDifference(ctx, key, fmt.Sprintf("type %s at the source and %s at the destination", sourceType, destinationType))
		case destinationType == "none": // A paused source reports the memory usage of an expired key.
		case sourceType != "none" && source[1].Integer != restoreExpiry(destination[1].Integer):
			err = c.reportDifference(ctx, key, "different expiry time")
		case sourceType != "stream" && max(source[2].Integer, destination[2].Integer) <= maxDumpedBytes:
			dumps, dumpedKeys = append(dumps, newKeyRequest("DUMP", key)), append(dumpedKeys, key)
		default:
			if err = c.comparePages(ctx, key, destinationType); errors.Is(err, errDifferentValue) {
				err = c.reportDifference(ctx, key, err.Error())
			}
		}
		if err != nil {
			return fmt.Errorf("compare key %.200q: %w", key, err)
		}
	}
	if pair, err = c.askBothSides(ctx, dumps); err != nil {
		return err
	}
	for index, key := range dumpedKeys {
		source, sourceErr := pair.listElements(pair.source[index])
		destination, destinationErr := pair.listElements(pair.destination[index])
		if errors.Is(sourceErr, rdb.ErrUnsupportedType) {
			c.reporter.reportSkipped(key, sourceErr.Error())
			continue
		}
		if err = errors.Join(sourceErr, destinationErr); err == nil && !slices.EqualFunc(source, destination, isSameElement) && !isSameSketch(pair.source[index], source, destination) {
			err = c.reportDifference(ctx, key, errDifferentValue.Error())
		}
		if err != nil {
			return fmt.Errorf("compare key %.200q: %w", key, err)
		}
	}
	return nil
}

// reportDifference ignores a key that has expired on both sides, possibly during its comparison.
func (c *comparer) reportDifference(ctx context.Context, key []byte, reason string) error {
	if isAbsent, err := c.isAbsentOnBothSides(ctx, key); err != nil || isAbsent {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.differingSlots.Add(slot.HashKey(key))
	if c.differenceCount++; c.differenceCount <= maxRepairedKeyCount {
		c.differingKeys = append(c.differingKeys, bytes.Clone(key))
	}
	c.reporter.reportFinding(Finding{Key: string(key), Reason: reason})
	return nil
}

// isAbsentOnBothSides includes a hash whose fields have all expired, which one side may delete long before the other.
func (c *comparer) isAbsentOnBothSides(ctx context.Context, key []byte) (bool, error) {
	pair, err := c.askBothSides(ctx, []request{newKeyRequest("TYPE", key), newKeyRequest("PEXPIRETIME", key)})
	if err != nil {
		return false, err
	}
	isSourceAbsent, isDestinationAbsent := !pair.isPresent(pair.source[1]), !pair.isPresent(pair.destination[1])
	router, valueType := c.source, pair.source[0]
	if isSourceAbsent {
		router, valueType = c.destination, pair.destination[0]
	}
	if isSourceAbsent == isDestinationAbsent || string(valueType.Bytes) != "hash" {
		return isSourceAbsent && isDestinationAbsent, nil
	}
	err = scanNames(ctx, router, "HSCAN", key, func(names []string) error {
		replies, err := router.doAll(ctx, []request{newFieldExpiryRequest(key, names)})
		// A version without HPEXPIRETIME has no field expiry.
		if isRejectedWith(err, "ERR unknown command") || err == nil && slices.ContainsFunc(replies[0].Elements, pair.isPresent) {
			return errDifferentValue
		}
		return err
	})
	if errors.Is(err, errDifferentValue) {
		return false, nil
	}
	return err == nil, err
}

// listElements returns the unexpired elements of a DUMP reply in a canonical order.
func (p *replyPair) listElements(reply resp.Value) (elements []rdb.Element, err error) {
	if reply.Kind == resp.KindNull {
		return nil, nil
	}
	decoder, err := rdb.NewDecoder(reply.Bytes, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	err = decoder.VisitElements(func(element rdb.Element) error {
		if element.ExpireAtMillis = restoreExpiry(element.ExpireAtMillis); !p.hasExpired(element.ExpireAtMillis) {
			elements = append(elements, element)
		}
		return nil
	})
	if decoder.Kind != rdb.List {
		slices.SortFunc(elements, func(a, b rdb.Element) int { return bytes.Compare(a.Member, b.Member) })
	}
	return elements, err
}

func isSameElement(a, b rdb.Element) bool {
	return bytes.Equal(a.Member, b.Member) && bytes.Equal(a.Value, b.Value) && a.Score == b.Score && a.ExpireAtMillis == b.ExpireAtMillis
}

// isSameSketch compares HyperLogLogs by their registers, because the cached count and the encoding depend on the server.
func isSameSketch(dump resp.Value, source, destination []rdb.Element) bool {
	return len(source) == 1 && len(destination) == 1 && rdb.Kind(dump.Bytes[0]) == rdb.String && hyperloglog.AreEquivalent(source[0].Member, destination[0].Member)
}
