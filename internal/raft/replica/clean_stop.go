package replica

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// A voter that has not answered within witnessTimeout counts as absent.
	witnessTimeout = 500 * time.Millisecond
	// resumptionTimeout covers two attempts of recovery beside a silent voter and a silent controller.
	resumptionTimeout = 8 * probeTimeout
	// recordTimeout bounds the wait for the apply goroutine.
	recordTimeout = time.Second
)

// StopRegistry holds the latest core.StopToken of a replica in the memory of one leader. Each answer is confirmed by a quorum.
type StopRegistry interface {
	// IssueStopToken returns 0 unless the voter at absentAddress has failed. It has its own timeout.
	IssueStopToken(ctx context.Context, absentAddress string) (token uint64, err error)
	// ClaimStopToken is core.StopToken.Claim.
	ClaimStopToken(ctx context.Context, token, incarnation uint64) (isGranted bool, err error)
}

func getWitnessMethod(group string) transport.Method[core.WitnessRequest, uint64] {
	return transport.Method[core.WitnessRequest, uint64](formatName(group, "witness-stop"))
}

func (r *Replica) serveWitnessRequest(_ context.Context, request core.WitnessRequest) (uint64, error) {
	return queryNode(r, func() uint64 { return r.node.WitnessStop(request) }), context.Cause(r.lifetime)
}

// RecordCleanStop lets the next process resume after a reboot although one voter is absent. If it writes a record, it also calls Stop.
// Without a record, also after an error, a restart follows the usual rules.
func (r *Replica) RecordCleanStop() error {
	if err := r.waitForResumption(); err != nil {
		return err
	}
	var voters []core.Member
	var request core.WitnessRequest
	r.runStep(func() { voters, request = r.node.PlanCleanStop() })
	tokens := concurrent.Map(voters, max(len(voters), 1), func(voter core.Member) uint64 {
		ctx, cancel := context.WithTimeout(r.lifetime, witnessTimeout)
		defer cancel()
		token, _ := getWitnessMethod(r.config.Group).Call(ctx, r.config.Endpoint, voter.Address, request) // An error leaves 0.
		return token
	})
	absentIndex := slices.Index(tokens, 0)
	if absentIndex < 0 || tokens[1-absentIndex] == 0 {
		return nil
	}
	registryToken, err := r.config.StopRegistry.IssueStopToken(r.lifetime, voters[absentIndex].Address)
	if err != nil || registryToken == 0 {
		return err
	}
	defer r.Stop()
	ctx, cancel := context.WithTimeout(r.lifetime, recordTimeout)
	defer cancel()
	record := core.CleanStop{Witness: voters[1-absentIndex], WitnessToken: tokens[1-absentIndex], RegistryToken: registryToken}
	return r.runTransition(ctx, r.node.MakeCleanStopTransition(request, record))
}

// waitForResumption lets a replica that is using up its record get a new one, which only a running member can.
// It waits until an attempt of recovery that begins after the call has failed, because the cause of an earlier failure may have ended.
func (r *Replica) waitForResumption() error {
	ctx, cancel := context.WithTimeout(r.lifetime, resumptionTimeout)
	defer cancel()
	currentAttempt := r.recoveryAttempt.Load()
	return r.waitUntil(ctx, func() (bool, error) {
		return !r.node.IsClaimingStop() || r.failedRecoveryAttempt.Load() > currentAttempt, nil
	})
}

// claimStopToken leaves an unanswered claim to the next attempt of recovery.
func (r *Replica) claimStopToken(incarnation uint64) {
	token := queryNode(r, r.node.GetUnclaimedToken)
	if token == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(r.lifetime, probeTimeout)
	defer cancel()
	claim := core.ClaimRefused
	if isGranted, err := r.config.StopRegistry.ClaimStopToken(ctx, token, incarnation); err != nil {
		return
	} else if isGranted {
		claim = core.ClaimGranted
	}
	r.runStep(func() { r.node.SetStopClaim(claim) })
}
