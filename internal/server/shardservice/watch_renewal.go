package shardservice

import (
	"bytes"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shard/watchtoken"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// addWatchRenewal keeps the watches of a pipeline valid if x.operation changes only the metadata of streams. The change invalidates
// every token of those keys, so the reply carries a new one.
func (x *execution) addWatchRenewal() {
	op, watches := &x.operation, x.call.request.Watches
	if len(watches) == 0 || op.Command == nil || !op.Command.ChangesStreamMetadata() {
		return
	}
	original, isRenewable := *op, false
	op.Run = func(context *command.Context) error {
		err := original.RunCommand(context)
		isRenewable = err == nil && len(context.ModifiedKeys) > 0 && command.HasChangedOnlyStreamMetadata(context, original.Command) &&
			areUnchanged(context, watches, nil)
		return err
	}
	op.OnExecuted = func(context *command.Context) {
		if original.OnExecuted != nil {
			original.OnExecuted(context)
		}
		if isRenewable {
			x.renewWatches(context)
		}
	}
}

func (x *execution) renewWatches(context *command.Context) {
	watches, token := x.call.request.Watches, shard.IssueWatchToken(context, context.ModifiedKeys).AppendBytes(nil)
	// The tags of the other keys are not locked. A change that this check misses is later than the new token.
	if !areUnchanged(context, watches, context.ModifiedKeys) {
		return
	}
	x.reply.WatchToken = token
	for index := range watches {
		watches[index].Token = token
	}
}

// areUnchanged reports whether the tokens of all watches are valid, except for those of ignoredKeys.
func areUnchanged(context *command.Context, watches []wire.Watch, ignoredKeys [][]byte) bool {
	return !slices.ContainsFunc(watches, func(watch wire.Watch) bool {
		return !shard.IsUnchangedSince(context, watch.Key, watchtoken.ParseToken(watch.Token)) &&
			!slices.ContainsFunc(ignoredKeys, func(key []byte) bool { return bytes.Equal(key, watch.Key) })
	})
}
