package cli

import (
	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/node"
	"github.com/slotkv/slotkv/internal/redis/script"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer/pacing"
	"github.com/slotkv/slotkv/internal/server"
)

func newNodeCommand() *cobra.Command {
	config := node.Config{MemoryBytes: node.DefaultMemoryBytes}
	var shardID api.ShardID
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one replica of one shard",
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("shard") {
				config.Shard = &shardID
			}
			config.MemoryLimitBytes, _ = memlimit.FromCgroup() // Without a limit or a cgroup, it returns 0 and an error.
			defer config.FlushLog()
			return node.Run(cmd.Context(), config)
		},
	}
	bindProcessFlags(cmd, &config.ProcessConfig)
	flags := cmd.Flags()
	flags.StringVar(&config.Listen, "listen", "127.0.0.1:6379", "address for clients")
	flags.StringVar(&config.Advertise, "advertise", "", "client address to publish (default --listen)")
	flags.StringVar(&config.PeerListen, "peer-listen", "127.0.0.1:7379", "address for other nodes and the controllers")
	flags.StringVar(&config.PeerAdvertise, "peer-advertise", "", "peer address to publish; it identifies the node (default --peer-listen)")
	flags.Uint32Var((*uint32)(&shardID), "shard", 0, "shard that a new node joins; without it, the node is a spare")
	flags.BoolVar(&config.IsSpareIfFormed, "spare-if-formed", false, "ignore --shard if the cluster has already formed, so that a new node becomes a spare")
	flags.Var((*byteSize)(&config.MemoryBytes), "memory", "memory budget of the process")
	flags.Var((*byteSize)(&config.DiskReserveBytes), "disk-reserve", "free space below which writes are refused, if that exceeds the store's own reserve; 0 means a tenth of the disk, at most 2GiB")
	flags.DurationVar(&config.ScriptTimeLimit, "script-time-limit", script.DefaultLimits.Timeout, "run time after which a script is rolled back")
	flags.DurationVar(&config.SlowThreshold, "slowlog-threshold", server.DefaultSlowThreshold, "latency from which a request enters SLOWLOG; negative disables it")
	flags.DurationVar(&config.LatencyObjective, "latency-objective", pacing.DefaultObjective, "the latency that migrations, rebuilds, backups and compactions may add to a command; they slow down for queues on links and disks")
	return cmd
}
