//go:build extended

package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Valkey's replies depend on the encoding, so this test uses its default thresholds, and sets that never shrink.
func TestSortedSetsOfBothEncodingsMatchValkey(t *testing.T) {
	r := newScriptRunner(t)
	r.valkey.execute("config", "set", "zset-max-listpack-entries", "128", "zset-max-listpack-value", "64")
	check := func(format string, arguments ...any) {
		r.check(nil, strings.Fields(fmt.Sprintf(format, arguments...))...)
	}
	for _, size := range []struct{ memberCount, memberBytes int }{{10, 3}, {128, 3}, {129, 3}, {128, 64}, {10, 65}, {1000, 3}} {
		check("del {t}scores {t}names")
		for index := range size.memberCount {
			check("zadd {t}scores %d %0*d", index, size.memberBytes, index)
			check("zadd {t}names 0 %0*d", size.memberBytes, index)
		}
		for _, limit := range []string{"-1 2", "-3 2", "-3 -1", "-6 0", "-6 10", "-7 2", "-10 1", "-2000 1"} {
			check("zrangebyscore {t}scores 3 8 limit %s", limit)
			check("zrevrangebyscore {t}scores 8 3 limit %s", limit)
			check("zrange {t}scores -inf +inf byscore limit %s", limit)
			check("zrangebylex {t}names - + limit %s", limit)
			check("zrevrangebylex {t}names + - limit %s", limit)
			check("zrangestore {t}copy {t}scores 3 8 byscore limit %s", limit)
		}
		check("zadd {t}scores -0 %0*d 0 %0*d", size.memberBytes, 5, size.memberBytes, 6)
		check("geosearch {t}scores fromlonlat -180 -85.05112878 byradius 1 m")
		check("zunionstore {t}copy 1 {t}names weights -1")
		r.exchangeDumps("{t}copy")
		for _, key := range append(listKeys(), "{t}scores", "{t}copy") {
			args := []string{"zrange", key, "0", "-1", "withscores"}
			require.Equal(t, string(r.valkey.execute(args...)), string(r.slotkv.execute(args...)), "%s at %+v", key, size)
		}
	}
}
