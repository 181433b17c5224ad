// Command longpipeline sends one go-redis pipeline of INCR commands, and prints its duration and errors as JSON.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	address := flag.String("address", "", "the address of a router")
	commandCount := flag.Int("commands", 50_000, "the length of the pipeline")
	readTimeout := flag.Duration("read-timeout", time.Minute, "ReadTimeout of the client")
	disablesIdentity := flag.Bool("disable-identity", false, "send no library name")
	flag.Parse()
	ctx := context.Background()
	client := redis.NewClient(&redis.Options{Addr: *address, ReadTimeout: *readTimeout, DisableIdentity: *disablesIdentity})
	pipeline := client.Pipeline()
	for index := range *commandCount {
		pipeline.Incr(ctx, fmt.Sprintf("counter:%d", index))
	}
	fmt.Println("started")
	start := time.Now()
	commands, _ := pipeline.Exec(ctx)
	errorCounts := map[string]int{}
	for _, command := range commands {
		if command.Err() != nil {
			errorCounts[command.Err().Error()]++
		}
	}
	_ = json.NewEncoder(os.Stdout).Encode(map[string]any{"seconds": time.Since(start).Seconds(), "errors": errorCounts})
}
