// Command trade sells an item from one player to another, atomically and exactly once, wherever their slots are.
//
//	redis-cli -p 10020 SADD '{7}:items' sword-1
//	redis-cli -p 10020 SET '{42}:wallet' 100
//	go run ./examples/trade -router 127.0.0.1:10020 -id t1 -seller 7 -buyer 42 -item sword-1 -price 30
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
	trade := Trade{Deadline: time.Now().Add(24 * time.Hour)}
	flag.StringVar(&trade.ID, "id", "t1", "trade ID; a repeated ID moves nothing more")
	flag.StringVar(&trade.Seller, "seller", "7", "player whose set {SELLER}:items holds the item")
	flag.StringVar(&trade.Buyer, "buyer", "42", "player whose key {BUYER}:wallet pays the price")
	flag.StringVar(&trade.Item, "item", "sword-1", "unique item")
	flag.Int64Var(&trade.Price, "price", 30, "price in coins")
	flag.Parse()

	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	balance, err := ExecuteTrade(ctx, redis.NewClient(&redis.Options{Addr: *router}), trade)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("the buyer's balance after the trade:", balance)
}
