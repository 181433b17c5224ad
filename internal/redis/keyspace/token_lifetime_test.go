package keyspace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

func TestTakeoversExtendATokenByAtMostTheLongestCommit(t *testing.T) {
	const startMillis = 1_800_000_000_000
	extendToken := func(version clusterversion.Version, ttlMillis int64, takeoverDelays ...int64) (extensionMillis int64) {
		token := Record{Type: TypeOnceToken}
		(&Transaction{ClusterVersion: version}).SetTokenExpiry(&token, startMillis, startMillis+ttlMillis)
		for _, delayMillis := range takeoverDelays {
			require.NoError(t, token.decode(token.appendMetadata(nil)))
			require.Zero(t, token.Count)
			token.ExpireAtMillis = token.lifetime.extendExpiry(token.ExpireAtMillis, startMillis+delayMillis)
		}
		return token.ExpireAtMillis - startMillis - ttlMillis
	}
	require.Zero(t, extendToken(clusterversion.Latest, 1000, -1), "the leader has stored the token itself")
	require.EqualValues(t, 3000, extendToken(clusterversion.Latest, 1000, 3000, 3000))
	require.EqualValues(t, maxTokenCommitMillis, extendToken(clusterversion.Latest, negligibleCommitTTLMillis-1000, 100_000, 200_000))
	require.Zero(t, extendToken(clusterversion.Latest, negligibleCommitTTLMillis, 3000))
	require.Zero(t, extendToken(clusterversion.Release030, 1000, 3000))
}
