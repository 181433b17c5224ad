package shardclient

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClientJoinsOnlyTheClusterThatItsSeedsOrItsConfigName(t *testing.T) {
	for name, test := range map[string]struct {
		clusterID   string
		seedDelay   time.Duration
		expectedErr error
	}{
		"seeds disagree":      {"", 0, ErrSeedsDisagree},
		"other seed is slow":  {"", seedAgreementTimeout / 2, ErrSeedsDisagree},
		"other seed is stuck": {"", DefaultTimeout, nil},
		"cluster is known":    {"cluster", 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newFakeCluster()
				other := cluster.nodes["a:1"]
				other.clusterID = "other"
				other.pauseNode()
				time.AfterFunc(test.seedDelay, func() { cluster.applyChange(other.resumeNode) })
				defer time.Sleep(test.seedDelay + 1)
				client := New(Config{
					Seeds: []string{"a:1", "b:1"}, ClusterID: test.clusterID, Dial: cluster.dialNode, Logger: slog.New(slog.DiscardHandler),
					openDriver: openBlockingDriver,
				})
				defer client.Close()
				require.ErrorIs(t, client.RefreshMap(t.Context()), test.expectedErr)
				_, err := client.Execute(t.Context(), newRequest("INCR a"))
				require.Equal(t, test.expectedErr == nil, err == nil, "error: %v", err)
			})
		})
	}
}
