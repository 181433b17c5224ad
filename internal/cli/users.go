package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/server/auth"
)

const reloadHelp = "The change takes effect with 'slotkv users publish'. A cluster without published users reads the file on each machine instead."

func newUsersCommand() *cobra.Command {
	return newGroupCommand("users", "Edit the file of users, and publish it to a cluster",
		newUsersPublishCommand(),
		newUsersFetchCommand(),
		newUsersSetCommand(),
		newUsersSetRulesCommand(),
		newUsersSetRouterTimeoutCommand(),
		newUsersSetLibraryCommand(),
		newPasswordCommand("rotate NAME", "Give a user a new password, and keep accepting its current one", auth.StartRotation),
		newUsersFileCommand("finish-rotation NAME", "Stop accepting the older of a user's two passwords", auth.FinishRotation),
		newUsersFileCommand("remove NAME", "Delete a user", auth.RemoveUser),
	)
}

func newUsersPublishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "publish --seed HOST:PORT --users-file FILE",
		Short: "Replace the users of the whole cluster by those of a file",
		Long: "Replace the users of the whole cluster by those of a file. From then on each process ignores its own users file, " +
			"except for the users with local = true.",
	}
	flags := cmd.Flags()
	usersPath := flags.String("users-file", "", "users file to publish")
	isWithdrawn := flags.Bool("withdraw", false, "make each process use its own users file again")
	timeout := flags.Duration("timeout", 30*time.Second, "longest wait until every node enforces the users")
	cmd.MarkFlagsOneRequired("users-file", "withdraw")
	cmd.MarkFlagsMutuallyExclusive("users-file", "withdraw")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) (err error) {
		users := catalog.UserList{}
		if *usersPath == "" && !*isWithdrawn {
			return errors.New("--users-file is empty")
		}
		if !*isWithdrawn {
			if users, err = auth.ReadPublishableUsers(*usersPath, client.Credentials); err != nil {
				return err
			}
		}
		if err := client.PublishUsers(cmd.Context(), users, *timeout); err != nil {
			return err
		}
		return printPublishedUserCount(cmd, users)
	})
}

func newUsersFetchCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "fetch --seed HOST:PORT --users-file FILE", Short: "Replace the users of a file, except for local ones, by the published users"}
	usersPath := cmd.Flags().String("users-file", "", "users file to write")
	requireFlags(cmd, "users-file")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		if err := client.CheckCatalogSupport(cmd.Context()); err != nil {
			return err
		}
		status, err := client.SyncCatalog(cmd.Context())
		if err != nil {
			return err
		}
		users := catalog.Users.DecodeValue(status.Catalog)
		if len(users) == 0 {
			return errors.New("the cluster has no published users")
		} else if err := auth.WritePublishedUsers(*usersPath, users); err != nil {
			return err
		}
		return printPublishedUserCount(cmd, users)
	})
}

func printPublishedUserCount(cmd *cobra.Command, users catalog.UserList) error {
	return printReport(cmd, map[string]int{"published_user_count": len(users)}, func(w io.Writer) {
		fmt.Fprintf(w, "published users: %d\n", len(users))
	})
}

func newUsersSetCommand() *cobra.Command {
	var roleName string
	cmd := newPasswordCommand("set NAME --role ROLE", "Add a user, or replace its role and password", func(usersPath, name string) (string, error) {
		role, err := auth.ParseRole(roleName)
		if err != nil {
			return "", err
		}
		return auth.SetUser(usersPath, name, role)
	})
	cmd.Flags().StringVar(&roleName, "role", "", "metrics, backup, read-only, application or operator")
	requireFlags(cmd, "role")
	return cmd
}

func newUsersSetRulesCommand() *cobra.Command {
	var rules string
	cmd := newUsersFileCommand("set-rules NAME --rules RULES", "Limit a user to some of its role's commands, keys and channels",
		func(usersPath, name string) error { return auth.SetRules(usersPath, name, rules) })
	cmd.Flags().StringVar(&rules, "rules", "", `rules as in ACL SETUSER, such as "~chat:* &chat:* +@all", or "" for the whole role`)
	requireFlags(cmd, "rules")
	return cmd
}

func newUsersSetRouterTimeoutCommand() *cobra.Command {
	var timeout time.Duration
	cmd := newUsersFileCommand("set-router-timeout NAME --timeout DURATION", "Give a user its own request timeout on routers",
		func(usersPath, name string) error { return auth.SetRouterTimeout(usersPath, name, timeout) })
	cmd.Flags().DurationVar(&timeout, "timeout", 0, "a time below the timeout of the user's clients, or 0 for that of each router")
	requireFlags(cmd, "timeout")
	return cmd
}

func newUsersSetLibraryCommand() *cobra.Command {
	var library string
	cmd := newUsersFileCommand("set-library NAME --library LIBRARY", "Declare the client library of a user whose connections do not name it",
		func(usersPath, name string) error { return auth.SetLibrary(usersPath, name, library) })
	cmd.Flags().StringVar(&library, "library", "", `a library such as phpredis, or "" to remove the declaration`)
	requireFlags(cmd, "library")
	return cmd
}

// newUsersFileCommand returns a command that runs edit on the user that its argument names.
func newUsersFileCommand(use, short string, edit func(usersPath, name string) error) *cobra.Command {
	cmd := &cobra.Command{Use: use + " --users-file FILE", Short: short, Long: short + ".\n\n" + reloadHelp, Args: cobra.ExactArgs(1)}
	usersPath := cmd.Flags().String("users-file", "", "users file to edit")
	requireFlags(cmd, "users-file")
	cmd.RunE = func(_ *cobra.Command, args []string) error { return edit(*usersPath, args[0]) }
	return cmd
}

// newPasswordCommand is newUsersFileCommand for an edit that generates a password.
func newPasswordCommand(use, short string, edit func(usersPath, name string) (password string, err error)) *cobra.Command {
	var passwordPath string
	var mayOverwrite bool
	cmd := newUsersFileCommand(use, short, func(usersPath, name string) error {
		if filepath.Clean(passwordPath) == filepath.Clean(usersPath) {
			return fmt.Errorf("--password-file and --users-file are both %s", usersPath)
		}
		if _, err := os.Lstat(passwordPath); err == nil && !mayOverwrite {
			return fmt.Errorf("--password-file %s exists and may hold a password that is in use; name another file, or add --overwrite", passwordPath)
		}
		// Opening this file first keeps a bad path from replacing a password with one that nobody knows.
		passwordFile, err := renameio.NewPendingFile(passwordPath, renameio.WithPermissions(0o600))
		if err != nil {
			return err
		}
		defer func() { _ = passwordFile.Cleanup() }()
		password, err := edit(usersPath, name)
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintln(passwordFile, password); err != nil {
			return err
		}
		return passwordFile.CloseAtomicallyReplace()
	})
	cmd.Use += " --password-file FILE"
	cmd.Long += "\nThe password is random and is written only to --password-file; the users file holds its hash."
	cmd.Flags().StringVar(&passwordPath, "password-file", "", "file that receives the new password")
	cmd.Flags().BoolVar(&mayOverwrite, "overwrite", false, "replace --password-file if it exists")
	requireFlags(cmd, "password-file")
	return cmd
}
