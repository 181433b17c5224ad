package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"syscall"
)

// ExecuteUntilSignal is Execute with a context that SIGINT or SIGTERM cancels.
func ExecuteUntilSignal(args []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, restore the default action so that a second one terminates at once.
	context.AfterFunc(ctx, stop)
	return Execute(ctx, args, stdout, stderr)
}
