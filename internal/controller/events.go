package controller

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func (l *leader) listEvents(ctx context.Context, request api.EventsRequest) ([]api.Event, error) {
	for _, kind := range request.Kinds {
		if !slices.Contains(api.EventKinds, kind) {
			return nil, clusterstate.Refusef("event kind %q is not one of %v", kind, api.EventKinds)
		}
	}
	if request.MaxAge < 0 || request.Limit < 0 {
		return nil, clusterstate.Refusef("the age (%s) and the limit (%d) must not be negative", request.MaxAge, request.Limit)
	}
	return queryState(ctx, l, func(state *clusterstate.State) ([]api.Event, error) {
		events := []api.Event{}
		for _, event := range state.Events {
			if (request.MaxAge == 0 || time.Since(event.Time) <= request.MaxAge) &&
				(len(request.Kinds) == 0 || slices.Contains(request.Kinds, event.Kind)) &&
				(request.Shard == nil || slices.Contains(event.Shards, *request.Shard)) {
				events = append(events, event)
			}
		}
		if request.Limit > 0 {
			events = events[max(len(events)-request.Limit, 0):]
		}
		return events, nil
	})
}

func (l *leader) recordAction(ctx context.Context, action api.OperatorAction) (api.Empty, error) {
	return api.Empty{}, l.commitIdempotent(ctx, clusterstate.Observe{Action: &action})
}

func (l *leader) recordBackup(ctx context.Context, _ api.Empty) (api.Empty, error) {
	return api.Empty{}, l.commitIdempotent(ctx, clusterstate.Observe{IsBackupCompleted: true})
}
