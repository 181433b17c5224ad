// Command goredisclient is the go-redis client of the scripts in ../testdata. It answers each input line with one line.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os"

	"github.com/redis/go-redis/v9"
)

func main() {
	seed := flag.String("seed", "", "the address of a node")
	isReadOnly := flag.Bool("read-only", false, "set the option ReadOnly")
	pattern := flag.String("scan", "", "answer with the number of keys that match this pattern, and the error")
	channel := flag.String("subscribe", "", "answer with the number of messages received on this shard channel, up to 100")
	flag.Parse()
	ctx := context.Background()
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{*seed}, ReadOnly: *isReadOnly})
	input := bufio.NewScanner(os.Stdin)
	if *channel != "" {
		messages := client.SSubscribe(ctx, *channel).Channel()
		for input.Scan() {
			fmt.Println(len(messages))
		}
		return
	}
	for input.Scan() {
		keyCount := 0
		keys := client.Scan(ctx, 0, *pattern, 1000).Iterator()
		for range keys.Vals(ctx) {
			keyCount++
		}
		fmt.Println(keyCount, keys.Err())
	}
}
