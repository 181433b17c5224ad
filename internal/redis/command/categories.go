package command

import (
	"slices"
	"strings"
)

// Categories are the ACL categories of Valkey, in its order.
var Categories = strings.Fields("keyspace read write set sortedset list hash string bitmap hyperloglog geo stream pubsub admin fast slow " +
	"blocking dangerous connection transaction scripting")

// categoryExceptions lists the commands whose membership in a category is the opposite of what their flags and group imply.
var categoryExceptions = map[string][]string{
	"keyspace":  {"dbsize", "flushall", "flushdb", "sort", "sort_ro", "wait", "waitaof"},
	"read":      {"eval_ro", "evalsha_ro", "fcall_ro"},
	"write":     {"eval", "evalsha", "fcall", "function|delete", "function|flush", "function|load", "function|restore"},
	"set":       {"sort", "sort_ro"},
	"sortedset": {"sort", "sort_ro"},
	"list":      {"sort", "sort_ro"},
	"pubsub":    {"pubsub|help"},
	"admin":     {"client|no-evict", "cluster|getslotmigrations", "config|get", "latency|histogram", "latency|latest", "role"},
	"fast":      {"dbsize", "role"},
	"blocking":  {"wait", "waitaof"},
	"dangerous": {"flushall", "flushdb", "info", "keys", "restore", "restore-asking", "sort", "sort_ro"},
	"connection": {
		"asking", "command", "command|count", "command|docs", "command|getkeys", "command|help", "command|info", "command|list", "readonly",
		"readwrite", "wait", "waitaof",
	},
}

var (
	flagsByCategory  = map[string]Flags{"read": ReadOnly, "write": Write, "admin": Admin, "fast": Fast, "blocking": Blocking}
	groupsByCategory = map[string]string{"keyspace": "generic", "sortedset": "sorted-set", "transaction": "transactions"}
)

// IsInCategory takes one of Categories.
func (c *Command) IsInCategory(category string) bool {
	isImplied := c.Has(flagsByCategory[category]) || c.Group == category || c.Group != "" && c.Group == groupsByCategory[category]
	switch category {
	case "slow":
		isImplied = !c.IsInCategory("fast")
	case "dangerous":
		isImplied = c.IsInCategory("admin")
	}
	return isImplied != slices.Contains(categoryExceptions[category], c.FullName)
}

// ListCategories returns the command's ACL categories, such as "@write".
func (c *Command) ListCategories() (categories []string) {
	for _, category := range Categories {
		if c.IsInCategory(category) {
			categories = append(categories, "@"+category)
		}
	}
	return categories
}
