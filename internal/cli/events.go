package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newEventsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "events --seed HOST:PORT",
		Short:   "List recent elections, migrations, plans, repairs, starts, stops and operator actions",
		Example: "  slotkv events --seed db1:6379 --since 30m --shard 7",
	}
	var request api.EventsRequest
	flags := cmd.Flags()
	flags.DurationVar(&request.MaxAge, "since", 0, "list only events of at most this age, such as 30m")
	flags.IntVar(&request.Limit, "limit", 100, "list only this many of the newest events; 0 lists all")
	kinds := flags.StringSlice("kind", nil, fmt.Sprintf("list only these of the kinds %v", api.EventKinds))
	shard := flags.Uint32("shard", 0, "list only the events of this shard and its nodes")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		for _, kind := range *kinds {
			request.Kinds = append(request.Kinds, api.EventKind(kind))
		}
		if flags.Changed("shard") {
			request.Shard = new(api.ShardID(*shard))
		}
		// A period is not cut short by the default limit.
		if flags.Changed("since") && !flags.Changed("limit") {
			request.Limit = 0
		}
		events, err := admin.CallController(cmd.Context(), client, api.ListEvents, request)
		if err != nil {
			return err
		}
		return printReport(cmd, events, func(w io.Writer) {
			fmt.Fprintln(w, "TIME (UTC)\tKIND\tEVENT")
			for _, event := range events {
				fmt.Fprintf(w, "%s\t%s\t%s\n", event.Time.UTC().Format("2006-01-02 15:04:05.000"), event.Kind, event.Message)
			}
		})
	})
}
