// Package cli implements the slotkv command line.
package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

// Execute runs one command line and returns its exit code. Cancelling ctx asks
// the command to shut down cleanly; commands read it from cmd.Context().
func Execute(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	root := &cobra.Command{
		Use:           "slotkv",
		Short:         "A durable, linearizable Redis Cluster store with live slot migration",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newArchiveCommand(), newBackupCommand(), newBenchCommand(), newCancelCommand(), newCertsCommand(), newChaosCommand(),
		newClusterCommand(), newControllerCommand(), newDemoCommand(), newEventsCommand(), newExportCommand(),
		newForceRecoveryCommand(), newImportCommand(), newImportLimitCommand(), newMigrateCommand(), newMigrationsCommand(),
		newMachineCommand(), newNodeCommand(), newOKToStopCommand(), newRebalanceCommand(), newRecoverControllersCommand(),
		newReleaseCommand(), newReplicaCommand(),
		newRestoreCommand(), newRouterCommand(), newSettingsCommand(), newShardCommand(), newStatusCommand(), newTopCommand(),
		newTrustDisksCommand(), newUpgradeCommand(), newUsersCommand(), newVerifyCommand(), newVersionCommand(),
	)
	correctFlagSyntax(root)
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, cmd.CommandPath())
	})
	root.SetArgs(append([]string{}, args...)) // cobra replaces nil by os.Args
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(stderr, "slotkv:", err)
		return 1
	}
	return 0
}

// newGroupCommand returns a command that only holds subcommands. Unlike a bare
// cobra.Command, it fails on an unknown subcommand.
func newGroupCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

// requireFlags marks flags as mandatory. An undefined name is a programming error.
func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}
