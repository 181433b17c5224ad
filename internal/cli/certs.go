package cli

import (
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/server/auth"
)

type certificateReport struct {
	AuthorityFile   string            `json:"authority_file"`
	HostDirectories map[string]string `json:"host_directories"`
}

func newCertsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "certs --dir DIR --hosts HOST,...",
		Short: "Generate a cluster's TLS certificates",
		Long: `Generate a certificate authority in DIR, and a certificate for each host.

Copy each host's directory to that machine and pass it as --tls-dir. Clients need only
DIR/ca.pem. Keep DIR/ca-key.pem off the cluster's machines. A later run on the same DIR
reuses the authority, to add hosts or renew their certificates.`,
		Args: cobra.NoArgs,
	}
	directory := cmd.Flags().String("dir", "", "output directory")
	hosts := cmd.Flags().StringSlice("hosts", nil, "DNS names or IP addresses, as they appear in the advertised addresses")
	validityDays := cmd.Flags().Uint16("valid-days", 730, "validity of the host certificates in days")
	requireFlags(cmd, "dir", "hosts")
	addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := auth.IssueCertificates(*directory, *hosts, time.Duration(*validityDays)*24*time.Hour); err != nil {
			return err
		}
		report := certificateReport{filepath.Join(*directory, auth.AuthorityFileName), map[string]string{}}
		for _, host := range *hosts {
			report.HostDirectories[host] = auth.GetHostDirectory(*directory, host)
		}
		return printReport(cmd, report, func(w io.Writer) {
			fmt.Fprintf(w, "clients\t--tls-ca %s\n", report.AuthorityFile)
			for _, host := range *hosts {
				fmt.Fprintf(w, "%s\t--tls-dir %s\n", host, report.HostDirectories[host])
			}
		})
	}
	return cmd
}
