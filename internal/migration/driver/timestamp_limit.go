package driver

import (
	"fmt"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/hlc"
)

// A destination must follow the timestamp of a Handoff. So the source checks before it that this leaves the destination's times restorable.

// getTimestampLimit returns 0 while the clock is unconfirmed.
func (d *Driver) getTimestampLimit() hlc.Timestamp {
	if clock := d.shard.GetClock(); clock.ReadPhysicalState().IsConfirmed {
		return clock.GetRemoteLimit()
	}
	return 0
}

// checkTimestampLimit passes while archiving is off, because nothing else depends on the timestamps.
func (d *Driver) checkTimestampLimit(limit hlc.Timestamp) error {
	if latest := d.shard.GetClock().GetLatest(); limit != 0 && latest > limit && catalog.Archive.DecodeValue(d.shard.GetCatalog()).RunID != "" {
		return fmt.Errorf("the commit timestamps of shard %d are at %s, over %s ahead of the destination, whose slots could not be restored until then; "+
			"synchronize the clocks and wait for that time, or run 'slotkv archive stop'", d.shard.ID(), latest, hlc.MaxOffset)
	}
	return nil
}
