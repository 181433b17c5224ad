package importer

import (
	"errors"
	"strconv"
	"strings"

	"github.com/slotkv/slotkv/internal/redis/command"
)

var errRelativeExpiry = errors.New("relative expiry time in the replication stream")

// requireAbsoluteExpiry checks args, which have passed command.Lookup. Redis 7 and Valkey replicate every expiry as
// an absolute time, and a relative one would grow by the lag.
func requireAbsoluteExpiry(name string, args [][]byte) error {
	optionIndex := 2
	switch name {
	case "expire", "pexpire", "hexpire", "hpexpire", "setex", "psetex":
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
		case option == "ex" || option == "px":
			return errRelativeExpiry
		case strings.HasPrefix(option, "if"): // IFEQ and its relatives have an operand.
			optionIndex++
		}
	}
	return nil
}
