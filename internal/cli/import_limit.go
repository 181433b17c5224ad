package cli

import (
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newImportLimitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import-limit --shard SHARD [--keys-per-second N] [--bytes-per-second SIZE] --seed HOST:PORT",
		Short: "Show or set the rate at which a shard imports slots",
		Long: `Show or set the rate at which a shard imports slots. All of its imports share the limit, running ones too,
and it survives failovers and restarts. 0 removes a limit. Writes to the moving slots that exceed it make
a migration diverge; see --on-divergence of 'slotkv migrate'.`,
	}
	flags := cmd.Flags()
	shardID := flags.Uint32("shard", 0, "shard, as numbered by 'slotkv status'")
	keysPerSecond := flags.Uint64("keys-per-second", 0, "stored keys per second; a large collection has one or more for each member")
	var bytesPerSecond int64
	flags.Var((*byteSize)(&bytesPerSecond), "bytes-per-second", "uncompressed bytes per second, for example 100MB")
	requireFlags(cmd, "shard")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		request := api.ImportLimitRequest{Shard: api.ShardID(*shardID)}
		if flags.Changed("keys-per-second") {
			request.KeysPerSecond = keysPerSecond
		}
		if flags.Changed("bytes-per-second") {
			request.BytesPerSecond = new(uint64(bytesPerSecond))
		}
		shard, err := client.GetShard(cmd.Context(), request.Shard)
		if err != nil {
			return err
		} else if shard.Leader == "" {
			return fmt.Errorf("shard %d has no leader", request.Shard)
		}
		limit, err := admin.CallNode(cmd.Context(), client, shard.Leader, api.UpdateImportLimit, request)
		if err != nil {
			return err
		}
		return printReport(cmd, limit, func(w io.Writer) { writeImportLimit(w, request.Shard, limit) })
	})
}

func writeImportLimit(w io.Writer, shard api.ShardID, limit api.ImportLimit) {
	keys, bytes := "unlimited", "unlimited"
	if limit.KeysPerSecond > 0 {
		keys = strconv.FormatUint(limit.KeysPerSecond, 10)
	}
	if limit.BytesPerSecond > 0 {
		bytes = formatBytes(int64(limit.BytesPerSecond))
	}
	fmt.Fprintf(w, "SHARD\tKEYS/S\tBYTES/S\n%d\t%s\t%s\n", shard, keys, bytes)
}
