package clientconn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
)

func TestUnrepeatableReplyHasLongerStallTimeout(t *testing.T) {
	for _, test := range []struct {
		usedBytes                            int
		expectedTimeout, unrepeatableTimeout time.Duration
	}{
		{60, stallTimeoutUnderPressure, stallTimeoutUnderPressure},
		{100, stallTimeoutNearLimit, stallTimeoutUnderPressure},
		{150, 0, stallTimeoutUnderPressure},
		{151, 0, stallTimeoutNearLimit},
	} {
		conn := Conn{memory: membudget.Reservation{Budget: &membudget.Budget{LimitBytes: 100}}}
		conn.memory.Grow(test.usedBytes)
		require.Equal(t, test.expectedTimeout, conn.selectTimeoutUnderPressure(0), "%d bytes in use", test.usedBytes)
		conn.UnrepeatableReplyLimitBytes = 150
		require.Equal(t, test.unrepeatableTimeout, conn.selectTimeoutUnderPressure(0), "%d bytes in use", test.usedBytes)
	}
}
