package replica

import (
	"context"
	"errors"
	"maps"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/slotkv/slotkv/internal/raft/core"
)

const (
	minProbeInterval = 10 * time.Millisecond
	maxProbeInterval = 500 * time.Millisecond
	joinTimeout      = 2 * time.Second
)

// runRecovery probes the peers while the replica has no leader.
func (r *Replica) runRecovery() {
	for interval := minProbeInterval; ; interval = min(2*interval, maxProbeInterval) {
		attemptNumber := r.recoveryAttempt.Add(1)
		var attempt *core.RecoveryAttempt
		r.runStep(func() {
			if r.node.NeedsRecovery() {
				attempt = r.node.BeginRecovery()
			}
		})
		var retry <-chan time.Time
		if attempt == nil {
			interval = minProbeInterval
		} else if hasProgressed, err := r.attemptRecovery(attempt); err != nil {
			r.stopFatally(err)
		} else if hasProgressed {
			interval = minProbeInterval / 2
			retry = time.After(0)
		} else {
			r.failedRecoveryAttempt.Store(attemptNumber)
			retry = time.After(interval)
		}
		select {
		case <-retry:
		case <-r.taskSignals[core.TaskRecovery]:
		case <-r.lifetime.Done():
			return
		}
	}
}

// SetPeers is core.Node.SetPeers.
func (r *Replica) SetPeers(peers []string) { r.runStep(func() { r.node.SetPeers(peers) }) }

// TrustDisk is core.Node.TrustDisk, or core.Node.TrustTornLog if acceptsTornLog is set.
func (r *Replica) TrustDisk(acceptsTornLog bool) bool {
	if acceptsTornLog {
		return queryNode(r, r.node.TrustTornLog)
	}
	return queryNode(r, r.node.TrustDisk)
}

// attemptRecovery returns only errors that stop the replica.
func (r *Replica) attemptRecovery(attempt *core.RecoveryAttempt) (hasProgressed bool, err error) {
	if err := attempt.Own.LoadPendingVoters(r.log); errors.Is(err, raft.ErrCompacted) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	r.claimStopToken(attempt.Own.Incarnation)
	directProbe := attempt.MakeProbe()
	if count := directProbe.Request.ResumptionCount; count != 0 {
		if r.isDuplicate(&attempt.Own) {
			return false, nil // The announcement would evict the running member.
		}
		attempt.Own.ResumptionCounts[attempt.Own.MemberID] = count
		r.exchangeWithRegistries(r.lifetime, attempt.Own)
	}
	peers := r.probePeers(r.lifetime, directProbe)
	if relayAddress, probe := attempt.MakeRelayedProbe(peers); relayAddress != "" {
		maps.Copy(peers, r.probeThrough(relayAddress, probe))
	}
	var step core.RecoveryStep
	r.runStep(func() { step, err = r.node.PlanRecovery(attempt, peers) })
	if step.LeaderAddress != "" {
		ctx, cancel := context.WithTimeout(r.lifetime, joinTimeout)
		defer cancel()
		admitted, joinErr := getJoinMethod(r.config.Group).Call(ctx, r.config.Endpoint, step.LeaderAddress, step.Join)
		r.runStep(func() { step.Transition = r.node.FinishJoin(attempt, step, admitted, joinErr) })
	}
	if step.Transition == nil {
		return step.RepeatsAtOnce, err
	}
	return true, r.runTransition(r.lifetime, step.Transition)
}
