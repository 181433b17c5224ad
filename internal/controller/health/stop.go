package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	noAnswer      = "does not answer"
	reservedFault = "is reserved for another stop"
)

// Group is a Raft group of which some members would stop.
type Group struct {
	// Name is the subject of a sentence, such as "shard 3".
	Name string
	// Size is the number of members outside a replacement.
	Size int
	// Names maps the peer address of each member to the address that the status shows.
	Names map[string]string
	// IsStopping is true for the peer addresses that would stop.
	IsStopping map[string]bool
	// IsReserved is true for the peer addresses whose stop another caller has reserved.
	IsReserved map[string]bool
	// IsRetiring is true for the peer addresses that a replacement will remove.
	IsRetiring map[string]bool
	// IsReserving is true if the request would reserve the stop.
	IsReserving bool
}

// AskFunc sends request to the members at addresses.
type AskFunc func(addresses []string, request api.HealthRequest) Answers

// FindObstacle returns why the group would not keep a working majority, or "". isPermanent means that
// too few members would remain even if all were healthy.
//
// A member counts only if it confirms the leader's term and has applied all that the leader had
// committed. So a majority of them also proves that the leader's list of voters is current.
func (g Group) FindObstacle(ask AskFunc) (obstacle string, isPermanent bool) {
	members := slices.Sorted(maps.Keys(g.Names))
	remaining := slices.DeleteFunc(slices.Clone(members), func(address string) bool { return g.IsStopping[address] })
	if len(remaining) <= g.Size/2 {
		return fmt.Sprintf("%s would keep only %d of its %d members", g.Name, len(remaining), len(members)), true
	}
	// The holder proceeds to other members after its restart, perhaps while this caller stops the same one again.
	for _, address := range members {
		if g.IsReserving && g.IsStopping[address] && g.IsReserved[address] {
			return g.Names[address] + " " + reservedFault, false
		}
	}
	answers := ask(members, api.HealthRequest{})
	var leader *api.MemberHealth
	for address, answer := range answers {
		if answer.Leader == address && (leader == nil || answer.Term > leader.Term) {
			leader = answer
		}
	}
	if leader == nil {
		obstacle = g.Name + " has no leader that answers"
		for _, address := range members {
			if answers[address] == nil {
				obstacle += ", " + g.Names[address] + " " + noAnswer
			}
		}
		return obstacle, false
	}
	running := slices.DeleteFunc(slices.Clone(remaining), func(address string) bool { return answers[address] == nil })
	answers = ask(running, api.HealthRequest{MinAppliedIndex: leader.CommitIndex, Peers: running})
	voterSets := leader.VoterSets
	if len(voterSets) == 0 {
		voterSets = [][]string{leader.Voters}
	}
	for _, voters := range voterSets {
		if obstacle := g.findMajorityObstacle(voters, remaining, answers, leader); obstacle != "" {
			return obstacle, false
		}
	}
	if leader.LogHolder != "" && g.IsStopping[leader.LogHolder] { // Its replacement would end at once.
		return fmt.Sprintf("%s would lose the changes that the archive lacks, which only %s has; see 'slotkv archive status'", g.Name, g.Names[leader.LogHolder]), false
	}
	for _, address := range members {
		if leader.IsLogHolderUnknown && g.IsStopping[address] && g.IsRetiring[address] {
			return fmt.Sprintf("%s has not checked yet whether the archive needs the log of %s", g.Name, g.Names[address]), false
		}
	}
	return g.findReplacementObstacle(remaining, answers, leader), false
}

// findMajorityObstacle checks one set of voters.
func (g Group) findMajorityObstacle(voters, remaining []string, answers Answers, leader *api.MemberHealth) string {
	var faults []string
	healthyCount, requiredCount := 0, max(len(voters), g.Size)/2+1
	for _, address := range remaining {
		if fault := g.findFault(address, answers[address], leader); fault != "" {
			faults = append(faults, g.Names[address]+" "+fault)
		} else if slices.Contains(voters, address) {
			healthyCount++
		}
	}
	if healthyCount >= requiredCount {
		return ""
	}
	if len(faults) == 0 {
		faults = []string{"its membership is changing"}
	}
	return fmt.Sprintf("%s would keep %d of the %d healthy voters that it needs: %s", g.Name, healthyCount, requiredCount, strings.Join(faults, ", "))
}

// findReplacementObstacle checks the membership after a replacement, which may end before the stop. A learner whose stop
// is not reserved counts, because the member that it replaces stays until it has caught up.
func (g Group) findReplacementObstacle(remaining []string, answers Answers, leader *api.MemberHealth) string {
	keptCount := 0
	for _, address := range remaining {
		isLearner := !slices.Contains(leader.Voters, address) && !g.IsReserved[address]
		if !g.IsRetiring[address] && (isLearner || g.findFault(address, answers[address], leader) == "") {
			keptCount++
		}
	}
	if keptCount > g.Size/2 {
		return ""
	}
	return fmt.Sprintf("%s would keep %d of the %d healthy voters that it needs after its replacement has ended", g.Name, keptCount, g.Size/2+1)
}

func (g Group) findFault(address string, member, leader *api.MemberHealth) string {
	switch {
	case member == nil && slices.Contains(leader.ActiveLearners, address):
		return "is catching up, and has no vote yet" // A snapshot can delay its own answer beyond answerTimeout.
	case member == nil:
		return noAnswer
	case member.Process.IsStopping:
		return "is stopping"
	case g.IsReserved[address]:
		return reservedFault
	case !member.CanVote || !slices.Contains(leader.Voters, address):
		return "has no vote yet"
	case member.Term != leader.Term || member.Leader != leader.Leader || slices.Contains(leader.InactiveMembers, address):
		return "does not follow the leader"
	case member.DataFault != "":
		return member.DataFault
	case member.AppliedIndex < leader.CommitIndex:
		return fmt.Sprintf("is %d entries behind", leader.CommitIndex-member.AppliedIndex)
	case member.IsDiskFull:
		return "has a full disk"
	case len(member.UnreachablePeers) > 0:
		return "cannot reach " + g.Names[member.UnreachablePeers[0]]
	}
	return ""
}
