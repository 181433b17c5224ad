package replica

import (
	"slices"
	"time"
)

// Under high load the leader writes to one follower, the standby, only every standbyDelay. The
// others suffice for a quorum, and the standby handles several rounds with one read, one fdatasync
// and one answer. If a round outlasts the delay, another follower becomes the standby. At lower
// load every follower gets every message at once, which gives the best tail latency
// (journal/raft-driver.md).
const (
	standbyDelay = 3 * time.Millisecond
	// The load is high above either rate.
	standbyReadRoundsPerTick = 150
	standbyBytesPerTick      = 1 << 20
)

type standbyState struct {
	// memberID is zero while there is no standby.
	memberID uint64
	// candidateIDs are the caught-up voters at the last tick.
	candidateIDs []uint64

	timer   *time.Timer
	isArmed bool
	// armedIndex and armedReadRound were in flight when the timer was set.
	armedIndex, armedReadRound uint64

	// tickReadRound is the read round at the last tick; proposedBytes counts from there.
	tickReadRound uint64
	proposedBytes int
}

// chooseStandby runs on the leader's tick.
func (r *Replica) chooseStandby() {
	l, s := &r.leadership, &r.leadership.standby
	isLoaded := l.readRound-s.tickReadRound >= standbyReadRoundsPerTick || s.proposedBytes >= standbyBytesPerTick
	s.tickReadRound, s.proposedBytes, s.candidateIDs = l.readRound, 0, s.candidateIDs[:0]
	if isLoaded && l.tenure != nil {
		caughtUp, voters := r.listCaughtUpMembers(), r.metadata.Membership.listVoters()
		for _, voter := range voters {
			if _, isCaughtUp := caughtUp[voter.ID]; isCaughtUp {
				s.candidateIDs = append(s.candidateIDs, voter.ID)
			}
		}
		if len(s.candidateIDs) <= len(voters)/2 {
			s.candidateIDs = nil
		}
	}
	if !slices.Contains(s.candidateIDs, s.memberID) {
		r.rotateStandby()
	}
}

func (r *Replica) rotateStandby() {
	r.flushStandby()
	s := &r.leadership.standby
	if len(s.candidateIDs) == 0 {
		s.memberID = 0
		return
	}
	s.memberID = s.candidateIDs[(slices.Index(s.candidateIDs, s.memberID)+1)%len(s.candidateIDs)]
}

func (r *Replica) flushStandby() {
	if l := r.network.links[r.leadership.standby.memberID]; l != nil && l.connection != nil {
		r.network.unflushed = append(r.network.unflushed, l.connection)
	}
}

// delayFlush reports whether the standby's timer will flush c.
func (r *Replica) delayFlush(c *connection) bool {
	s := &r.leadership.standby
	if c.memberID != s.memberID || r.network.links[s.memberID] == nil || r.network.links[s.memberID].connection != c {
		return false
	}
	if !s.isArmed {
		s.isArmed, s.armedIndex, s.armedReadRound = true, r.last.Index, r.leadership.readRound
		if s.timer == nil {
			s.timer = time.AfterFunc(standbyDelay, r.expireStandbyDelay)
		} else {
			s.timer.Reset(standbyDelay)
		}
	}
	return true
}

func (r *Replica) expireStandbyDelay() {
	r.mutex.Lock()
	defer r.processAndUnlock()
	l, s := &r.leadership, &r.leadership.standby
	s.isArmed = false
	isReadLate := l.tenure != nil && len(l.tenure.confirming) > 0 && l.readRound == s.armedReadRound
	if isReadLate || r.state.Commit < s.armedIndex {
		r.rotateStandby()
	} else {
		r.flushStandby()
	}
}
