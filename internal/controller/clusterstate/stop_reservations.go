package clusterstate

import (
	"maps"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// StopReservation counts a process as stopping until it has restarted, or until ExpiresAt.
type StopReservation struct {
	// Process is the run that was known when the stop was reserved.
	Process   api.ProcessIdentity `json:"process"`
	ExpiresAt time.Time           `json:"expires_at"`
}

func (s *State) getProcess(peerAddress string) api.ProcessIdentity {
	if node := s.Nodes[peerAddress]; node != nil {
		return node.Process
	}
	return s.Controllers[peerAddress].ProcessIdentity
}

// IsStopReserved reports whether the process at peerAddress has a reservation that holds at now.
func (s *State) IsStopReserved(peerAddress string, now time.Time) bool {
	reservation := s.StopReservations[peerAddress]
	return now.Before(reservation.ExpiresAt) && !isNewProcess(reservation.Process, s.getProcess(peerAddress))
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
