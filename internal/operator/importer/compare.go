package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/operator/importer/protocol"
	"github.com/slotkv/slotkv/internal/redis/hyperloglog"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	pageKeyCount     = 256
	pageElementCount = 1024
	// maxPageBytes also bounds the values that are dumped at once, and so the delay of the source's clients.
	maxPageBytes = 1 << 20
	// maxDumpedBytes is the memory usage above which a value is compared in pages.
	maxDumpedBytes = 256 << 10
	// sizeSampleCount bounds the source's work for MEMORY USAGE.
	sizeSampleCount = "4096"
	// concurrentPageCount pages of keys of each source shard are compared at once.
	concurrentPageCount = 4

	reasonDifferentValue  = "different value"
	reasonDifferentExpiry = "different expiry time"
)

// comparer compares the keys, values and expiry times of one source shard with the destination. What has expired by the source's
// clock counts as absent, because a paused source does not replicate its deletion. Either side may change meanwhile.
type comparer struct {
	source, destination *bulkRouter
	// lacksFieldExpiry is set once the source has rejected HPEXPIRETIME.
	lacksFieldExpiry *atomic.Bool
}

// keyComparison is the comparison of one scope.
type keyComparison struct {
	protocol.Scope
	valueType string
	// difference has no Reason while the sides are equal.
	difference protocol.Difference
}

// recordDifference names the elements that differ. Without any, the expiry time or a counter does.
func (k *keyComparison) recordDifference(reason string, names ...[]byte) {
	k.difference.Reason = cmp.Or(k.difference.Reason, reason)
	if k.difference.Names = append(k.difference.Names, names...); len(k.difference.Names) > protocol.MaxRepairedKeyCount {
		k.difference.IsWhole, k.difference.Names = true, nil
	}
}

func (k *keyComparison) recordWholeDifference(kind protocol.DifferenceKind, reason string) {
	k.difference = protocol.Difference{Scope: protocol.Scope{IsWhole: true}, Kind: kind, Reason: reason}
}

// replyPair holds the replies of both sides to the same requests, and the source's time after them.
type replyPair struct {
	source, destination []resp.Value
	nowMillis           int64
}

// hasExpired accepts the negative replies for no expiry time.
func (p *replyPair) hasExpired(expireAtMillis int64) bool {
	return expireAtMillis > 0 && expireAtMillis <= p.nowMillis
}

// isPresent accepts a reply to PEXPIRETIME, or an element of one to HPEXPIRETIME.
func (p *replyPair) isPresent(expiry resp.Value) bool {
	const replyMissing = -2
	return expiry.Integer != replyMissing && !p.hasExpired(expiry.Integer)
}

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

func (c *comparer) compareConcurrently(ctx context.Context, scopes []protocol.Scope) (differences []protocol.Difference, _ error) {
	var mutex sync.Mutex
	pages := slices.Collect(slices.Chunk(scopes, min(len(scopes)/concurrentPageCount+1, pageKeyCount)))
	err := runConcurrently(ctx, pages, concurrentPageCount, func(ctx context.Context, page []protocol.Scope) error {
		found, err := c.compareScopes(ctx, page)
		mutex.Lock()
		defer mutex.Unlock()
		differences = append(differences, found...)
		return err
	})
	return differences, err
}

// compareScopes returns at most one difference for each scope.
func (c *comparer) compareScopes(ctx context.Context, scopes []protocol.Scope) (differences []protocol.Difference, _ error) {
	keys, requests := make([]*keyComparison, len(scopes)), make([]request, 0, 3*len(scopes))
	for index, scope := range scopes {
		keys[index] = &keyComparison{Scope: scope}
		if requests = append(requests, newKeyRequest("TYPE", scope.Key), newKeyRequest("PEXPIRETIME", scope.Key)); scope.IsWhole {
			requests = append(requests, newKeyRequest("MEMORY USAGE", scope.Key, "SAMPLES", sizeSampleCount))
		}
	}
	pair, err := c.askBothSides(ctx, requests)
	if err != nil {
		return nil, err
	}
	var dumpedKeys, namedKeys []*keyComparison
	var dumpedBytes int64
	for _, key := range keys {
		source, destination, valueBytes := pair.source, pair.destination, int64(math.MaxInt64)
		if pair.source, pair.destination = source[2:], destination[2:]; key.IsWhole {
			pair.source, pair.destination, valueBytes = source[3:], destination[3:], max(source[2].Integer, destination[2].Integer)
		}
		sourceType := string(source[0].Bytes)
		if key.valueType = string(destination[0].Bytes); sourceType != "none" && source[1].Integer != destination[1].Integer {
			key.recordDifference(reasonDifferentExpiry)
		}
		switch {
		case key.valueType == "none" && sourceType != "none" && rangeCommandsByType[sourceType] == "":
			key.recordWholeDifference(protocol.UnsupportedData, "key of type "+sourceType)
		case sourceType != key.valueType:
			key.recordWholeDifference(protocol.DifferentData, fmt.Sprintf("type %s at the source and %s at the destination", sourceType, key.valueType))
		case key.valueType == "none": // A paused source reports the memory usage of an expired key.
		case key.valueType == "stream":
			err = c.compareStreams(ctx, key)
		case !key.IsWhole:
			namedKeys = append(namedKeys, key)
		case valueBytes > maxDumpedBytes:
			err = c.comparePages(ctx, key)
		default:
			if dumpedKeys, dumpedBytes = append(dumpedKeys, key), dumpedBytes+valueBytes; dumpedBytes >= maxPageBytes {
				err, dumpedKeys, dumpedBytes = c.compareDumps(ctx, dumpedKeys), nil, 0
			}
		}
		if isChangeOfKey(err) {
			key.recordWholeDifference(protocol.DifferentData, reasonDifferentValue)
		} else if err != nil {
			return nil, fmt.Errorf("compare key %.200q: %w", key.Key, err)
		}
		err = nil
	}
	if err := errors.Join(c.compareDumps(ctx, dumpedKeys), c.compareNamedElements(ctx, namedKeys)); err != nil {
		return nil, err
	}
	return c.collectDifferences(ctx, keys)
}

