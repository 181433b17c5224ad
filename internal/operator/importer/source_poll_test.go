package importer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/admin"
)

func TestOnlyTheSolePrimaryWithTheReceivedHistoryConfirmsItsOffset(t *testing.T) {
	state := followerState{ReplicationID: "a", ReceivedOffset: 100}
	const promoted = "role:master\r\nmaster_replid:b\r\nmaster_replid2:a\r\n"
	for _, test := range []struct {
		info          string
		mayBeReplaced bool
		expected      sourcePoll
	}{
		{"", false, sourcePoll{}},
		{"role:master\r\nmaster_replid:a\r\nmaster_repl_offset:100", false, sourcePoll{ConfirmedAtSeconds: 60}},
		{"role:master\r\nmaster_replid:a\r\nmaster_repl_offset:100", true, sourcePoll{}},
		{"role:slave\r\nmaster_replid:a\r\nmaster_repl_offset:120", false, sourcePoll{SourceOffset: 120}},
		{"role:master\r\nmaster_replid:b\r\nmaster_repl_offset:100", false, sourcePoll{HasOtherHistory: true}},
		{promoted + "second_repl_offset:101\r\nmaster_repl_offset:120", false, sourcePoll{SourceOffset: 120, ConfirmedAtSeconds: 60}},
		{promoted + "second_repl_offset:100\r\nmaster_repl_offset:100", false, sourcePoll{HasOtherHistory: true}},
	} {
		require.Equal(t, test.expected, evaluatePoll(admin.ParseInfo(test.info), state, test.mayBeReplaced, time.Unix(60, 0)), test.info)
	}
}
