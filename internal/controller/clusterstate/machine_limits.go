package clusterstate

import (
	"time"

	"github.com/slotkv/slotkv/internal/controller/capacity"
)

// IsMachineLimited reports whether requests have recently queued on machine, a result of NodeIdentity.GetMachine.
func (s *State) IsMachineLimited(machine string) bool { return s.MachineLimits[machine].IsActive }

// MachineLimits lets a new leader of the controllers continue from what its predecessor has learned.
type MachineLimits struct {
	Limits capacity.Limits `json:"limits"`
	// IsActive is Limits.IsActive at the time of the command.
	IsActive bool `json:"is_active,omitempty"`
}

func (s *State) recordLimits(machine string, limits capacity.Limits, now time.Time) {
	if s.MachineLimits == nil {
		s.MachineLimits = map[string]MachineLimits{}
	}
	if s.MachineLimits[machine] = (MachineLimits{limits, limits.IsActive(now)}); limits == (capacity.Limits{}) {
		delete(s.MachineLimits, machine)
	}
}
