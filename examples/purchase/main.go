// Command purchase buys or sells an item for a player, exactly once however often the
// request is retried.
//
//	slotkv settings --seed 127.0.0.1:10020 --require-watch '{*}:wallet' --require-watch '{*}:inventory'
//	go run ./examples/purchase -router 127.0.0.1:10020 -player 42 -order a1 -item sword -price 30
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
	router := flag.String("router", "127.0.0.1:10020", "address of a router")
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
	balance, err := executeOrder(ctx, redis.NewClient(&redis.Options{Addr: *router}), order)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("balance after the order:", balance)
}
