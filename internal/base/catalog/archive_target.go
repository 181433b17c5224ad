package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/objectstore"
)

// Archive is the target of the change log. It holds credentials, so it is never logged.
var Archive = defineSection[ArchiveTarget]("archive", clusterOnly)

const minArchivePeriod = time.Second

// ArchiveTarget is the zero value while archiving is off.
type ArchiveTarget struct {
	// RunID is random, and lasts from a start to the next stop.
	RunID    string               `json:"run_id,omitzero"`
	Location objectstore.Location `json:"location,omitzero"`
	// ArchiveID is the content of the location's ID file.
	ArchiveID string `json:"archive_id,omitzero"`
	// Retention is how long a time stays restorable.
	Retention time.Duration `json:"retention,omitzero"`
	// BaseInterval is the longest time between two bases of a slot.
	BaseInterval time.Duration `json:"base_interval,omitzero"`
}

// Validate implements Value.
func (t ArchiveTarget) Validate() error {
	switch {
	case t == ArchiveTarget{}:
	case t.RunID == "" || t.ArchiveID == "" || t.Location.Path == "":
		return errors.New("the archive target lacks its run ID, archive ID or location")
	default:
		return ValidateArchivePeriods(t.Retention, t.BaseInterval)
	}
	return nil
}

// ValidateArchivePeriods checks the two durations of an ArchiveTarget.
func ValidateArchivePeriods(retention, baseInterval time.Duration) error {
	if min(retention, baseInterval) < minArchivePeriod {
		return fmt.Errorf("the retention is %s and the base interval %s, expected at least %s for each", retention, baseInterval, minArchivePeriod)
	}
	return nil
}

// RedactValue returns the value of a Change without its credentials. Both arguments are JSON, and may be malformed.
func RedactValue(section, value json.RawMessage) json.RawMessage {
	var name string
	if json.Unmarshal(section, &name) == nil && name != Archive.name {
		return value
	}
	var target ArchiveTarget
	_ = json.Unmarshal(value, &target) // A malformed value is shown as an empty one.
	redacted, _ := json.Marshal(map[string]string{"location": target.Location.Path, "retention": target.Retention.String()})
	return redacted
}
