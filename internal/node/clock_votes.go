package node

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/base/hlc"
)

// clockVoter is a listed node, whether or not it answers.
type clockVoter struct {
	address, machine, zone string
	// isReplica is set for the members of this node's shard.
	isReplica bool
}

// clockVotes maps the address of each node that has answered to the origin of this node's uptime by that node's clock.
type clockVotes map[string]hlc.Timestamp

// clockBounds holds the origins that no majority contradicts.
type clockBounds struct{ lowest, highest hlc.Timestamp }

func (b clockBounds) clampOrigin(origin hlc.Timestamp) hlc.Timestamp {
	return min(max(origin, b.lowest), b.highest)
}

func (b clockBounds) isNarrow() bool {
	return b.highest.GetDurationSince(b.lowest) <= hlc.MaxDisagreement
}

// clockAnswers has the answer of each peer by its address.
type clockAnswers map[string]hlc.Answer

// selectVotes counts each answer as the origin nearest to reference, so that its delay moves no clock.
func (a clockAnswers) selectVotes(reference hlc.Timestamp) clockVotes {
	votes := clockVotes{}
	for address, answer := range a {
		votes[address] = answer.FindNearestOrigin(reference)
	}
	return votes
}

// findMedian takes the origin nearest to reference between two middle values, so that a node is not blamed for the clock of one peer.
func (a clockAnswers) findMedian(reference hlc.Timestamp) hlc.Timestamp {
	var origins []hlc.Timestamp
	for _, answer := range a {
		origins = append(origins, answer.FindNearestOrigin(reference))
	}
	if len(origins) == 0 {
		return reference
	}
	slices.Sort(origins)
	return clockBounds{origins[(len(origins)-1)/2], origins[len(origins)/2]}.clampOrigin(reference)
}

// machineVote spans the votes of one machine's nodes.
type machineVote struct {
	clockBounds
	zone string
}

// findBounds returns the latest origin that a majority has reached, and the earliest that a majority has not passed. A majority is over half
// of the machines of voters, from two zones if they have three. So the right origin is within the bounds unless a majority is wrong.
// Each node is a machine of its own if all share one.
func (v clockVotes) findBounds(voters []clockVoter) (_ clockBounds, hasMajority bool) {
	hasOneMachine := !slices.ContainsFunc(voters, func(voter clockVoter) bool { return voter.machine != voters[0].machine })
	machines, zones, voteIndexes := map[string]bool{}, map[string]bool{}, map[string]int{}
	var votes []machineVote
	for _, voter := range voters {
		if hasOneMachine {
			voter.machine = voter.address
		}
		machines[voter.machine], zones[voter.zone] = true, true
		origin, hasAnswered := v[voter.address]
		if index, isKnown := voteIndexes[voter.machine]; hasAnswered && isKnown {
			votes[index].clockBounds = clockBounds{min(votes[index].lowest, origin), max(votes[index].highest, origin)}
		} else if hasAnswered {
			voteIndexes[voter.machine], votes = len(votes), append(votes, machineVote{clockBounds{origin, origin}, voter.zone})
		}
	}
	findLastOfMajority := func(compare func(a, b machineVote) int) (_ machineVote, isFound bool) {
		slices.SortFunc(votes, compare)
		hasEnoughZones := len(zones) < 3
		for index, vote := range votes {
			if hasEnoughZones = hasEnoughZones || vote.zone != votes[0].zone; hasEnoughZones && index >= len(machines)/2 {
				return vote, true
			}
		}
		return machineVote{}, false
	}
	reached, hasMajority := findLastOfMajority(func(a, b machineVote) int { return cmp.Compare(b.lowest, a.lowest) })
	unpassed, _ := findLastOfMajority(func(a, b machineVote) int { return cmp.Compare(a.highest, b.highest) })
	return clockBounds{reached.lowest, unpassed.highest}, hasMajority
}

// clockComparison holds the inputs of one decision.
type clockComparison struct {
	voters     []clockVoter
	ownAddress string
	// ownOrigin is that of the confirmed clock if isConfirmed, and otherwise that of the wall clock at the start of the comparison.
	ownOrigin, wallOrigin         hlc.Timestamp
	isConfirmed                   bool
	wallAnswers, confirmedAnswers clockAnswers
}

func (c *clockComparison) findBounds(voters []clockVoter, answers clockAnswers, ownVote, reference hlc.Timestamp) (_ clockBounds, hasMajority bool) {
	votes := answers.selectVotes(reference)
	votes[c.ownAddress] = ownVote
	return votes.findBounds(voters)
}

// chooseOrigin starts from the last agreed time, and moves it as far as a majority of the wall clocks requires. It returns 0 if the
// clock must stay unconfirmed. isAgreed means that such a majority is within hlc.MaxDisagreement of the result.
func (c *clockComparison) chooseOrigin() (origin hlc.Timestamp, isAgreed bool) {
	origin, isKnown := c.findLastAgreedOrigin()
	if bounds, hasMajority := c.findBounds(c.voters, c.wallAnswers, c.wallOrigin, origin); hasMajority {
		origin, isAgreed = bounds.clampOrigin(origin), bounds.isNarrow()
	}
	if !isKnown && !isAgreed {
		return 0, false
	}
	return origin, isAgreed
}

// findLastAgreedOrigin follows most replicas of the shard. After a start it follows any confirmed peer, and without one the replicas' wall clocks.
func (c *clockComparison) findLastAgreedOrigin() (origin hlc.Timestamp, isKnown bool) {
	replicas := slices.DeleteFunc(slices.Clone(c.voters), func(voter clockVoter) bool { return !voter.isReplica })
	answers := c.confirmedAnswers
	if !c.isConfirmed && len(answers) > 0 {
		return answers.findMedian(c.ownOrigin), true
	} else if !c.isConfirmed {
		answers = c.wallAnswers
	}
	if bounds, hasMajority := c.findBounds(replicas, answers, c.ownOrigin, c.ownOrigin); hasMajority {
		return bounds.clampOrigin(c.ownOrigin), c.isConfirmed || bounds.isNarrow()
	}
	return c.ownOrigin, c.isConfirmed
}
