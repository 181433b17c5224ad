package cli

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/base/buildinfo"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

func newVersionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Print the release and its wire version",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			report := map[string]string{"version": buildinfo.Version, "wire_version": transport.WireVersion, "go": runtime.Version()}
			return printReport(cmd, report, func(w io.Writer) {
				fmt.Fprintf(w, "slotkv %s (wire version %s, %s)\n", buildinfo.Version, transport.WireVersion, runtime.Version())
			})
		},
	}
	addJSONFlag(cmd)
	return cmd
}
