package core

// ReadLoggedGroupID returns the group ID in the last membership of log, committed or not, or 0 if log has none.
func ReadLoggedGroupID(log DurableLog) (uint64, error) {
	memberships, err := readMembershipsAfter(log, 0)
	if len(memberships) == 0 {
		return 0, err
	}
	return memberships[len(memberships)-1].GroupID, nil
}
