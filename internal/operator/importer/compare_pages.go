package importer

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/operator/importer/protocol"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

var errDifferentValue = errors.New(reasonDifferentValue)

func isReplyTooLarge(err error) bool { return isRejectedWith(err, command.ErrReplyTooLarge.Error()) }

// rangeCommandsByType has the command that reads a page of each type that can be imported.
var rangeCommandsByType = map[string]string{"string": "GETRANGE", "list": "LRANGE", "zset": "ZSCAN", "set": "SSCAN", "hash": "HSCAN", "stream": "XRANGE"}

// lookupCommandsByType has the command that reads the named elements of a collection.
var lookupCommandsByType = map[string]string{"zset": "ZMSCORE", "set": "SMISMEMBER", "hash": "HMGET"}

// comparePages compares the whole value of key, which is no stream.
func (c *comparer) comparePages(ctx context.Context, key *keyComparison) (err error) {
	commandName := rangeCommandsByType[key.valueType]
	if pageLength := map[string]int{"string": maxPieceBytes, "list": pageElementCount}[key.valueType]; pageLength > 0 {
		if err = c.compareRanges(ctx, commandName, key.Key, pageLength); errors.Is(err, errDifferentValue) {
			key.recordWholeDifference(protocol.DifferentData, reasonDifferentValue)
			return nil
		}
		return err
	}
	// The sides scan in different orders, so each name of either is looked up in both. Ranks would shift with each write.
	for _, router := range []*bulkRouter{c.source, c.destination} {
		if err := scanNames(ctx, router, commandName, key.Key, func(names []string) error { return c.compareNamePages(ctx, []namePage{{key, names}}) }); err != nil {
			return err
		}
	}
	return nil
}

// compareRanges reads concurrentPageCount pages at once. It returns errDifferentValue at the first that differs.
func (c *comparer) compareRanges(ctx context.Context, commandName string, key []byte, pageLength int) error {
	var pageCount atomic.Int64
	return runConcurrently(ctx, make([]struct{}, concurrentPageCount), concurrentPageCount, func(ctx context.Context, _ struct{}) error {
		for {
			first := int(pageCount.Add(1)-1) * pageLength
			page := newKeyRequest(commandName, key, formatInt(first), formatInt(first+pageLength-1))
			pair, err := c.askBothSides(ctx, []request{page})
			if err != nil {
				return err
			} else if source := pair.source[0]; !isSameReply(source, pair.destination[0]) {
				return errDifferentValue
			} else if len(source.Bytes)+len(source.Elements) < pageLength {
				return nil
			}
		}
	})
}

// isSameScore compares numbers, because versions of Redis format them differently.
func isSameScore(first, second []byte) bool {
	firstScore, firstErr := strconv.ParseFloat(string(first), 64)
	secondScore, secondErr := strconv.ParseFloat(string(second), 64)
	return firstErr == nil && secondErr == nil && firstScore == secondScore
}

// namePage is a part of the fields or members of a key.
type namePage struct {
	key   *keyComparison
	names []string
}

// compareNamedElements compares the elements that the scopes of keys name, and the size of each sorted set.
func (c *comparer) compareNamedElements(ctx context.Context, keys []*keyComparison) error {
	var pages []namePage
	nameCount := 0
	for _, key := range keys {
		if lookupCommandsByType[key.valueType] == "" {
			continue
		} else if key.valueType == "zset" {
			pages = append(pages, namePage{key: key})
		}
		for chunk := range slices.Chunk(key.Names, pageElementCount) {
			page := namePage{key: key}
			for _, name := range chunk {
				page.names = append(page.names, string(name))
			}
			if pages, nameCount = append(pages, page), nameCount+len(chunk); nameCount >= pageElementCount {
				if err := c.compareNamePages(ctx, pages); err != nil {
					return err
				}
				pages, nameCount = nil, 0
			}
		}
	}
	return c.compareNamePages(ctx, pages)
}

// compareNamePages compares the size of a sorted set for a page without names.
func (c *comparer) compareNamePages(ctx context.Context, pages []namePage) error {
	hasFieldExpiry := !c.lacksFieldExpiry.Load()
	var requests []request
	for _, page := range pages {
		if page.names == nil {
			requests = append(requests, newKeyRequest("ZCARD", page.key.Key))
			continue
		} else if page.key.valueType == "hash" && hasFieldExpiry {
			// The expiry times are read first, because an expired field may be deleted at any time.
			requests = append(requests, newFieldExpiryRequest(page.key.Key, page.names))
		}
		requests = append(requests, newKeyRequest(lookupCommandsByType[page.key.valueType], page.key.Key, page.names...))
	}
	pair, err := c.askBothSides(ctx, requests)
	switch {
	case hasFieldExpiry && isRejectedWith(err, "ERR unknown command"):
		c.lacksFieldExpiry.Store(true)
		return c.compareNamePages(ctx, pages)
	case isChangeOfKey(err) && len(pages) == 1:
		pages[0].key.recordWholeDifference(protocol.DifferentData, reasonDifferentValue)
		return nil
	case (isChangeOfKey(err) || isReplyTooLarge(err)) && len(pages) > 1:
		return errors.Join(c.compareNamePages(ctx, pages[:len(pages)/2]), c.compareNamePages(ctx, pages[len(pages)/2:]))
	case isReplyTooLarge(err) && len(pages[0].names) > 1:
		key, names := pages[0].key, pages[0].names
		return errors.Join(c.compareNamePages(ctx, []namePage{{key, names[:len(names)/2]}}), c.compareNamePages(ctx, []namePage{{key, names[len(names)/2:]}}))
	case err != nil:
		return err
	}
	for _, page := range pages {
		replyCount := 1
		if page.key.valueType == "hash" && hasFieldExpiry {
			replyCount = 2
		}
		pair.comparePage(page, pair.source[:replyCount], pair.destination[:replyCount])
		pair.source, pair.destination = pair.source[replyCount:], pair.destination[replyCount:]
	}
	return nil
}

// comparePage takes each side's reply with the values of page, after that with their expiry times if there is one.
func (p *replyPair) comparePage(page namePage, source, destination []resp.Value) {
	if source[0].Integer != destination[0].Integer {
		page.key.recordDifference(reasonDifferentValue)
	}
	for _, reply := range slices.Concat(source, destination) {
		if len(reply.Elements) != len(page.names) {
			page.key.recordWholeDifference(protocol.DifferentData, reasonDifferentValue)
			return
		}
	}
	readElement := func(replies []resp.Value, index int) (value resp.Value, expireAtMillis int64) {
		if value = replies[len(replies)-1].Elements[index]; len(replies) > 1 {
			expireAtMillis = replies[0].Elements[index].Integer
		}
		if value.Kind == resp.KindNull || p.hasExpired(expireAtMillis) {
			return resp.Value{}, 0
		}
		return value, expireAtMillis
	}
	for index, name := range page.names {
		sourceValue, sourceMillis := readElement(source, index)
		destinationValue, destinationMillis := readElement(destination, index)
		isSameValue := isSameReply(sourceValue, destinationValue) || page.key.valueType == "zset" && isSameScore(sourceValue.Bytes, destinationValue.Bytes)
		if !isSameValue || sourceMillis != destinationMillis {
			page.key.recordDifference(reasonDifferentValue, []byte(name))
		}
	}
}

func newFieldExpiryRequest(key []byte, names []string) request {
	return newKeyRequest("HPEXPIRETIME", key, append([]string{"FIELDS", formatInt(len(names))}, names...)...)
}
