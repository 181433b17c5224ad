package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/operator/admin"
)

// requiredWatchFlags are the flags of 'slotkv settings' that change catalog.RequiredWatches.
type requiredWatchFlags struct {
	added, removed      []string
	confirmationTimeout time.Duration
}

func (f *requiredWatchFlags) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringArrayVar(&f.added, "require-watch", nil,
		"add a `PATTERN`, as in KEYS, of keys that EXEC may write only if its connection watches them; repeatable")
	flags.StringArrayVar(&f.removed, "no-require-watch", nil, "remove a `PATTERN` of --require-watch; repeatable")
	flags.DurationVar(&f.confirmationTimeout, "timeout", 30*time.Second, "longest wait until every shard enforces the patterns")
}

func (f *requiredWatchFlags) editPatterns(current catalog.KeyPatterns) (catalog.KeyPatterns, error) {
	for _, pattern := range f.removed {
		if slices.Contains(f.added, pattern) {
			return nil, fmt.Errorf("--require-watch and --no-require-watch both name %q", pattern)
		}
		if !slices.Contains(current, pattern) {
			return nil, fmt.Errorf("--no-require-watch %q is not among the patterns %q", pattern, current)
		}
	}
	patterns := slices.DeleteFunc(slices.Concat(current, f.added), func(pattern string) bool { return slices.Contains(f.removed, pattern) })
	slices.Sort(patterns)
	return slices.Compact(patterns), nil
}

// applyFlags returns the patterns after the change that the flags request, if any.
func (f *requiredWatchFlags) applyFlags(cmd *cobra.Command, client *admin.Client) (catalog.KeyPatterns, error) {
	if len(f.added)+len(f.removed) > 0 {
		status, err := admin.EditCatalog(cmd.Context(), client, catalog.RequiredWatches, f.confirmationTimeout, f.editPatterns)
		return catalog.RequiredWatches.DecodeValue(status.Catalog), err
	}
	// The other settings must stay usable while a shard is down.
	status, err := client.SyncCatalog(cmd.Context())
	if err := cmp.Or(err, admin.CheckCatalogConfirmed(status)); err != nil {
		cmd.PrintErrf("warning: the patterns of --require-watch are unconfirmed:\n%v\n", err)
	}
	return catalog.RequiredWatches.DecodeValue(status.Catalog), nil
}
