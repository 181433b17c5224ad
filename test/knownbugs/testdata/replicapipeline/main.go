// Command replicapipeline prints the replies of valkey-go with SendToReplicas to GET, INCR and GET for each input line.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"os"

	"github.com/valkey-io/valkey-go"
)

const key = "{player}:wallet"

func main() {
	seed, isTransaction := flag.String("seed", "", "the address of a node"), flag.Bool("transaction", false, "enclose the commands in MULTI and EXEC")
	flag.Parse()
	client, err := valkey.NewClient(valkey.ClientOption{InitAddress: []string{*seed}, SendToReplicas: func(cmd valkey.Completed) bool { return cmd.IsReadOnly() }})
	if err != nil {
		log.Fatal(err)
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		replies, err := runCommands(client, *isTransaction)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(replies[0], replies[1], replies[2])
	}
}

func runCommands(client valkey.Client, isTransaction bool) (replies []int64, _ error) {
	commands := valkey.Commands{client.B().Get().Key(key).Build(), client.B().Incr().Key(key).Build(), client.B().Get().Key(key).Build()}
	if isTransaction {
		commands = append(append(valkey.Commands{client.B().Multi().Build()}, commands...), client.B().Exec().Build())
		return client.DoMulti(context.Background(), commands...)[len(commands)-1].AsIntSlice()
	}
	for _, result := range client.DoMulti(context.Background(), commands...) {
		reply, err := result.AsInt64()
		if err != nil {
			return nil, err
		}
		replies = append(replies, reply)
	}
	return replies, nil
}
