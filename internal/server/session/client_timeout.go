package session

import (
	"strconv"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// ParseClientTimeout takes the arguments of CLIENT SETTIMEOUT milliseconds [PIPELINE]. A timeout of 0 removes the declaration.
func ParseClientTimeout(args [][]byte) (timeout wire.ClientTimeout, _ error) {
	coversPipeline := len(args) == 4 && command.IsKeyword(args[3], "pipeline")
	if len(args) != 3 && !coversPipeline {
		return timeout, command.ErrSyntax
	}
	millis, err := strconv.ParseUint(string(args[2]), 10, 32)
	duration := time.Duration(millis) * time.Millisecond
	switch {
	case err == nil && millis == 0:
		return timeout, nil
	case err != nil, duration < auth.MinClientTimeout, duration > auth.MaxClientTimeout:
		return timeout, command.Errorf("ERR the timeout is %.32q, expected 0, or %d to %d milliseconds",
			args[2], auth.MinClientTimeout.Milliseconds(), auth.MaxClientTimeout.Milliseconds())
	default:
		return wire.ClientTimeout{Duration: duration, CoversPipeline: coversPipeline}, nil
	}
}
