package importer

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/slotkv/slotkv/internal/redis/command"
)

// The destination lags behind the source, so a key must not expire there by the clock: a command that
// extends it may still be on its way. A live import therefore adds expiryOffsetMillis to each expiry
// time, and its last step subtracts it. The mapping preserves order, so GT and LT keep their meaning.
const expiryOffsetMillis = 1 << 60

const reasonReservedExpiry = "expiry time between 2^60 and 2^61 ms"

var errRelativeExpiry = errors.New("relative expiry time in the replication stream")

func deferExpiry(expireAtMillis int64) int64 {
	if expireAtMillis > 0 && expireAtMillis < expiryOffsetMillis {
		return expireAtMillis + expiryOffsetMillis
	}
	return expireAtMillis
}

func isDeferred(expireAtMillis int64) bool {
	return expireAtMillis >= expiryOffsetMillis && expireAtMillis < 2*expiryOffsetMillis
}

func restoreExpiry(expireAtMillis int64) int64 {
	if isDeferred(expireAtMillis) {
		return expireAtMillis - expiryOffsetMillis
	}
	return expireAtMillis
}

// deferCommandExpiry replaces the expiry time among args, which have passed command.Lookup. Redis 7 and
// Valkey replicate every expiry as an absolute time.
func deferCommandExpiry(name string, args [][]byte) error {
	optionIndex := 2
	switch name {
	case "pexpireat", "hpexpireat":
		return deferArgument(&args[2])
	case "expire", "pexpire", "expireat", "hexpire", "hpexpire", "hexpireat", "setex", "psetex":
		return errRelativeExpiry
	case "getex", "hgetex", "hsetex":
	case "set":
		optionIndex = 3
	case "msetex":
		keyCount, err := strconv.ParseUint(string(args[1]), 10, 31)
		if err != nil {
			return err
		}
		optionIndex += 2 * int(keyCount)
	default:
		return nil
	}
	for ; optionIndex+1 < len(args) && !command.IsKeyword(args[optionIndex], "fields"); optionIndex++ {
		switch option := strings.ToLower(string(args[optionIndex])); {
		case option == "pxat":
			return deferArgument(&args[optionIndex+1])
		case option == "exat": // Redis 8.8 replicates it in MSETEX.
			args[optionIndex], args[optionIndex+1] = []byte("PXAT"), slices.Concat(args[optionIndex+1], []byte("000"))
			return deferArgument(&args[optionIndex+1])
		case option == "ex" || option == "px":
			return errRelativeExpiry
		case strings.HasPrefix(option, "if"): // IFEQ and its relatives have an operand.
			optionIndex++
		}
	}
	return nil
}

func deferArgument(argument *[]byte) error {
	expireAtMillis, err := strconv.ParseInt(string(*argument), 10, 64)
	if isDeferred(expireAtMillis) {
		return errors.New(reasonReservedExpiry)
	}
	*argument = appendInt(deferExpiry(expireAtMillis))
	return err
}
