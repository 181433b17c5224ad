package session

import (
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
)

var subscriberCommands = []string{"subscribe", "unsubscribe", "psubscribe", "punsubscribe", "ssubscribe", "sunsubscribe", "ping", "quit", "reset"}

// CheckSubscriberCommand fails if a RESP2 connection may not run cmd while it has subscriptions.
func CheckSubscriberCommand(cmd *command.Command) error {
	if slices.Contains(subscriberCommands, cmd.FullName) {
		return nil
	}
	return command.Errorf(
		"ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", cmd.FullName)
}
