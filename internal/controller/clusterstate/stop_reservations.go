package clusterstate

import (
	"maps"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// StopReservation counts a process as stopping until it has restarted, or until the reservation expires.
type StopReservation struct {
	// Process is the run that was known when the stop was reserved.
	Process api.ProcessIdentity `json:"process"`
	// ExpiresAt applies only without a Grant, before cluster version 4.
	ExpiresAt time.Time  `json:"expires_at"`
	Grant     *StopGrant `json:"grant,omitempty"`
}

// StopGrant describes a reservation that expires only by Observe.ExpiredStops, so that no leader reads another's clock.
type StopGrant struct {
	HolderID string        `json:"holder_id,omitempty"`
	Duration time.Duration `json:"duration_nanos"`
	// RunningProcess is the run that answered at the grant, if any. The state may learn of it later.
	RunningProcess api.ProcessIdentity `json:"running_process,omitzero"`
}

// isLaterProcess reports whether process is known to have started after the grant. One that did not answer may have been starting.
func (g *StopGrant) isLaterProcess(process api.ProcessIdentity) bool {
	return !g.RunningProcess.StartedAt.IsZero() && isNewProcess(g.RunningProcess, process)
}

func (s *State) getProcess(peerAddress string) api.ProcessIdentity {
	if node := s.Nodes[peerAddress]; node != nil {
		return node.Process
	}
	return s.Controllers[peerAddress].ProcessIdentity
}

// IsStopReserved reports whether the process at peerAddress has a reservation that holds at now.
func (s *State) IsStopReserved(peerAddress string, now time.Time) bool {
	reservation, process := s.StopReservations[peerAddress], s.getProcess(peerAddress)
	if reservation.Grant != nil {
		return !isNewProcess(reservation.Process, process) || !reservation.Grant.isLaterProcess(process)
	}
	return now.Before(reservation.ExpiresAt) && !isNewProcess(reservation.Process, process)
}

// IsStopHolder reports whether holderID has made the reservation of the process at peerAddress.
func (s *State) IsStopHolder(peerAddress, holderID string) bool {
	grant := s.StopReservations[peerAddress].Grant
	return grant != nil && holderID != "" && grant.HolderID == holderID
}

func (s *State) grantStop(peerAddress string, grant StopGrant) {
	if s.StopReservations == nil {
		s.StopReservations = map[string]StopReservation{}
	}
	s.StopReservations[peerAddress] = StopReservation{Process: s.getProcess(peerAddress), Grant: &grant}
}

// reserveStop never shortens a reservation that holds.
func (s *State) reserveStop(peerAddress string, expiresAt, now time.Time) {
	maps.DeleteFunc(s.StopReservations, func(address string, _ StopReservation) bool { return !s.IsStopReserved(address, now) })
	if s.StopReservations == nil {
		s.StopReservations = map[string]StopReservation{}
	}
	if expiresAt.After(s.StopReservations[peerAddress].ExpiresAt) {
		s.StopReservations[peerAddress] = StopReservation{Process: s.getProcess(peerAddress), ExpiresAt: expiresAt}
	}
}
