// Command stockbench is `slotkv bench` with the measured traffic sent through a go-redis cluster client.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/slotkv/slotkv/internal/cli"
	"github.com/slotkv/slotkv/test/stockbench/goredis"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	command := cli.NewBenchCommand(goredis.Connect)
	command.Use, command.SilenceUsage = "stockbench --seed HOST:PORT", true
	if command.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}
