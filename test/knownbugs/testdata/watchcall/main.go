// Command watchcall calls go-redis's Watch for each input line, and prints whether the callback ran, and the error.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	seed, maxRedirects := flag.String("seed", "", "the address of a node"), flag.Int("max-redirects", 0, "the option MaxRedirects")
	flag.Parse()
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{*seed}, MaxRedirects: *maxRedirects, ClusterStateReloadInterval: time.Hour})
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		hasRun := false
		err := client.Watch(context.Background(), func(*redis.Tx) error {
			hasRun = true
			return nil
		}, "{player}:wallet")
		fmt.Println(hasRun, err)
	}
}
