package cli

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/server/auth"
)

// clusterAction is the body of a command that talks to a running cluster.
type clusterAction func(cmd *cobra.Command, client *admin.Client, args []string) error

// bindClusterAction gives cmd the --seed, --json and credential flags and runs action with
// a client of the seed.
func bindClusterAction(cmd *cobra.Command, action clusterAction) *cobra.Command {
	seeds := cmd.Flags().StringSlice("seed", nil, "client address HOST:PORT of any router or node; separate alternatives by commas")
	requireFlags(cmd, "seed")
	addJSONFlag(cmd)
	var credentialOptions auth.ClientOptions
	addClientCredentialFlags(cmd, &credentialOptions)
	if cmd.Args == nil {
		cmd.Args = cobra.NoArgs
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := validateSeeds(*seeds); err != nil {
			return err
		}
		credentials, err := credentialOptions.Load()
		if err != nil {
			return err
		}
		client := admin.NewClient((*seeds)[0], (*seeds)[1:]...)
		client.Credentials = credentials
		defer client.Close()
		client.ResolveRouters(cmd.Context())
		return action(cmd, client, args)
	}
	return cmd
}

func validateSeeds(seeds []string) error {
	if len(seeds) == 0 {
		return fmt.Errorf("--seed is empty, expected HOST:PORT")
	}
	for _, seed := range seeds {
		if _, _, err := net.SplitHostPort(seed); err != nil {
			return fmt.Errorf("--seed %q is not HOST:PORT", seed)
		}
	}
	return nil
}

// addClientCredentialFlags defines the security flags of a command that connects to a cluster.
func addClientCredentialFlags(cmd *cobra.Command, options *auth.ClientOptions) {
	flags := cmd.Flags()
	flags.StringVar(&options.User, "user", "", "user name; the password comes from --password-file or "+auth.PasswordVariable)
	flags.StringVar(&options.PasswordFile, "password-file", "", "file that holds the user's password")
	flags.StringVar(&options.AuthorityFile, "tls-ca", "", "the cluster's "+auth.AuthorityFileName+"; enables TLS")
}
