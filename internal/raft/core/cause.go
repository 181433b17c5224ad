package core

import "slices"

// Cause says why an election took place, as far as its winner knows.
type Cause string

// Causes.
const (
	// CauseStart means that the winner has seen no leader since it started or joined.
	CauseStart            Cause = "start"
	CauseConnectionClosed Cause = "connection_closed"
	CauseLeaderSilent     Cause = "leader_silent"
	// CauseQuorumLost means that the previous leader stepped down, because no quorum answered it.
	CauseQuorumLost Cause = "quorum_lost"
	// CauseHigherTerm means that another member's campaign ended the previous term, and failed.
	CauseHigherTerm Cause = "higher_term"

	// CauseTransfer is a transfer that an operator or the controller requested, or whose cause is unknown.
	CauseTransfer   Cause = "transfer"
	CauseShutdown   Cause = "shutdown"
	CauseRemoval    Cause = "removal"
	CauseDiskFull   Cause = "disk_full"
	CauseSlowDisk   Cause = "slow_disk"
	CauseSlowApply  Cause = "slow_apply"
	CausePacketLoss Cause = "packet_loss"
	CauseSlowLink   Cause = "slow_link"
	// CauseMissingData means that the previous leader was log-only, or still fetched data.
	CauseMissingData Cause = "missing_data"
	// CauseSuccessor means that the previous leader had just won an election, with a longer log than the successor's.
	CauseSuccessor Cause = "successor"
)

var transferCauses = []Cause{
	CauseTransfer, CauseShutdown, CauseRemoval, CauseDiskFull, CauseSlowDisk, CauseSlowApply, CausePacketLoss, CauseSlowLink, CauseMissingData,
	CauseSuccessor,
}

// ListCauses returns every Cause.
func ListCauses() []Cause {
	return append([]Cause{CauseStart, CauseConnectionClosed, CauseLeaderSilent, CauseQuorumLost, CauseHigherTerm}, transferCauses...)
}

// decodeTransferCause reads the context of MsgTimeoutNow, which is empty in earlier versions.
func decodeTransferCause(context []byte) Cause {
	if slices.Contains(transferCauses, Cause(context)) {
		return Cause(context)
	}
	return CauseTransfer
}
