// Usage: rounds centrifuge|asynq|rueidislock ROUTER ROUTER
//
// Runs two instances of a framework on default options, each on its own router. Each line on standard input starts a round,
// which is answered by a line with "ok" or its error. The module keeps these dependencies out of slotkv's own.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/centrifugal/centrifuge"
	"github.com/hibiken/asynq"
	"github.com/redis/rueidis"
	"github.com/redis/rueidis/rueidislock"
)

type roundFunc func(round int) error

func main() {
	start := map[string]func([]string) roundFunc{"centrifuge": startCentrifuge, "asynq": startAsynq, "rueidislock": startLocks}[os.Args[1]]
	runRound := start(os.Args[2:])
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		if err := runRound(requireValue(strconv.Atoi(input.Text()))); err != nil {
			fmt.Printf("failed: %q\n", err)
		} else {
			fmt.Println("ok")
		}
	}
}

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

// publicationHandler stands for the clients of a Centrifuge node.
type publicationHandler struct {
	centrifuge.BrokerEventHandler
	publications chan string
}

func (h publicationHandler) HandlePublication(_ string, publication *centrifuge.Publication, position centrifuge.StreamPosition, _ bool, _ *centrifuge.Publication) error {
	h.publications <- fmt.Sprint(string(publication.Data), " ", position.Offset)
	return nil
}

func startCentrifuge(addresses []string) roundFunc {
	var brokers []*centrifuge.RedisBroker
	handler := publicationHandler{publications: make(chan string, 16)}
	for _, address := range addresses {
		node := requireValue(centrifuge.New(centrifuge.Config{}))
		shard := requireValue(centrifuge.NewRedisShard(node, centrifuge.RedisShardConfig{Address: address}))
		broker := requireValue(centrifuge.NewRedisBroker(node, centrifuge.RedisBrokerConfig{Shards: []*centrifuge.RedisShard{shard}}))
		requireSuccess(broker.RegisterBrokerEventHandler(handler))
		brokers = append(brokers, broker)
	}
	// The broker opens its connection for subscriptions in the background.
	for brokers[1].Subscribe("chat") != nil {
		time.Sleep(10 * time.Millisecond)
	}
	return func(round int) error {
		// A script publishes the messages with a history.
		for _, options := range []centrifuge.PublishOptions{{HistorySize: 10, HistoryTTL: time.Minute}, {}} {
			result, err := brokers[round%2].Publish("chat", []byte(strconv.Itoa(round)), options)
			if err != nil {
				return err
			}
			expectedOffset := min(options.HistorySize, 1) * (round + 1)
			if received := <-handler.publications; received != fmt.Sprint(round, " ", expectedOffset) {
				return fmt.Errorf("received %q after the publication at %v", received, result.StreamPosition)
			}
		}
		_, position, err := brokers[0].History("chat", centrifuge.HistoryOptions{})
		if err == nil && position.Offset != uint64(round+1) {
			err = fmt.Errorf("the history ends at offset %d", position.Offset)
		}
		return err
	}
}

func startAsynq(addresses []string) roundFunc {
	producer, worker := asynq.RedisClientOpt{Addr: addresses[0]}, asynq.RedisClientOpt{Addr: addresses[1]}
	client, inspector, started, cancelled := asynq.NewClient(producer), asynq.NewInspector(producer), make(chan string), make(chan struct{})
	server := asynq.NewServer(worker, asynq.Config{TaskCheckInterval: 20 * time.Millisecond, LogLevel: asynq.FatalLevel})
	requireSuccess(server.Start(asynq.HandlerFunc(func(ctx context.Context, task *asynq.Task) error {
		started <- string(task.Payload())
		<-ctx.Done()
		cancelled <- struct{}{}
		return ctx.Err()
	})))
	probe := requireValue(rueidis.NewClient(rueidis.ClientOption{InitAddress: addresses[:1]}))
	for len(requireValue(probe.Do(context.Background(), probe.B().PubsubChannels().Pattern("asynq:cancel").Build()).AsStrSlice())) == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	return func(round int) error {
		info, err := client.Enqueue(asynq.NewTask("mail", []byte(strconv.Itoa(round))), asynq.MaxRetry(0))
		if err != nil {
			return err
		}
		if payload := <-started; payload != strconv.Itoa(round) {
			return fmt.Errorf("task %s has started", payload)
		}
		if err = inspector.CancelProcessing(info.ID); err == nil {
			<-cancelled
		}
		return err
	}
}

func startLocks(addresses []string) roundFunc {
	var lockers []rueidislock.Locker
	for _, address := range addresses {
		lockers = append(lockers, requireValue(rueidislock.NewLocker(rueidislock.LockerOption{
			ClientOption: rueidis.ClientOption{InitAddress: []string{address}},
			// An attempt that exceeds this timeout (20 ms by default) can wait for an invalidation that no server owes.
			TryNextAfter: time.Minute,
		})))
	}
	var holderCount atomic.Int32
	return func(int) error {
		results := make(chan error)
		for _, locker := range lockers {
			go func() {
				_, unlock, err := locker.WithContext(context.Background(), "auction")
				if err == nil {
					if holderCount.Add(1) > 1 {
						err = fmt.Errorf("the lock has %d holders", holderCount.Load())
					}
					time.Sleep(5 * time.Millisecond)
					holderCount.Add(-1)
					unlock()
				}
				results <- err
			}()
		}
		return errors.Join(<-results, <-results)
	}
}
