package driver

import "github.com/slotkv/slotkv/internal/rpc/api"

// GetHighestEpoch returns the ID of the newest migration in the shard's applied state.
func (m *Mover) GetHighestEpoch() api.Epoch {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.GetHighestEpoch()
}

// SurveyOwnership describes the slots and migrations in the shard's applied state.
func (m *Mover) SurveyOwnership() api.ShardSurvey {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.SurveyOwnership(m.shard.ID())
}
