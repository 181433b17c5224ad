package replica

import "github.com/slotkv/slotkv/internal/raft/core"

// FindGroupID is Status.GroupID, and also finds an ID whose entry this replica does not know to be committed.
func (r *Replica) FindGroupID() (uint64, error) {
	if groupID := r.GetStatus().GroupID; groupID != 0 {
		return groupID, nil
	}
	return core.ReadLoggedGroupID(r.log)
}
