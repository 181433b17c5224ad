package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/verify"
)

func newVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify --seed HOST:PORT",
		Short: "Check slot ownership and compare the replicas of every shard",
		Long: "Check that every slot has one owner, that the replicas of each shard agree by checksum at one log index, " +
			"and that no shard keeps keys it should not. Traffic and migrations may continue. Every replica reads all its data. " +
			"The exit code is non-zero if there is a problem.",
	}
	var options verify.Options
	cmd.Flags().DurationVar(&options.SettleTimeout, "settle-timeout", verify.DefaultSettleTimeout,
		"how long an election, a cutover or a lagging replica may delay a check")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		display := newProgressDisplay(cmd.ErrOrStderr())
		options.OnProgress = func(checkedCount, shardCount int) {
			display.showTask("verify", "comparing replicas", float64(checkedCount)/float64(shardCount), fmt.Sprintf("%d of %d shards", checkedCount, shardCount))
		}
		report, err := verify.Run(cmd.Context(), client, options)
		display.close()
		if err != nil {
			return err
		}
		if err := printReport(cmd, report, func(w io.Writer) { writeVerification(w, report) }); err != nil {
			return err
		}
		if len(report.Problems) > 0 {
			return fmt.Errorf("verification failed with %d problems", len(report.Problems))
		}
		return nil
	})
}

func writeVerification(w io.Writer, report verify.Report) {
	fmt.Fprintln(w, "SHARD\tSLOTS\tKEYS\tLOG INDEX\tREPLICA\tDATA\tCHECKSUM")
	for _, shard := range report.Shards {
		for _, replica := range shard.Replicas {
			fmt.Fprintf(w, "%d\t%d\t%d\t%d\t%s\t%s\t%s\n", shard.ID, shard.SlotCount, shard.KeyCount, shard.Index,
				replica.Address, formatBytes(replica.ByteCount), replica.Checksum)
		}
	}
	fmt.Fprintln(w)
	for _, problem := range report.Problems {
		fmt.Fprintln(w, "problem:", problem)
	}
	if len(report.Problems) == 0 {
		fmt.Fprintf(w, "OK: %d keys; every slot has one owner, all replicas agree, and no shard keeps foreign keys\n", report.KeyCount)
	}
}
