// Command purchases runs the operations of packageClient in packages_test.go with go-redis.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/slotkv/slotkv/clients/goredis"
)

var (
	input           = bufio.NewScanner(os.Stdin)
	incrementScript = redis.NewScript("return redis.call('incr', KEYS[1])")
)

func main() {
	client := redis.NewClient(&redis.Options{Addr: os.Args[1], PoolSize: 1})
	if os.Args[4] == "package" {
		goredis.Protect(client)
	}
	for input.Scan() {
		switch result, err := runOperation(context.Background(), client, input.Text(), os.Args[2], os.Args[3]); {
		case errors.Is(err, redis.TxFailedErr):
			fmt.Println("aborted")
		case err != nil:
			fmt.Println("failed:", err)
		default:
			fmt.Println(strings.Trim(fmt.Sprint(result), "[]"))
		}
	}
}

func runOperation(ctx context.Context, client *redis.Client, name, counter, balance string) (any, error) {
	var replies []*redis.IntCmd
	var err error
	switch list := counter + ":list"; name {
	case "increment":
		return client.Incr(ctx, counter).Result()
	case "timed":
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return client.Incr(ctx, counter).Result()
	case "script":
		return incrementScript.Run(ctx, client, []string{counter}).Result()
	case "pipeline":
		p := client.Pipeline()
		replies = append(replies, p.Del(ctx, list), p.Incr(ctx, counter), p.RPush(ctx, list, "a"), p.Incr(ctx, counter), p.Del(ctx, list))
		_, err = p.Exec(ctx)
	case "transaction":
		p := client.TxPipeline()
		replies = append(replies, p.Incr(ctx, counter), p.Incr(ctx, counter))
		_, err = p.Exec(ctx)
	case "watch":
		err = client.Watch(ctx, func(tx *redis.Tx) error {
			value, err := tx.Get(ctx, balance).Int()
			if err != nil {
				return err
			}
			fmt.Println("watching")
			input.Scan()
			p := tx.TxPipeline()
			p.Set(ctx, balance, value+1, 0)
			replies = append(replies, p.Incr(ctx, counter))
			_, err = p.Exec(ctx)
			return err
		}, balance)
	}
	var values []int64
	for _, reply := range replies {
		values = append(values, reply.Val())
	}
	return values, err
}
