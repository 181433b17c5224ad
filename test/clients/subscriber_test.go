package clients

import (
	"errors"
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestGoRedisSubscribersFollowCutoversAndHandovers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	publisher, channel := cluster.NewClient(), counterKeys[0]
	messagesByReadOnly := map[bool]<-chan *redis.Message{}
	for _, isReadOnly := range []bool{false, true} {
		client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{cluster.GetSeed()}, ReadOnly: isReadOnly})
		subscriber := client.SSubscribe(t.Context(), channel)
		t.Cleanup(func() { _, _ = subscriber.Close(), client.Close() })
		messagesByReadOnly[isReadOnly] = subscriber.Channel()
	}
	for index, event := range []func(){
		func() {},
		func() { cluster.RunCLI("shard", "transfer-leadership", "0") },
		func() { cluster.Migrate(movingSlots, 1) },
		func() { cluster.RunCLI("shard", "transfer-leadership", "1") },
		func() { cluster.Migrate(movingSlots, 0) },
	} {
		event()
		for isReadOnly, messages := range messagesByReadOnly {
			payload := fmt.Sprintf("event %d with ReadOnly=%t", index, isReadOnly)
			clustertest.WaitUntil(t, "a message arrives after "+payload, func() error {
				for len(messages) > 0 {
					if (<-messages).Payload == payload {
						return nil
					}
				}
				return errors.Join(errors.New("no message has arrived"), publisher.SPublish(t.Context(), channel, payload).Err())
			})
		}
	}
}
