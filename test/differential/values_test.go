//go:build extended

package differential

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

const (
	// keyPrefix puts every key into one slot.
	keyPrefix   = "{t}"
	keysPerType = 3
)

var keyKinds = []string{"string", "counter", "hash", "list", "set", "zset", "stream"}

// privateKeys are used only by the templates of one family.
var privateKeys = []string{equalScoreKey}

func listKeys() (keys []string) {
	for _, kind := range keyKinds {
		for index := range keysPerType {
			keys = append(keys, fmt.Sprintf("%s%s%d", keyPrefix, kind, index))
		}
	}
	return keys
}

// addIntegerRange defines a placeholder as an integer in [minimum, maximum].
func addIntegerRange(name string, minimum, maximum int64) {
	placeholders[name] = func(random *rand.Rand) string {
		return strconv.FormatInt(minimum+random.Int64N(maximum-minimum+1), 10)
	}
}

// addSizedValues defines a placeholder as a value within 2 bytes of one of sizes.
func addSizedValues(name string, sizes ...int) {
	placeholders[name] = func(random *rand.Rand) string {
		size := pickOne(random, sizes) - 2 + random.IntN(5)
		return strings.Repeat(pickOne(random, []string{"x", "\x00", "\xff", "ab\r\n\x01"}), size)[:size]
	}
}

func init() {
	keys := listKeys()
	addChoices("key", keys...)
	for index, kind := range keyKinds {
		// A key mostly holds the type that its name says.
		placeholders[kind] = func(random *rand.Rand) string {
			if random.IntN(30) == 0 {
				return pickOne(random, keys)
			}
			return keys[index*keysPerType+random.IntN(keysPerType)]
		}
	}

	addIntegerRange("digit", 0, 9)
	addIntegerRange("small", -6, 6)
	addIntegerRange("medium", -400, 400)
	addIntegerRange("wide", 0, 2000)
	addIntegerRange("offset", 0, 200_000)
	addChoices("extreme", "9223372036854775807", "-9223372036854775808", "9223372036854775806", "-9223372036854775807", "2147483648", "-2147483649")
	addChoices("integer", "<small>", "<small>", "<small>", "<small>", "<medium>", "<medium>", "<extreme>")
	addChoices("count", "<digit>", "<digit>", "<small>", "<medium>")
	addChoices("float", "<small>", "<medium>", "0.1", "-2.5", "1e3", "3.0e-5", "1e17", ".5", "5.", "0.000000000000000001", "inf", "-inf", "1e400", "1e5000", "0x10")

	// The sizes surround the limits of one length byte, a packed collection, a
	// chunk, a packed string, point reads and, summed, the start of streaming.
	addSizedValues("padded", 20, 64, 127, 340, 1020)
	addSizedValues("long", 4<<10, 16<<10, 20<<10, 64<<10, 128<<10, 136<<10)
	addChoices("short", "a", "b", "c", "", "\x00", "<digit>", "<small>", "abc", "ohmytext", "mynewtext")
	addChoices("value", "<short>", "<short>", "<short>", "<short>", "<integer>", "<float>", "<padded>")
	addChoices("name", "<short>", "<short>", "<short>", "<digit>", "<digit>", "<medium>", "<padded>")
	addChoices("pattern", "*", "a*", "?", "[a-c]", "[^1-5]*", "*1*", "\\a", "[", "*[a", "-?", "**b*")

	// Expiries are far ahead or past, so that no reply depends on the clock.
	addIntegerRange("ttlSeconds", 100_000, 200_000)
	addIntegerRange("ttlMillis", 100_000_000, 200_000_000)
	addIntegerRange("futureSeconds", 4_000_000_000, 4_000_000_003)
	addChoices("futureMillis", "4000000000000", "4000000000499", "4000000001500", "4000000002000")
	addChoices("badTTL", "0", "-1", "9223372036854775807", "-9223372036854775808")
	addChoices("seconds", "<ttlSeconds>", "<ttlSeconds>", "<ttlSeconds>", "<badTTL>")
	addChoices("millis", "<ttlMillis>", "<ttlMillis>", "<ttlMillis>", "<badTTL>")
	addChoices("atSeconds", "<futureSeconds>", "<futureSeconds>", "<futureSeconds>", "<futureSeconds>", "1000", "<badTTL>")
	addChoices("atMillis", "<futureMillis>", "<futureMillis>", "<futureMillis>", "<futureMillis>", "1000", "0", "-1")
	addChoices("timeout", "0.001", "0.001", "0.001", "0.001", "-1", "abc", "1e30")
}
