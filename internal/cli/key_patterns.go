package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// patternEdit is the pair of flags that changes one section of the catalog.
type patternEdit struct {
	section        catalog.PatternSection
	added, removed []string
}

// keyPatternFlags are the flags of 'slotkv settings' that change catalog.PatternSections.
type keyPatternFlags struct {
	edits               []*patternEdit
	confirmationTimeout time.Duration
}

func (f *keyPatternFlags) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	for _, section := range catalog.PatternSections {
		edit := &patternEdit{section: section}
		flags.StringArrayVar(&edit.added, section.FlagName, nil, "add a `PATTERN`, as in KEYS, of keys that "+section.Restriction+"; repeatable")
		flags.StringArrayVar(&edit.removed, "no-"+section.FlagName, nil, "remove a `PATTERN` of --"+section.FlagName+"; repeatable")
		f.edits = append(f.edits, edit)
	}
	flags.DurationVar(&f.confirmationTimeout, "timeout", 30*time.Second, "longest wait until every shard enforces the patterns")
}

func (e *patternEdit) editPatterns(current catalog.KeyPatterns) (catalog.KeyPatterns, error) {
	for _, pattern := range e.removed {
		if slices.Contains(e.added, pattern) {
			return nil, fmt.Errorf("--%s and --no-%[1]s both name %q", e.section.FlagName, pattern)
		}
		if !slices.Contains(current, pattern) {
			return nil, fmt.Errorf("--no-%s %q is not among the patterns %q", e.section.FlagName, pattern, current)
		}
	}
	patterns := slices.DeleteFunc(slices.Concat(current, e.added), func(pattern string) bool { return slices.Contains(e.removed, pattern) })
	slices.Sort(patterns)
	return slices.Compact(patterns), nil
}

// applyFlags returns the catalog after the changes that the flags request, if any.
func (f *keyPatternFlags) applyFlags(cmd *cobra.Command, client *admin.Client) (catalog.Catalog, error) {
	var status api.CatalogStatus
	for _, edit := range f.edits {
		if len(edit.added)+len(edit.removed) == 0 {
			continue
		}
		var err error
		status, err = admin.EditCatalog(cmd.Context(), client, edit.section.Section, f.confirmationTimeout, edit.editPatterns)
		if err != nil {
			return nil, err
		}
	}
	if status.Catalog != nil {
		return status.Catalog, nil
	}
	// The other settings must stay usable while a shard is down.
	status, err := client.SyncCatalog(cmd.Context())
	if err := cmp.Or(err, admin.CheckCatalogConfirmed(status)); err != nil {
		cmd.PrintErrf("warning: the patterns of --require-watch and --require-identity are unconfirmed:\n%v\n", err)
	}
	return status.Catalog, nil
}
