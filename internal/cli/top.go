package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newTopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "top --seed HOST:PORT",
		Short: "Show the busiest slots and keys",
		Long:  "Show the busiest slots and keys, averaged over the last few seconds. Key rates are estimated from samples.",
	}
	limit := cmd.Flags().Uint16("limit", 10, "number of slots and of keys to show; 0 shows all")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		report, err := admin.CallController(cmd.Context(), client, api.GetClusterLoad, api.LoadRequest{Limit: int(*limit)})
		if err != nil {
			return err
		}
		if err := printReport(cmd, report, func(w io.Writer) { writeLoad(w, report, int(*limit)) }); err != nil {
			return err
		}
		if len(report.UnreachableShards) > 0 {
			return fmt.Errorf("shards %v did not answer", report.UnreachableShards)
		}
		return nil
	})
}

func writeLoad(w io.Writer, report api.LoadReport, limit int) {
	fmt.Fprintln(w, "SLOT\tSHARD\tOPS/S\tWRITTEN/S\tCPU\tSTORED\tLOAD")
	for _, load := range report.Slots {
		fmt.Fprintf(w, "%d\t%d\t%.0f\t%s\t%.1f%%\t%s\t%.0f\n", load.Slot, load.Shard, load.OperationsPerSecond,
			formatBytes(int64(load.WriteBytesPerSecond)), 100*load.CPUCores, formatBytes(load.StoredBytes), load.GetLoad())
	}
	if len(report.Keys) > 0 {
		fmt.Fprintln(w, "\nSLOT\tSHARD\tOPS/S\tKEY")
	}
	for _, load := range report.Keys {
		fmt.Fprintf(w, "%d\t%d\t%.0f\t%.80q\n", load.Slot, load.Shard, load.OperationsPerSecond, load.Key)
	}
	if limit > 0 && max(len(report.Slots), len(report.Keys)) >= limit {
		fmt.Fprintf(w, "\neach list ends after %d rows; --limit 0 shows all\n", limit)
	}
}
