package command

import "strings"

func init() {
	for _, family := range []struct{ reason, names string }{
		{"functions are not supported; use EVAL or EVALSHA", "fcall fcall_ro function"},
		{"modules are not supported", "module"},
		{"keys move between shards only with their slots; use CLUSTER MIGRATESLOTS", "migrate"},
		{"a cluster has only database 0", "move swapdb"},
		{"use SCAN on each shard's leader", "clusterscan"},
	} {
		for _, name := range strings.Fields(family.names) {
			Register(&Command{Name: name, Arity: -1, Flags: Unsupported, Scope: ScopeConnection, Group: "unsupported", Note: family.reason})
		}
	}
}
