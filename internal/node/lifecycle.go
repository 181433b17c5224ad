package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	actionReportTimeout = 5 * time.Second
	// maxPendingActionCount bounds the actions that wait for a controller. Further ones are only logged.
	maxPendingActionCount = 256
	// repeatedActionInterval is the period in which equal failures, or the requests of one operation, make one event.
	repeatedActionInterval = time.Minute
)

// logLifecycle logs the start of the process and, when ctx ends, its stop. address is the one that
// the status shows. The caller runs logExit last.
func (p *process) logLifecycle(ctx context.Context, kind, address string) (logExit func()) {
	logger := p.config.Logger.With("address", address)
	logger.Info("the "+kind+" is starting", "version", p.identity.Version, "peer_address", p.endpoint.GetAddress(), "directory", p.config.Directory, "pid", os.Getpid())
	p.shutdown = ctx
	stopLogging := context.AfterFunc(ctx, func() { logger.Info("the "+kind+" is stopping", "cause", context.Cause(ctx)) })
	return func() {
		stopLogging()
		logger.Info("the "+kind+" has stopped", "uptime", time.Since(p.identity.StartedAt).Round(time.Second))
	}
}

func (p *process) describeProcess() api.ProcessReport {
	return api.ProcessReport{
		SupportedVersion: clusterversion.Latest,
		ProcessIdentity:  p.identity, IsStopping: p.shutdown.Err() != nil, UsersDigest: p.credentials.Users.GetDigest(),
		Warnings: append(p.listCredentialWarnings(), p.startupWarnings...),
	}
}

// actionLog writes operators' actions to the node's log at once, and to the cluster's events in the
// background, because an action must not depend on the controllers.
type actionLog struct {
	address     string
	controllers *transport.Group
	logger      *slog.Logger
	pending     chan api.OperatorAction
}

func newActionLog(address string, controllers *transport.Group, logger *slog.Logger) *actionLog {
	return &actionLog{address, controllers, logger, make(chan api.OperatorAction, maxPendingActionCount)}
}

func (l *actionLog) recordAction(action api.OperatorAction) {
	action.ID, action.Node = rand.Text(), l.address
	l.logger.Info("operator action", "user", action.User, "client", action.ClientAddress, "request", action.Request, "error", action.Error)
	if action.Operation != "" || action.Error != "" {
		// The controllers list one event for each ID.
		action.Request = cmp.Or(action.Operation, action.Request)
		period := time.Now().Truncate(repeatedActionInterval).Unix()
		action.ID = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q %q %d", action.User, action.Request, action.Error, period)))
	}
	select {
	case l.pending <- action:
	default:
	}
}

func (l *actionLog) reportActions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case action := <-l.pending:
			callContext, cancel := context.WithTimeout(ctx, actionReportTimeout)
			if _, err := api.ReportAction.CallLeader(callContext, l.controllers, action); err != nil && ctx.Err() == nil {
				l.logger.Warn("cannot add an operator action to the cluster's events", "request", action.Request, "error", err)
			}
			cancel()
		}
	}
}
