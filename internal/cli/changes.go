package cli

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/node/changefeed"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/changes"
)

func newChangesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "changes --seed HOST:PORT",
		Short: "Print each transaction as a line of JSON, as it commits",
		Long: "Print the keys and events of each transaction as a line of JSON, until interrupted. To resume, pass the id of the last line " +
			"that you have processed to --from. A line without events only reports progress. The cluster must be archiving.",
		Example: "  slotkv changes --seed db1:6379 --match '*:inventory' --from 2027-01-09T14:00:00Z",
	}
	var options changes.Options
	flags := cmd.Flags()
	flags.StringArrayVar(&options.Patterns, "match", nil, "print only the events of keys that match this glob pattern; may be repeated")
	flags.StringVar(&options.Cursor, "from", changefeed.PresentCursor, "start after this id, at this RFC 3339 time, or with $ at the present")
	flags.Var((*slotSetValue)(&options.Slots), "slots", "print only these slots, for example 0-4095, to share the feed between consumers")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		options.OnDelay = func(err error) { cmd.PrintErrln("warning:", err) }
		err := changes.Print(cmd.Context(), client, options, cmd.OutOrStdout())
		if cmd.Context().Err() != nil || errors.Is(err, io.ErrClosedPipe) {
			return nil
		}
		return err
	})
}
