// Command slotkv runs and operates a slotkv cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/slotkv/slotkv/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, restore the default action so that a second one terminates at once.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Execute(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
