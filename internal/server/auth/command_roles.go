package auth

import (
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/redis/command"
)

// Commands whose role the flags of the table do not express, by full name.
var (
	OperatorCommands    = []string{"flushall", "flushdb", "script|flush", "script|kill", "function|flush", "function|restore", "function|kill"}
	applicationCommands = []string{"publish", "spublish", "script|load", "function|load", "function|delete"}
	// metricsCommands reveal no key, value or channel. A container stands for all its subcommands.
	metricsCommands = strings.Fields("acl|whoami client|capa client|getname client|id client|info client|no-evict client|no-touch " +
		"client|setinfo client|setname cluster|info cluster|myid cluster|myshardid cluster|nodes cluster|shards cluster|slots command " +
		"config|get dbsize echo info latency|histogram latency|latest ping readonly readwrite role select shardstream slotkv time")
)

// GetRequiredRole returns the lowest role that may run a command. The commands of SLOTKV also check their method.
func GetRequiredRole(row *command.Command) Role {
	container, _, _ := strings.Cut(row.FullName, "|")
	switch {
	case row.Has(command.NoAuth):
		return RoleNone
	case row.FullName == "slotkv|node":
		return RoleBackup
	case row.Has(command.Admin) || slices.Contains(OperatorCommands, row.FullName):
		return RoleOperator
	case row.Has(command.Write) || slices.Contains(applicationCommands, row.FullName):
		return RoleApplication
	case slices.Contains(metricsCommands, row.FullName) || slices.Contains(metricsCommands, container):
		return RoleMetrics
	default:
		return RoleReadOnly
	}
}
