package importer

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/hyperloglog"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

var errDifferentValue = errors.New("different value")

func isReplyTooLarge(err error) bool {
	rejection, isRejected := errors.AsType[*rejectionError](err)
	return isRejected && rejection.reply == command.ErrReplyTooLarge.Error()
}

// rangeCommandsByType has the command that reads a page of each type that can be imported.
var rangeCommandsByType = map[string]string{"string": "GETRANGE", "list": "LRANGE", "zset": "ZRANGE", "set": "SSCAN", "hash": "HSCAN", "stream": "XRANGE"}

// comparePages returns errDifferentValue if the values of key differ.
func (c *comparer) comparePages(ctx context.Context, key []byte, valueType string) error {
	commandName := rangeCommandsByType[valueType]
	compareNames := func(names []string) error { return c.compareFields(ctx, key, names) }
	switch valueType {
	case "set":
		compareNames = func(names []string) error { return c.compareMembers(ctx, key, names) }
	case "hash":
	case "stream":
		return c.compareStreams(ctx, key)
	case "string":
		return c.compareRanges(ctx, commandName, key, maxPieceBytes)
	case "zset":
		return c.compareRanges(ctx, commandName, key, pageElementCount, "WITHSCORES")
	default:
		return c.compareRanges(ctx, commandName, key, pageElementCount)
	}
	// The sides scan in different orders, so each name of either is looked up in both.
	if err := scanNames(ctx, c.source, commandName, key, compareNames); err != nil {
		return err
	}
	return scanNames(ctx, c.destination, commandName, key, compareNames)
}

// compareRanges reads concurrentPageCount pages at once, because the source's writes are paused meanwhile.
func (c *comparer) compareRanges(ctx context.Context, commandName string, key []byte, pageLength int, options ...string) error {
	var pageCount atomic.Int64
	return runConcurrently(ctx, make([]struct{}, concurrentPageCount), concurrentPageCount, func(ctx context.Context, _ struct{}) error {
		for {
			first := int(pageCount.Add(1)-1) * pageLength
			page := newKeyRequest(commandName, key, append([]string{formatInt(first), formatInt(first + pageLength - 1)}, options...)...)
			pair, err := c.askBothSides(ctx, []request{page})
			if err != nil {
				return err
			}
			source, destination := pair.source[0], pair.destination[0]
			// A long name makes MEMORY USAGE select this comparison for a HyperLogLog, which fits one page.
			if !isSamePage(source, destination, commandName == "ZRANGE") && (first > 0 || !hyperloglog.AreEquivalent(source.Bytes, destination.Bytes)) {
				return errDifferentValue
			} else if len(source.Bytes)+len(source.Elements) < pageLength {
				return nil
			}
		}
	})
}

func isSamePage(source, destination resp.Value, hasScores bool) bool {
	if !bytes.Equal(source.Bytes, destination.Bytes) || len(source.Elements) != len(destination.Elements) {
		return false
	}
	for index, element := range source.Elements {
		other, isScore := destination.Elements[index], hasScores && index%2 == 1
		if !bytes.Equal(element.Bytes, other.Bytes) && (!isScore || !isSameScore(element.Bytes, other.Bytes)) {
			return false
		}
	}
	return true
}

// isSameScore compares numbers, because versions of Redis format them differently.
func isSameScore(first, second []byte) bool {
	firstScore, firstErr := strconv.ParseFloat(string(first), 64)
	secondScore, secondErr := strconv.ParseFloat(string(second), 64)
	return firstErr == nil && secondErr == nil && firstScore == secondScore
}

func (c *comparer) compareMembers(ctx context.Context, key []byte, names []string) error {
	pair, err := c.askBothSides(ctx, []request{newKeyRequest("SMISMEMBER", key, names...)})
	if err == nil && !slices.EqualFunc(pair.source[0].Elements, pair.destination[0].Elements, func(a, b resp.Value) bool { return a.Integer == b.Integer }) {
		return errDifferentValue
	}
	return err
}

func (c *comparer) compareFields(ctx context.Context, key []byte, names []string) error {
	// The destination's expiry times are read first, because the source's deletion of an expired field may reach it at any time.
	expiryRequests := []request{newFieldExpiryRequest(key, names)}
	destinationTimes, err := c.destination.doAll(ctx, expiryRequests)
	if err != nil {
		return err
	}
	sourceTimes, err := c.source.doAll(ctx, expiryRequests)
	if isRejectedWith(err, "ERR unknown command") {
		sourceTimes, err = destinationTimes, nil // This version has no field expiry.
	}
	if err != nil {
		return err
	}
	pair, err := c.askBothSides(ctx, []request{newKeyRequest("HMGET", key, names...)})
	if isReplyTooLarge(err) {
		return errDifferentValue // scanNames has bounded the values of the other side.
	} else if err != nil {
		return err
	} else if len(sourceTimes[0].Elements) != len(names) || len(pair.source[0].Elements) != len(names) {
		return errDifferentValue
	}
	for index, source := range pair.source[0].Elements {
		destination := pair.destination[0].Elements[index]
		sourceTime, destinationTime := sourceTimes[0].Elements[index].Integer, restoreExpiry(destinationTimes[0].Elements[index].Integer)
		isSourceAbsent := source.Kind == resp.KindNull || pair.hasExpired(sourceTime)
		isDestinationAbsent := destination.Kind == resp.KindNull || pair.hasExpired(destinationTime)
		if isSourceAbsent != isDestinationAbsent || !isSourceAbsent && (sourceTime != destinationTime || !bytes.Equal(source.Bytes, destination.Bytes)) {
			return errDifferentValue
		}
	}
	return nil
}
