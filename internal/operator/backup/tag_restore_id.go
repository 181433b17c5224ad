package backup

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// A tag keeps the ID of its last restore. The low startTimeBits of that ID are the Unix milliseconds of the restore's
// start, so a resumed restore recovers its undo time, and recognizes a later restore. The next bit is undoFlag,
// and the others identify the backup.
const (
	startTimeBits = 40
	startTimeMask = 1<<startTimeBits - 1
	// undoFlag is set if the start is an undo time.
	undoFlag   = 1 << startTimeBits
	backupMask = ^uint64(undoFlag | startTimeMask)
)

// makeTagRestoreID inverts the hash in baseID, a result of newRestoreID, so that no ID of 0.5.0 passes checkResumedID.
func makeTagRestoreID(baseID uint64, startTime time.Time) uint64 {
	return ^baseID&backupMask | uint64(startTime.UnixMilli())&startTimeMask
}

func checkResumedID(resumedID, baseID uint64) error {
	if resumedID != 0 && resumedID>>32 == baseID>>32 {
		return fmt.Errorf("--resume %d belongs to a restore by slotkv 0.5.0; resume it with that command", resumedID)
	} else if resumedID != 0 && resumedID&backupMask != ^baseID&backupMask {
		return fmt.Errorf("--resume %d belongs to a restore of another backup or time; omit it", resumedID)
	}
	return nil
}

// measureRestoreAge returns the milliseconds from the start of the restore with id until now, modulo startTimeMask+1.
func measureRestoreAge(id uint64, now time.Time) int64 {
	return int64((uint64(now.UnixMilli()) - id) & startTimeMask)
}

// decodeStartTime returns the start of the restore with id, which precedes the whole millisecond now.
func decodeStartTime(id uint64, now time.Time) time.Time {
	return now.Add(-time.Duration(measureRestoreAge(id, now)) * time.Millisecond)
}

// isLaterRestore reports whether otherID started after id, and not after now. The bits of an earlier release's ID are random.
func isLaterRestore(otherID, id uint64, now time.Time) bool {
	now = now.Add(hlc.MaxOffset)
	return measureRestoreAge(otherID, now) < measureRestoreAge(id, now)
}

// isTagSuperseded reports whether another restore has written the tag of inspection, or its slot, since the resumed one started.
func (r *restorer) isTagSuperseded(inspection api.RestoreInspection) bool {
	ids := slices.Collect(maps.Keys(inspection.SlotsByRestoreID))
	if inspection.SlotRestoredAt != 0 {
		ids = append(ids, makeTagRestoreID(0, inspection.SlotRestoredAt.ToTime()))
	}
	return r.ResumedID != 0 && slices.ContainsFunc(ids, func(id uint64) bool { return isLaterRestore(id, r.ResumedID, r.readClusterTime()) })
}

// readClusterTime returns the latest timestamp that r has seen. Nodes of 0.4.0 send none.
func (r *restorer) readClusterTime() time.Time {
	if latest := r.clock.GetLatest(); latest != 0 {
		return latest.ToTime()
	}
	return time.Now()
}

// chooseStartTime returns a whole millisecond after that of each restore whose writes r has seen, and before all further ones.
func (r *restorer) chooseStartTime() time.Time {
	startTime := r.readClusterTime().Truncate(time.Millisecond).Add(time.Millisecond)
	r.clock.ObserveTimestamp(hlc.ConvertTime(startTime))
	return startTime
}
