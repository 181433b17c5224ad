package cli

import (
	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/server/auth"
)

// addServerCredentialFlags defines the security flags of a node or controller.
func addServerCredentialFlags(cmd *cobra.Command, options *auth.ServerOptions) {
	flags := cmd.Flags()
	flags.StringVar(&options.UsersFile, "users-file", "", "file written by 'slotkv users set'; clients must then authenticate")
	flags.StringVar(&options.TLSDirectory, "tls-dir", "", "this host's directory written by 'slotkv certs'; enables TLS on every port")
	flags.BoolVar(&options.PlaintextClients, "plaintext-clients", false, "with --tls-dir, leave the client and HTTP ports unencrypted")
}

// addClientCredentialFlags defines the security flags of a command that connects to a cluster.
func addClientCredentialFlags(cmd *cobra.Command, options *auth.ClientOptions) {
	flags := cmd.Flags()
	flags.StringVar(&options.User, "user", "", "user name; the password comes from --password-file or "+auth.PasswordVariable)
	flags.StringVar(&options.PasswordFile, "password-file", "", "file that holds the user's password")
	flags.StringVar(&options.AuthorityFile, "tls-ca", "", "the cluster's "+auth.AuthorityFileName+"; enables TLS")
}
