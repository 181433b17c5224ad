package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newTrustDisksCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trust-disks --seed HOST:PORT --no-disk-was-restored",
		Short: "Resume every replica that cannot prove that its disk is current",
		Long: "After a reboot or a power failure a replica votes only once all its peers have answered, because its disk could be an old copy. " +
			"If a machine does not return, this command resumes every waiting node and controller with its log as it is. " +
			"No write is lost unless one of those disks was restored from a copy or a snapshot. It works without the controllers.",
	}
	isConfirmed := cmd.Flags().Bool("no-disk-was-restored", false, "confirm that no data directory was restored from a copy or a snapshot")
	acceptsTornLogs := cmd.Flags().Bool("accept-torn-logs", false, "also resume logs that end in a torn or damaged write, which may have been acknowledged")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		if !*isConfirmed {
			return errors.New("a restored disk that votes can lose acknowledged writes; confirm that there is none with --no-disk-was-restored")
		}
		result, err := admin.CallController(cmd.Context(), client, api.TrustDisks, api.TrustRequest{AcceptsTornLogs: *acceptsTornLogs})
		if err != nil {
			return err
		}
		err = printReport(cmd, result, func(w io.Writer) {
			if len(result.Trusted) > 0 {
				fmt.Fprintf(w, "resumed:\t%s\n", strings.Join(result.Trusted, " "))
			} else if len(result.WaitReasons) == 0 {
				fmt.Fprintln(w, "no replica waits for a proof that its disk is current")
			}
			for _, address := range slices.Sorted(maps.Keys(result.WaitReasons)) {
				fmt.Fprintf(w, "still waits:\t%s: %s\n", address, result.WaitReasons[address])
			}
			if len(result.Unreachable) > 0 {
				fmt.Fprintf(w, "no answer:\t%s\n", strings.Join(result.Unreachable, " "))
			}
		})
		if err == nil && len(result.Trusted) == 0 && len(result.WaitReasons) > 0 {
			return fmt.Errorf("no replica was resumed, and %d still cannot vote", len(result.WaitReasons))
		}
		return err
	})
}
