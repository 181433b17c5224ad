package catalog

// Standby reserves the sections that a backup holds for the changes that a standby copies from its primary.
var Standby = defineSection[StandbyRole]("standby", clusterOnly)

// StandbyRole is the zero value for a cluster that has never been a standby.
type StandbyRole struct {
	ID uint64 `json:"id,string"`
	// HasEnded is final for ID.
	HasEnded bool `json:"has_ended,omitzero"`
}

// Validate implements Value.
func (StandbyRole) Validate() error { return nil }

// GetStandbyID returns 0 unless c belongs to a standby.
func (c Catalog) GetStandbyID() uint64 {
	if role := Standby.DecodeValue(c); !role.HasEnded {
		return role.ID
	}
	return 0
}
