// Command purchase buys or sells an item for a player, exactly once however often the
// request is retried.
//
//	slotkv settings --seed 127.0.0.1:7000 --require-watch '{*}:inventory'
//	go run ./examples/purchase -seed 127.0.0.1:7000 -player 42 -order a1 -item sword -price 30
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	seed := flag.String("seed", "127.0.0.1:7000", "client address of any node")
	isSale := flag.Bool("sell", false, "sell the item instead of buying it")
	order := Order{Deadline: time.Now().Add(24 * time.Hour)}
	flag.StringVar(&order.Player, "player", "42", "player ID")
	flag.StringVar(&order.ID, "order", "a1", "order ID; a repeated ID buys nothing more")
	flag.StringVar(&order.Item, "item", "sword", "item name")
	flag.Int64Var(&order.Price, "price", 30, "price in coins, taken from the key {PLAYER}:wallet")
	flag.Parse()

	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	executeOrder := BuyItem
	if *isSale {
		executeOrder = SellItem
	}
	balance, err := executeOrder(ctx, redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{*seed}}), order)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("balance after the order:", balance)
}
