package server

import (
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/auth"
)

const errNoAuth = command.Error("NOAUTH Authentication required.")

func (c *connection) dispatchCommand(args [][]byte) {
	b := c.batch
	cmd, err := command.Lookup(args)
	if err == nil {
		err = c.checkPermitted(cmd)
	} else if isHTTPRequest(args[0]) {
		// A web page can make a browser post commands to a loopback port.
		c.isClosing = true
		return
	} else if c.role == auth.RoleNone {
		err = errNoAuth
	}
	if err != nil {
		if c.transaction.isOpen && command.IsKeyword(args[0], "exec") {
			c.discardTransaction()
			err = command.Errorf("EXECABORT Transaction discarded because of: %s", strings.TrimPrefix(err.Error(), "ERR "))
		}
		c.rejectCommand(err)
		return
	}

	switch entry := &c.server.commands[cmd.ID]; {
	case c.transaction.isOpen && !entry.isNeverQueued:
		c.queueCommand(cmd, args)
	case entry.handler != nil:
		if err := entry.handler(c, args); err != nil {
			b.output.WriteError(err.Error())
		}
	default:
		c.executeCommand(cmd, args)
	}
	if c.tracking != nil {
		c.tracking.finishCommand(c.transaction.isOpen)
	}

	b.commandCount++
	b.lastCommand = cmd
	end := time.Since(b.arrival)
	if duration := end - b.commandStart; duration >= c.server.config.SlowThreshold {
		c.server.slowLog.record(c, cmd, args, duration)
	}
	b.commandStart = end
}

func isHTTPRequest(name []byte) bool {
	return command.IsKeyword(name, "post") || command.IsKeyword(name, "host:")
}

func (c *connection) checkPermitted(cmd *command.Command) error {
	entry := &c.server.commands[cmd.ID]
	switch {
	case c.role < entry.requiredRole:
		return c.newPermissionError(cmd.FullName)
	case c.isInSubscriberMode() && !entry.isAllowedWhileSubscribed:
		return command.Errorf("ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", cmd.FullName)
	default:
		return nil
	}
}

func (c *connection) newPermissionError(commandName string) error {
	if c.role == auth.RoleNone {
		return errNoAuth
	}
	return command.Errorf("NOPERM User %s has no permissions to run the '%s' command", c.profile.getUser(), commandName)
}

// rejectCommand answers a command that is neither executed nor queued.
func (c *connection) rejectCommand(err error) {
	c.batch.output.WriteError(err.Error())
	c.transaction.isFailed = c.transaction.isOpen
}
