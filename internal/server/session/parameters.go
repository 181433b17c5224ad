package session

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
)

// NotificationParameter is the only parameter of CONFIG that belongs to the cluster.
const NotificationParameter = "notify-keyspace-events"

// IsNotificationChange takes the arguments of CONFIG SET.
func IsNotificationChange(args [][]byte) bool {
	return len(args) == 4 && command.IsKeyword(args[2], NotificationParameter)
}

// SetSlowThreshold runs any other CONFIG SET. threshold holds a time.Duration.
func SetSlowThreshold(threshold *atomic.Int64, args [][]byte) error {
	if len(args) != 4 || !command.IsKeyword(args[2], "slowlog-log-slower-than") {
		return command.Error("ERR CONFIG SET supports only slowlog-log-slower-than or notify-keyspace-events; other settings are flags of the process")
	}
	micros, err := command.ParseInt(args[3])
	if maxMicros := int64(math.MaxInt64 / time.Microsecond); err != nil || micros < -1 || micros > maxMicros {
		return command.Errorf("ERR slowlog-log-slower-than is '%.32s', expected microseconds from -1 to %d", args[3], maxMicros)
	}
	threshold.Store(micros * int64(time.Microsecond))
	return nil
}
