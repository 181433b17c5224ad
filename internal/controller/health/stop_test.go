package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestGroupKeepsAMajorityOfHealthyVoters(t *testing.T) {
	const prefix = "shard 0 would keep 1 of the 2 healthy voters that it needs: "
	for name, test := range map[string]struct {
		stopping []string
		change   func(Answers)
		expected string
	}{
		"healthy follower":   {[]string{"b"}, func(Answers) {}, ""},
		"healthy leader":     {[]string{"a"}, func(Answers) {}, ""},
		"target is dead":     {[]string{"b"}, func(a Answers) { delete(a, "b") }, ""},
		"target is learner":  {[]string{"b"}, func(a Answers) { a["a"].Voters, a["b"].CanVote = []string{"a", "c"}, false }, ""},
		"majority":           {[]string{"a", "b"}, func(Answers) {}, "shard 0 would keep only 1 of its 3 members"},
		"no leader":          {[]string{"a"}, func(a Answers) { delete(a, "a") }, "shard 0 has no leader that answers, A does not answer"},
		"other is dead":      {[]string{"b"}, func(a Answers) { delete(a, "c") }, prefix + "C does not answer"},
		"other is stopping":  {[]string{"b"}, func(a Answers) { a["c"].Process.IsStopping = true }, prefix + "C is stopping"},
		"other is unproven":  {[]string{"b"}, func(a Answers) { a["c"].CanVote = false }, prefix + "C has no vote yet"},
		"other is learner":   {[]string{"b"}, func(a Answers) { a["a"].Voters = []string{"a", "b"} }, prefix + "C has no vote yet"},
		"other is inactive":  {[]string{"b"}, func(a Answers) { a["a"].InactiveMembers = []string{"c"} }, prefix + "C does not follow the leader"},
		"leader is deposed":  {[]string{"b"}, func(a Answers) { a["c"].Term++ }, prefix + "C does not follow the leader"},
		"other lags":         {[]string{"b"}, func(a Answers) { a["c"].AppliedIndex-- }, prefix + "C is 1 entries behind"},
		"other has no space": {[]string{"b"}, func(a Answers) { a["c"].IsDiskFull = true }, prefix + "C has a full disk"},
		"other lacks data":   {[]string{"b"}, func(a Answers) { a["c"].DataFault = "has a damaged table" }, prefix + "C has a damaged table"},
		"target lacks data":  {[]string{"b"}, func(a Answers) { a["b"].DataFault = "has a damaged table" }, ""},
		"failed link":        {[]string{"a"}, func(a Answers) { a["c"].UnreachablePeers = []string{"b"} }, prefix + "C cannot reach B"},
		"sole voter":         {[]string{"b"}, func(a Answers) { a["a"].Voters = []string{"a"} }, prefix + "C has no vote yet"},
		"slow learner": {
			[]string{"b"}, func(a Answers) {
				a["a"].Voters, a["a"].ActiveLearners = []string{"a", "b"}, []string{"c"}
				delete(a, "c")
			},
			prefix + "C is catching up, and has no vote yet",
		},
		"fourth voter": {
			[]string{"b"}, func(a Answers) { a["a"].Voters = []string{"a", "b", "c", "d"} },
			"shard 0 would keep 2 of the 3 healthy voters that it needs: its membership is changing",
		},
	} {
		answers := Answers{}
		for _, address := range []string{"a", "b", "c"} {
			answers[address] = &api.MemberHealth{Leader: "a", Term: 2, CommitIndex: 9, AppliedIndex: 9, CanVote: true}
		}
		answers["a"].Voters = []string{"a", "b", "c"}
		test.change(answers)
		group := Group{Name: "shard 0", Size: 3, Names: map[string]string{"a": "A", "b": "B", "c": "C"}, IsStopping: map[string]bool{}}
		for _, address := range test.stopping {
			group.IsStopping[address] = true
		}
		obstacle, isPermanent := group.FindObstacle(func([]string, api.HealthRequest) Answers { return answers })
		require.Equal(t, test.expected, obstacle, name)
		require.Equal(t, name == "majority", isPermanent, name)
	}
}

func TestStopDuringAJointChangeKeepsAMajorityOfBothSets(t *testing.T) {
	for stopping, isPermitted := range map[[2]string]bool{{"a", "d"}: true, {"a", "b"}: false, {"b", "d"}: false, {"b"}: true} {
		answers, names := Answers{}, map[string]string{}
		for _, address := range []string{"a", "b", "c", "d"} {
			answers[address], names[address] = &api.MemberHealth{Leader: "c", Term: 2, CanVote: true}, address
		}
		answers["c"].Voters, answers["c"].VoterSets = []string{"a", "b", "c", "d"}, [][]string{{"b", "c", "d"}, {"a", "b", "c"}}
		group := Group{Name: "shard 0", Size: 3, Names: names, IsStopping: map[string]bool{stopping[0]: true, stopping[1]: true}}
		obstacle, _ := group.FindObstacle(func([]string, api.HealthRequest) Answers { return answers })
		require.Equal(t, isPermitted, obstacle == "", "%v: %s", stopping, obstacle)
	}
}

func TestStopOfARetiringMemberWaitsUntilTheLogHolderIsKnown(t *testing.T) {
	answers, names := Answers{}, map[string]string{}
	for _, address := range []string{"a", "b", "c", "d"} {
		answers[address], names[address] = &api.MemberHealth{Leader: "c", Term: 2, CanVote: true}, address
	}
	answers["c"].Voters = []string{"a", "b", "c"}
	findObstacle := func(stopping string) string {
		group := Group{Name: "shard 0", Size: 3, Names: names, IsStopping: map[string]bool{stopping: true}, IsRetiring: map[string]bool{"a": true}}
		obstacle, _ := group.FindObstacle(func([]string, api.HealthRequest) Answers { return answers })
		return obstacle
	}
	require.Empty(t, findObstacle("a"))
	answers["c"].IsLogHolderUnknown = true
	require.Equal(t, "shard 0 has not checked yet whether the archive needs the log of a", findObstacle("a"))
	require.Empty(t, findObstacle("b"))
}
