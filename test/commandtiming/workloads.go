package main

import (
	"fmt"
	"strconv"
	"strings"
)

// family is a data type with the workloads that are timed on it. A workload is
// one or more commands that leave the value's size unchanged. Their arguments
// are expanded by expandArguments.
type family struct {
	loadCommand, loadElement string
	workloads                []string
}

var families = []family{
	{"append", "M", []string{
		"get A", "strlen A", "getrange A I I", "setrange A I x", "setbit A I 1; setbit A I 0", "getbit A I", "bitcount A", "bitpos A 1 I",
		"bitfield A incrby u8 I 1", "bitop xor C A B", "expire A 1000; persist A", "exists A", "set C M", "incr C0; del C0", "incrbyfloat C0 0.5; del C0",
		"set C M ex 1000", "mset C M C0 M; del C C0",
	}},
	{"hset", "M I", []string{
		"hget A M", "hmget A M M M M", "hset A M I", "hincrby A M 1", "hdel A M; hset A M I", "hlen A", "hgetall A", "hrandfield A",
		"hscan A 0 count 100", "copy A C; del C", "rename A C; rename C A", "hexpire A 1000 fields 1 M",
	}},
	{"rpush", "M", []string{
		"rpush A M; lpop A", "rpush A M; ltrim A 1 -1", "lmove A A left right", "lindex A I", "lset A I M", "lrange A 0 9", "lrange A 0 -1",
		"lpos B M", "linsert B after M x; lrem B 1 x", "sort A alpha limit 0 10",
	}},
	{"sadd", "M", []string{
		"sismember A M", "srem A M; sadd A M", "smembers A", "srandmember A", "srandmember A 10", "sscan A 0 count 100",
		"sintercard 2 A B", "sinter A B", "sunion A B", "sdiff A B", "sunionstore C A B", "spop A; sadd A N",
	}},
	{"zadd", "I M", []string{
		"zscore A M", "zrank A M", "zcount A I +inf", "zrange A 0 9 withscores", "zrange A I +inf byscore limit 0 10", "zrange A 0 -1",
		"zincrby A 1 M", "zrem A M; zadd A I M", "zrandmember A", "zscan A 0 count 100", "zunionstore C 2 A B", "zinterstore C 2 A B", "zpopmin A; zadd A I N",
	}},
	{"xadd", "I-1 field M", []string{
		"xlen A", "xrange A I + count 1", "xrange A I + count 10", "xrevrange A + - count 10", "xread count 10 streams A I", "xrange A - +", "xinfo stream A",
		"xgroup setid A g I; xreadgroup group g c count 1 streams A >; xack A g I-1", "xclaim A g c 0 I-1 force", "xpending A g", "xpending A g I + 10",
		"xautoclaim A g c 0 I count 10", "xadd B maxlen S * field M", "xadd B maxlen ~ S * field M",
	}},
}

var newMemberCount int

// expandArguments replaces A, B, C and C0 by keys, I by index, I-1 by the stream ID of index, M by the
// 16-byte member at index, N by a new member, and S by size.
func expandArguments(commandLine string, index, size int) []string {
	args := strings.Fields(commandLine)
	for position, argument := range args {
		switch argument {
		case "A", "B", "C", "C0":
			args[position] = "{timing}" + argument
		case "I":
			args[position] = strconv.Itoa(index)
		case "I-1":
			args[position] = fmt.Sprint(index, "-1")
		case "S":
			args[position] = strconv.Itoa(size)
		case "M":
			args[position] = fmt.Sprintf("member-%09d", index)
		case "N":
			newMemberCount++
			args[position] = fmt.Sprintf("new-%012d", newMemberCount)
		}
	}
	return args
}
