package keyspace

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneTakeoverRestartsTheTTLOfAToken(t *testing.T) {
	const startMillis, dayMillis = 1_800_000_000_000, 86_400_000
	extendToken := func(ttlMillis int64, takeoverDelays ...int64) (extensionMillis int64) {
		token := Record{Type: TypeOnceToken}
		(&Transaction{}).SetTokenExpiry(&token, startMillis, startMillis+ttlMillis)
		for _, delayMillis := range takeoverDelays {
			require.NoError(t, token.decode(token.appendMetadata(nil)))
			require.Zero(t, token.Count)
			token.extendAfterTakeover(startMillis + delayMillis)
		}
		return token.ExpireAtMillis - startMillis - ttlMillis
	}
	require.Zero(t, extendToken(1000, -1), "the leader has stored the token itself")
	require.EqualValues(t, 3000, extendToken(1000, 3000, 3000))
	require.EqualValues(t, 100_000, extendToken(1000, 100_000, 200_000))
	require.Zero(t, extendToken(dayMillis, 3000))
	require.EqualValues(t, dayMillis+1000*maxStoredTTLSeconds, extendToken(dayMillis, 2*dayMillis))
}