// isChangeOfKey reports whether a read has failed because its key or group was deleted or replaced.
func isChangeOfKey(err error) bool {
	return isRejectedWith(err, "WRONGTYPE") || isRejectedWith(err, "ERR no such key") || isRejectedWith(err, "NOGROUP")
}

// collectDifferences ignores a key that has expired on both sides, possibly during its comparison.
func (c *comparer) collectDifferences(ctx context.Context, keys []*keyComparison) (differences []protocol.Difference, _ error) {
	keys = slices.DeleteFunc(keys, func(key *keyComparison) bool { return key.difference.Reason == "" })
	var requests []request
	for _, key := range keys {
		requests = append(requests, newKeyRequest("TYPE", key.Key), newKeyRequest("PEXPIRETIME", key.Key))
	}
	pair, err := c.askBothSides(ctx, requests)
	for index := 0; index < len(keys) && err == nil; index++ {
		key, source, destination := keys[index], pair.source[2*index:], pair.destination[2*index:]
		isSourceAbsent, isDestinationAbsent := !pair.isPresent(source[1]), !pair.isPresent(destination[1])
		// One side may delete a hash whose fields have all expired long before the other.
		if isSourceAbsent && !isDestinationAbsent && string(destination[0].Bytes) == "hash" {
			isDestinationAbsent, err = hasOnlyExpiredFields(ctx, c.destination, key.Key, &pair)
		} else if isDestinationAbsent && !isSourceAbsent && string(source[0].Bytes) == "hash" {
			isSourceAbsent, err = hasOnlyExpiredFields(ctx, c.source, key.Key, &pair)
		}
		if key.difference.Key = key.Key; !isSourceAbsent || !isDestinationAbsent {
			differences = append(differences, key.difference)
		}
	}
	return differences, err
}

func hasOnlyExpiredFields(ctx context.Context, router *bulkRouter, key []byte, pair *replyPair) (bool, error) {
	errPresent := errors.New("a field has not expired")
	err := scanNames(ctx, router, "HSCAN", key, func(names []string) error {
		replies, err := router.doAll(ctx, []request{newFieldExpiryRequest(key, names)})
		// A version without HPEXPIRETIME has no field expiry.
		if isRejectedWith(err, "ERR unknown command") || err == nil && slices.ContainsFunc(replies[0].Elements, pair.isPresent) {
			return errPresent
		}
		return err
	})
	if errors.Is(err, errPresent) || isChangeOfKey(err) {
		return false, nil
	}
	return err == nil, err
}

func (c *comparer) compareDumps(ctx context.Context, keys []*keyComparison) error {
	requests := make([]request, len(keys))
	for index, key := range keys {
		requests[index] = newKeyRequest("DUMP", key.Key)
	}
	pair, err := c.askBothSides(ctx, requests)
	for index := 0; index < len(keys) && err == nil; index++ {
		key := keys[index]
		source, sourceErr := pair.listElements(pair.source[index])
		destination, destinationErr := pair.listElements(pair.destination[index])
		switch {
		case errors.Is(sourceErr, rdb.ErrUnsupportedType):
			key.recordWholeDifference(protocol.UnsupportedData, sourceErr.Error())
		case sourceErr != nil || destinationErr != nil:
			err = fmt.Errorf("compare key %.200q: %w", key.Key, errors.Join(sourceErr, destinationErr))
		case slices.EqualFunc(source, destination, isSameElement) || isSameSketch(pair.source[index], source, destination):
		case key.valueType == "string" || key.valueType == "list":
			key.recordWholeDifference(protocol.DifferentData, reasonDifferentValue)
		default:
			key.recordDifference(reasonDifferentValue, listDifferingNames(source, destination)...)
		}
	}
	return err
}

// listDifferingNames needs both lists in the order of their names.
func listDifferingNames(first, second []rdb.Element) (names [][]byte) {
	for len(first)+len(second) > 0 {
		if len(first) == 0 || len(second) > 0 && bytes.Compare(second[0].Member, first[0].Member) < 0 {
			first, second = second, first
		}
		hasPair := len(second) > 0 && bytes.Equal(first[0].Member, second[0].Member)
		if !hasPair || !isSameElement(first[0], second[0]) {
			names = append(names, first[0].Member)
		}
		if first = first[1:]; hasPair {
			second = second[1:]
		}
	}
	return names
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
		if !p.hasExpired(element.ExpireAtMillis) {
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
