package cli

import (
	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/node"
)

func newControllerCommand() *cobra.Command {
	var config node.ControllerConfig
	cmd := &cobra.Command{
		Use:   "controller",
		Short: "Run one member of the controller group",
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
	return cmd
}
