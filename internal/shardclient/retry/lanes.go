package retry

// Lanes numbers the attempts that may stay unresolved without limit. A lane has one attempt at a time, and a shard treats it
// like another router. The zero value is ready for use.
type Lanes struct {
	lastSequence uint64
	lastLane     uint32
	freeLanes    []uint32
}

// AcquireLane returns a lane above 0, and a sequence above all earlier ones.
func (l *Lanes) AcquireLane() (lane uint32, sequence uint64) {
	l.lastSequence++
	if last := len(l.freeLanes) - 1; last >= 0 {
		lane, l.freeLanes = l.freeLanes[last], l.freeLanes[:last]
		return lane, l.lastSequence
	}
	l.lastLane++
	return l.lastLane, l.lastSequence
}

// ReleaseLane records that the outcome of the lane's attempt will not be asked for again.
func (l *Lanes) ReleaseLane(lane uint32) { l.freeLanes = append(l.freeLanes, lane) }
