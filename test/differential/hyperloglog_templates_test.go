//go:build extended

package differential

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

// The sketches have keys of their own, because only Valkey's PFCOUNT of one key stores its result in the string.
// Those in exactSketch never get such a PFCOUNT, so all their bytes must match.
var sketchKeys = []string{keyPrefix + "zhll0", keyPrefix + "zhll1", keyPrefix + "zhllexact", keyPrefix + "zhllcorrupt"}

func init() {
	const family = "HyperLogLog"
	privateKeys = append(privateKeys, sketchKeys...)
	addChoices("countedSketch", sketchKeys[:2]...)
	addChoices("exactSketch", sketchKeys[2])
	addChoices("corruptSketch", sketchKeys[3])
	addChoices("sketch", sketchKeys[:3]...)
	// The appended byte completes a last run of two bytes. Valkey would read beyond the string otherwise.
	addChoices("corruptByte", `redis.call('setrange', KEYS[1], ARGV[1], ARGV[2]) return redis.call('append', KEYS[1], '\0')`)
	addFixedTemplates(family, nil,
		"pfadd <sketch> [ <value> ]*", "pfadd <sketch> [ <offset> ]+", "pfadd <exactSketch> [ <offset> ]+", "pfadd <sketch> [ <offset> <offset> ]+",
		"pfcount <countedSketch>", "pfcount <sketch> <sketch> [ <sketch>|<key> ]", "pfmerge <sketch> [ <sketch> ] [ <key> ]", "get <exactSketch>",
		"pfadd|pfmerge|pfcount", "del <sketch>|<corruptSketch> [ <corruptSketch> ]",
		// Valkey keeps the earlier elements of a PFADD that fails.
		"pfadd <corruptSketch> <offset>", "pfcount <corruptSketch> <corruptSketch>", "pfmerge <corruptSketch>", "get <corruptSketch>",
		"eval <corruptByte> 1 <corruptSketch> 3|4|16|17|19|22|22|25 \x00|\x01|\x41|\x7f|\x83|\xff",
	)
	addFixedTemplates(family, compareSketches, "get <countedSketch>")
}

// compareSketches ignores the cached count.
func compareSketches(expected, actual resp.Value) bool {
	return bytes.Equal(expected.Bytes[:8], actual.Bytes[:8]) && bytes.Equal(expected.Bytes[16:], actual.Bytes[16:])
}
