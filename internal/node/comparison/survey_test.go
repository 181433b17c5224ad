package comparison

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestFallbackRequiresThatNoRunningPeerHasAStoreOfItsOwn(t *testing.T) {
	makeAnswer := func(status core.Status, commitIndex uint64) *api.MemberHealth {
		return &api.MemberHealth{DataFault: status.DescribeDataFault(), CommitIndex: commitIndex}
	}
	for name, test := range map[string]struct {
		answer            *api.MemberHealth
		isActive, isEqual bool
		expected          surveyResult
	}{
		"verified":             {answer: makeAnswer(core.Status{}, 99), expected: hasOtherStore},
		"verified since":       {answer: makeAnswer(core.Status{}, 99), isEqual: true, expected: hasOtherStore},
		"unverified":           {answer: makeAnswer(core.Status{IsUnverified: true}, 99), expected: hasOtherStore},
		"equal copy":           {answer: makeAnswer(core.Status{IsUnverified: true}, 99), isEqual: true, expected: isOnlyStore},
		"behind the log":       {answer: makeAnswer(core.Status{}, 98), expected: isOnlyStore},
		"log-only":             {answer: makeAnswer(core.Status{IsLogOnly: true}, 99), expected: isOnlyStore},
		"down":                 {expected: isOnlyRunningStore},
		"active but not heard": {isActive: true, expected: hasOtherStore},
	} {
		own := core.Status{FirstIndex: 100, Addresses: []string{"peer"}, Members: []core.MemberStatus{{Address: "peer", IsActive: test.isActive}}}
		result := surveyPeers(own, []string{"peer"}, health.Answers{"peer": test.answer}, map[string]bool{"peer": test.isEqual})
		require.Equal(t, test.expected, result, name)
	}
}

func TestCopiesDecideNoComparison(t *testing.T) {
	original, copied := summary{checksum: 1}, summary{checksum: 1, isCopy: true}
	require.Equal(t, intact, decideVerdict(original, []summary{original}))
	require.Equal(t, undecided, decideVerdict(original, []summary{copied}))
	require.Equal(t, undecided, decideVerdict(copied, []summary{original, copied}))
	require.Equal(t, undecided, decideVerdict(summary{checksum: 2}, []summary{original, copied}))
	require.Equal(t, intact, decideVerdict(copied, []summary{{checksum: 1, isVerified: true}}))
	require.Equal(t, diverged, decideVerdict(copied, []summary{{checksum: 2, isVerified: true}}))
}

func TestDeadPeerCountsUntilItsSuccessorHasACopy(t *testing.T) {
	unverified := &api.MemberHealth{DataFault: core.Status{IsUnverified: true}.DescribeDataFault()}
	for name, test := range map[string]struct {
		listedAddress string
		hasCopy       bool
		expected      surveyResult
	}{
		"not replaced":           {"dead", true, isOnlyRunningStore},
		"successor is no member": {"other", true, isOnlyRunningStore},
		"successor has no copy":  {"spare", false, isOnlyRunningStore},
		"successor has a copy":   {"spare", true, isOnlyStore},
	} {
		own := core.Status{
			FirstIndex: 100, Addresses: []string{"own", test.listedAddress},
			Members: []core.MemberStatus{{Address: "own"}, {Address: "dead"}, {Address: "spare"}},
		}
		result := surveyPeers(own, []string{"dead", "spare"}, health.Answers{"spare": unverified}, map[string]bool{"spare": test.hasCopy})
		require.Equal(t, test.expected, result, name)
	}
}
