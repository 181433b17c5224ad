package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// deletion is a replicated DEL or UNLINK of one key, or an HDEL. A source sends the same for an expiration.
type deletion struct {
	key    []byte
	fields [][]byte
}

func (t *translator) addDeletion(d deletion) {
	if t.database == 0 {
		t.deletions = append(t.deletions, d)
	}
}

// countWrites moves the writes that t has seen to f.writeCount. The destination must not have applied them yet.
func (f *follower) countWrites(ctx context.Context, t *translator) error {
	var checksDeletions bool
	if f.runLocked(func() { checksDeletions = f.checksDeletions }); checksDeletions && t.writeCount == 0 && len(t.deletions) > 0 {
		if isWrite, err := f.deletesUnexpiredData(ctx, t.deletions); err != nil {
			return err
		} else if isWrite {
			t.writeCount++
		}
	}
	if t.writeCount > 0 && !f.releasedSlots.IsEmpty() {
		return fmt.Errorf("the source has accepted writes that the destination lacks, but %w", errPartlyReleased)
	}
	f.runLocked(func() { f.writeCount += t.writeCount })
	t.writeCount, t.deletions = 0, nil
	return nil
}

// deletesUnexpiredData reports whether the destination has a key or field of deletions that has not expired by the source's clock.
func (f *follower) deletesUnexpiredData(ctx context.Context, deletions []deletion) (bool, error) {
	var requests []request
	hasDeletedFields := map[string]bool{}
	for _, d := range deletions {
		for fields := range slices.Chunk(d.fields, pageElementCount) {
			names := make([]string, len(fields))
			for index, field := range fields {
				names[index] = string(field)
			}
			requests, hasDeletedFields[string(d.key)] = append(requests, newFieldExpiryRequest(d.key, names)), true
		}
		// A source may replicate a DEL after the expiration of a hash's last field.
		if !hasDeletedFields[string(d.key)] {
			requests = append(requests, newKeyRequest("PEXPIRETIME", d.key))
		}
	}
	replies, err := f.router.doAll(ctx, requests)
	if _, isRejected := errors.AsType[*rejectionError](err); isRejected {
		return true, nil // The key has another type at the destination.
	} else if err != nil {
		return false, err
	}
	const replyNoExpiry = -1
	var latestExpiryMillis int64
	for _, reply := range replies {
		for _, expiry := range append([]resp.Value{reply}, reply.Elements...) {
			if expiry.Kind != resp.KindInteger {
				continue
			} else if expiry.Integer == replyNoExpiry {
				return true, nil
			}
			latestExpiryMillis = max(latestExpiryMillis, restoreExpiry(expiry.Integer))
		}
	}
	source := newBulkRouter(&f.source.Pool, []*admin.Shard{{Primary: f.getPrimary(), Slots: f.slots}}, f.reporter.StallTimeout)
	nowMillis, err := source.readLatestTime(ctx, source.shardSlots...)
	return latestExpiryMillis > nowMillis, err
}
