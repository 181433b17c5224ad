package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/node"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newControllerCommand() *cobra.Command {
	var config node.ControllerConfig
	cmd := &cobra.Command{
		Use:   "controller",
		Short: "Run one member of the controller group, or replace one",
		RunE: func(cmd *cobra.Command, _ []string) error {
			defer config.FlushLog()
			return node.RunController(cmd.Context(), config)
		},
	}
	bindProcessFlags(cmd, &config.ProcessConfig)
	flags := cmd.Flags()
	flags.StringVar(&config.PeerListen, "listen", "127.0.0.1:9379", "address for nodes and the other controllers")
	flags.StringVar(&config.PeerAdvertise, "advertise", "", "this controller's entry in --controllers (default --listen)")
	flags.IntVar(&config.ShardCount, "shards", 1, "number of shards of a new cluster")
	cmd.AddCommand(newControllerReplaceCommand())
	return cmd
}

func newControllerReplaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace HOST:PORT [--with HOST:PORT] --seed HOST:PORT",
		Short: "Give the vote of a controller to one at another address",
		Long: "Give the vote of a controller to a standby at another address. Start the standby first, with an empty directory and " +
			"the future group as its --controllers. All processes learn the new group and store it, so none needs a restart.",
		Args: cobra.ExactArgs(1),
	}
	var request api.ReplaceControllerRequest
	flags := cmd.Flags()
	flags.StringVar(&request.Standby, "with", "", "address of the standby (default: chosen by machine and zone)")
	flags.BoolVar(&request.AllowsUnsafePlacement, "unsafe-placement", false, "accept a majority of the controllers on one machine or in one zone")
	flags.BoolVar(&request.IsDryRun, "dry-run", false, "check and print the replacement without starting it")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, args []string) error {
		request.Controller = args[0]
		replacement, err := admin.CallController(cmd.Context(), client, api.ReplaceController, request)
		if err != nil {
			return err
		}
		verb := "would replace"
		if !request.IsDryRun {
			verb = "has replaced"
			if err := followControllerReplacement(cmd, client, replacement); err != nil {
				return err
			}
		}
		return printReport(cmd, replacement, func(w io.Writer) {
			fmt.Fprintln(w, "controller", replacement.Standby, verb, replacement.Controller)
			fmt.Fprintln(w, "new processes need --controllers", strings.Join(replacement.Addresses, ","))
		})
	})
}

func followControllerReplacement(cmd *cobra.Command, client *admin.Client, replacement api.ControllerReplacement) error {
	display := newProgressDisplay(cmd.ErrOrStderr())
	defer display.close()
	var standby api.ControllerStatus
	_, err := client.WaitForStatus(cmd.Context(), func(status api.ClusterStatus) bool {
		standby = status.FindController(replacement.Standby)
		phase, fraction := "complete", 1.0
		if standby.Address == "" {
			return true
		} else if !standby.IsVoter {
			phase, fraction = "catching up", 1.0/3
		} else if status.FindController(replacement.Controller).IsRetiring {
			phase, fraction = "removing "+replacement.Controller, 2.0/3
		}
		display.showTask("controller "+replacement.Standby, phase, fraction, "")
		return fraction == 1
	})
	if err != nil {
		return fmt.Errorf("stopped waiting, and the replacement continues (see 'slotkv status'): %w", err)
	} else if standby.Address == "" {
		return fmt.Errorf("another command has replaced controller %s meanwhile", replacement.Standby)
	}
	return nil
}
