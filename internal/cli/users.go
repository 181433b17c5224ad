package cli

import (
	"fmt"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/server/auth"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newGroupCommand("users", "Edit the file of users that nodes and controllers load", newUsersSetCommand())
	})
}

func newUsersSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set NAME --role ROLE --users-file FILE --password-file FILE",
		Short: "Add a user, or replace its role and password",
		Long: `Add a user, or replace its role and password.

The password is random and is written only to --password-file; the users file holds its
hash. Nodes and controllers read the users file when they start.`,
		Args: cobra.ExactArgs(1),
	}
	roleName := cmd.Flags().String("role", "", "read-only, application or operator")
	usersPath := cmd.Flags().String("users-file", "", "users file to create or update")
	passwordPath := cmd.Flags().String("password-file", "", "file that receives the new password")
	requireFlags(cmd, "role", "users-file", "password-file")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		role, err := auth.ParseRole(*roleName)
		if err != nil {
			return err
		}
		// Opening this file first keeps a bad path from replacing a password with one that nobody knows.
		passwordFile, err := renameio.NewPendingFile(*passwordPath, renameio.WithPermissions(0o600))
		if err != nil {
			return err
		}
		defer func() { _ = passwordFile.Cleanup() }()
		password, err := auth.SetUser(*usersPath, args[0], role)
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintln(passwordFile, password); err != nil {
			return err
		}
		return passwordFile.CloseAtomicallyReplace()
	}
	return cmd
}
