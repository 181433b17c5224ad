// Package reference_test checks the generated parts of the documentation.
package reference_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	_ "github.com/slotkv/slotkv/internal/server" // registers the connection commands
)

var updateFlag = flag.Bool("update", false, "rewrite the generated documentation")

const (
	pagePath = "../../docs/commands.md"
	marker   = "<!-- Generated from the command table by `go test ./test/reference -update`. Do not edit below. -->\n"
)

type section struct{ group, title string }

// sections lists the groups in page order. The last one takes all other groups.
var sections = []section{
	{"string", "Strings"}, {"bitmap", "Bitmaps"}, {"hash", "Hashes"}, {"list", "Lists"}, {"set", "Sets"},
	{"sorted-set", "Sorted sets"}, {"stream", "Streams"}, {"geo", "Geospatial indexes"}, {"hyperloglog", "HyperLogLog"},
	{"generic", "Keys and expiry"}, {"transactions", "Transactions"}, {"scripting", "Scripts"},
	{"pubsub", "Pub/sub"}, {"connection", "Connections"}, {"cluster", "Cluster"}, {"server", "Server"},
}

// unknownCommands lists the commands of Valkey 9.1 that the command table lacks. A family's names are separated by commas.
var unknownCommands = []struct{ names, alternative string }{
	{"acl", "[users and roles](security.md#users-and-roles)"},
	{"monitor,commandlog,latency|doctor,latency|graph,latency|history,latency|reset,memory|doctor,memory|malloc-stats,memory|stats",
		"`slotkv top`, `SLOWLOG` and the [metrics](monitoring.md#metrics)"},
	{"save,bgsave,bgrewriteaof,lastsave", "[`slotkv backup`](backup.md); every write is already on disk"},
	{"sync,psync,replconf,replicaof,slaveof,client|import-source", "[`slotkv import` and `export`](import.md)"},
	{"failover,cluster|failover", "`slotkv shard transfer-leadership`"},
	{"cluster|addslots,cluster|addslotsrange,cluster|bumpepoch,cluster|delslots,cluster|delslotsrange,cluster|forget,cluster|meet," +
		"cluster|replicate,cluster|reset,cluster|saveconfig,cluster|set-config-epoch,cluster|setslot,cluster|syncslots",
		"[`slotkv migrate`](moving-slots.md), [`slotkv shard` and `replica`](rebalancing.md)"},
	{"cluster|replicas,cluster|slaves,cluster|links,cluster|count-failure-reports", "`CLUSTER SHARDS`, `slotkv status`"},
	{"shutdown", "SIGTERM"},
	{"client|getredir,client|pause,client|reply,client|trackinginfo,client|unblock,client|unpause,cluster|flushslot,cluster|flushslots," +
		"command|getkeysandflags,config|resetstat,config|rewrite,debug,lolwut,memory|purge,pfdebug,pfselftest,script|debug,script|help", "none"},
}

func TestUnknownCommandsAreNotRegistered(t *testing.T) {
	for _, family := range unknownCommands {
		for name := range strings.SplitSeq(family.names, ",") {
			require.Nil(t, command.FindByFullName([]byte(name)), "remove %s from unknownCommands", name)
		}
	}
}

func TestCommandReferenceIsCurrent(t *testing.T) {
	page, err := os.ReadFile(pagePath)
	require.NoError(t, err)
	introduction, _, hasMarker := strings.Cut(string(page), marker)
	require.True(t, hasMarker)
	expected := introduction + marker + formatCommandTables()
	if *updateFlag {
		require.NoError(t, os.WriteFile(pagePath, []byte(expected), 0o644))
		return
	}
	require.True(t, expected == string(page), "docs/commands.md is stale: run `go test ./test/reference -update`")
}

func formatCommandTables() string {
	rowsBySection := make([][]*command.Command, len(sections))
	namesByReason := map[string][]string{}
	for _, container := range command.ListCommands() {
		if container.Has(command.Unsupported) {
			namesByReason[container.Note] = append(namesByReason[container.Note], formatName(container.FullName))
			continue
		}
		index := slices.IndexFunc(sections, func(s section) bool { return s.group == container.Group })
		if index < 0 {
			index = len(sections) - 1
		}
		if len(container.Subcommands) == 0 || container.Arity == -1 {
			rowsBySection[index] = append(rowsBySection[index], container)
		}
		rowsBySection[index] = append(rowsBySection[index], container.Subcommands...)
	}

	var page strings.Builder
	for index, rows := range rowsBySection {
		fmt.Fprintf(&page, "\n## %s\n\n| Command | Access | Complexity | Limits and differences |\n| --- | --- | --- | --- |\n", sections[index].title)
		for _, row := range rows {
			fmt.Fprintf(&page, "| %s | %s | %s | %s |\n", formatName(row.FullName), formatAccess(row), escapeCell(row.Complexity), escapeCell(formatLimits(row)))
		}
	}
	page.WriteString("\n## Not supported\n\nThese commands fail with `ERR unsupported command` and the reason.\n\n| Commands | Reason |\n| --- | --- |\n")
	for _, reason := range slices.Sorted(maps.Keys(namesByReason)) {
		fmt.Fprintf(&page, "| %s | %s |\n", strings.Join(namesByReason[reason], ", "), reason)
	}
	page.WriteString("\nThese commands of Valkey 9.1 fail with `ERR unknown command` or `ERR unknown subcommand`.\n\n| Commands | Alternative |\n| --- | --- |\n")
	for _, family := range unknownCommands {
		fmt.Fprintf(&page, "| %s | %s |\n", strings.ReplaceAll(formatName(family.names), ",", "`, `"), family.alternative)
	}
	return page.String()
}

func formatName(fullName string) string {
	return "`" + strings.ToUpper(strings.ReplaceAll(fullName, "|", " ")) + "`"
}

func formatLimits(row *command.Command) string {
	// These run at once, and are never queued.
	if row.CheckQueueable() == nil || slices.Contains([]string{"exec", "discard", "quit", "reset"}, row.FullName) {
		return row.Note
	}
	return strings.TrimSpace(row.Note + " Refused inside MULTI.")
}

func formatAccess(row *command.Command) string {
	switch {
	case row.Has(command.Blocking) && row.Has(command.ReadOnly):
		return "read, blocking"
	case row.Has(command.Blocking):
		return "write, blocking"
	case row.Has(command.Write):
		return "write"
	case row.Has(command.ReadOnly):
		return "read"
	case row.Has(command.Admin):
		return "admin"
	}
	return ""
}

var escapeCell = strings.NewReplacer("|", `\|`, "*", `\*`).Replace
