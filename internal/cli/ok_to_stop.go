package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	stopCheckInterval      = 500 * time.Millisecond
	defaultStopReservation = 5 * time.Minute
)

func newOKToStopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ok-to-stop [--machine NAME] [ADDRESS...] --seed HOST:PORT",
		Short: "Wait until machines, nodes or controllers may stop without costing any shard its quorum",
		Long: `Wait until machines, nodes or controllers may stop without costing any shard its quorum.

Each affected shard is asked at that moment. It must keep a majority of voters that follow its leader,
have caught up, reach each other and have disk space. The same holds for the controllers.
The exit code is 0 only if the processes may stop together. The command stops nothing.
Other checks then count the processes as stopped until they have restarted, so that two scripts cannot both pass.`,
		Example: "  slotkv ok-to-stop --machine db3 --seed db1:6379,db2:6379 && ssh db3 systemctl restart 'slotkv-*'",
		Args:    cobra.ArbitraryArgs,
	}
	machines := cmd.Flags().StringSlice("machine", nil, "machine label or host, which stands for all its nodes and controllers")
	timeout := cmd.Flags().Duration("timeout", time.Hour, "how long to wait; 0 checks once")
	reservation := cmd.Flags().Duration("reserve", defaultStopReservation, "reserve the stop until the processes have restarted, for at most this long; 0 only checks, and needs no operator role")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, addresses []string) error {
		if len(*machines)+len(addresses) == 0 {
			return errors.New("name a --machine, or the address of a node or controller")
		}
		request := api.StopRequest{Machines: *machines, Addresses: addresses}
		reserveRequest := api.ReserveStopRequest{StopRequest: request, Duration: *reservation, HolderID: rand.Text()}
		check := func() (api.StopVerdict, error) {
			if *reservation == 0 {
				return admin.CallController(cmd.Context(), client, api.CheckStop, request)
			}
			verdict, err := admin.CallController(cmd.Context(), client, api.ReserveStop, reserveRequest)
			if admin.IsPermissionDenied(err) {
				err = fmt.Errorf("%w; a reservation requires the operator role, and --reserve 0 only checks", err)
			}
			return verdict, err
		}
		verdict, err := waitForVerdict(cmd, check, time.Now().Add(*timeout))
		if err != nil {
			return err
		}
		processes := strings.Join(verdict.Processes, ", ")
		err = printReport(cmd, verdict, func(w io.Writer) {
			if len(verdict.Obstacles) == 0 {
				fmt.Fprintln(w, "ok to stop", processes)
			}
		})
		if len(verdict.Obstacles) > 0 {
			return fmt.Errorf("do not stop %s: %s", processes, strings.Join(verdict.Obstacles, "; "))
		}
		return err
	})
}

// waitForVerdict also waits for a seed or a controller that is still restarting.
func waitForVerdict(cmd *cobra.Command, check func() (api.StopVerdict, error), deadline time.Time) (api.StopVerdict, error) {
	logProgress := newProgressLogger(cmd)
	for previousReason := ""; ; {
		verdict, err := check()
		isFinal := admin.IsRefusal(err) && !admin.IsControllerUnreachable(err) || err == nil && (len(verdict.Obstacles) == 0 || verdict.IsPermanent)
		if isFinal || time.Now().After(deadline) {
			return verdict, err
		}
		reason := strings.Join(verdict.Obstacles, "; ")
		if err != nil {
			reason = err.Error()
		}
		if reason != previousReason {
			logProgress("waiting: " + reason)
		}
		if previousReason = reason; clock.Sleep(cmd.Context(), stopCheckInterval) != nil {
			return verdict, cmd.Context().Err()
		}
	}
}
