package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/server/auth"
)

const reloadHelp = "Nodes and controllers read the users file when they start, and on SIGHUP."

func newUsersCommand() *cobra.Command {
	return newGroupCommand("users", "Edit the file of users that nodes and controllers load",
		newUsersSetCommand(),
		newUsersSetLibraryCommand(),
		newUsersSetTimeoutCommand(),
		newPasswordCommand("rotate NAME", "Give a user a new password, and keep accepting its current one", auth.StartRotation),
		newUsersFileCommand("finish-rotation NAME", "Stop accepting the older of a user's two passwords", auth.FinishRotation),
		newUsersFileCommand("remove NAME", "Delete a user", auth.RemoveUser),
	)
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
	cmd.Flags().StringVar(&roleName, "role", "", "read-only, application or operator")
	requireFlags(cmd, "role")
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

func newUsersSetTimeoutCommand() *cobra.Command {
	var timeout time.Duration
	var coversPipeline bool
	cmd := newUsersFileCommand("set-timeout NAME --timeout DURATION", "Declare to routers how long the clients of a user wait for a reply",
		func(usersPath, name string) error { return auth.SetTimeout(usersPath, name, timeout, coversPipeline) })
	cmd.Flags().DurationVar(&timeout, "timeout", 0, "the timeout that the clients have, or 0 to remove the declaration")
	cmd.Flags().BoolVar(&coversPipeline, "pipeline", false, "the timeout is for all replies to a pipeline, and not for each")
	requireFlags(cmd, "timeout")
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
