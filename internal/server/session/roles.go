package session

import (
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/auth"
)

// Commands whose role the flags of the table do not express, by full name.
var (
	OperatorCommands    = []string{"flushall", "flushdb", "script|flush", "script|kill"}
	applicationCommands = []string{"publish", "spublish", "script|load"}
)

// GetRequiredRole returns the lowest role that may run a command.
func GetRequiredRole(row *command.Command) auth.Role {
	switch {
	case row.Has(command.NoAuth):
		return auth.RoleNone
	case row.Has(command.Admin) || slices.Contains(OperatorCommands, row.FullName):
		return auth.RoleOperator
	case row.Has(command.Write) || slices.Contains(applicationCommands, row.FullName):
		return auth.RoleApplication
	default:
		return auth.RoleReadOnly
	}
}

// NewRoleError answers a user whose role is too low.
func NewRoleError(user, commandName string) error {
	return command.Errorf("NOPERM User %s has no permissions to run the '%s' command", user, commandName)
}
