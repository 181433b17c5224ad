//go:build extended

package differential

import (
	"fmt"
)

// equalScoreKey holds only members with the score 0, because ranges by member
// are unspecified otherwise.
const equalScoreKey = keyPrefix + "zlex"

func init() {
	const family = "sorted set"
	addChoices("score", "<small>", "<small>", "<medium>", "<medium>", "<float>")
	addChoices("member", "<name>", "<wide>")
	// Valkey's reply to a negative offset depends on the set's encoding.
	addChoices("offsetCount", "<digit>", "<digit>", "<digit>", "<wide>")
	addChoices("weight", "1", "2", "-1", "0", "0.5", "inf")
	addChoices("scoreBound", "<score>", "<score>", "-inf", "+inf", "(1", "(-3", "(-inf", "(inf", "(0.1", "(100", "(")
	addChoices("memberBound", "-", "+", "[", "(", "[a", "(a", "[1", "(15", "[500", "(7", "[abc", "a", "+a")
	addTemplates(family, nil,
		"zadd <zset> <score> <name> [ <score> <name> ]*", "zadd <zset> <medium> <member> [ <medium> <member> ]+",
		"zadd <zset> <medium> <member> [ <digit> <wide> ]+", "zadd <zset> [ nx|xx|GT|lt|ch|incr ]* <score> <name> [ <score> <name> ]",
		"zincrby <zset> <score> <name>", "zrem <zset> <name> [ <name> ]*", "zrem <zset> <name> [ <member> ]+",
		"zcard <zset>", "zscore <zset> <member>", "zmscore <zset> <name> [ <member> ]*", "zrank|zrevrank <zset> <member> [ withscore ]",
		"zcount <zset> <scoreBound> <scoreBound>", "zrange <zset> <integer> <integer> [ rev|withscores ]* [ limit 0 -1|1 ]",
		"zrevrange <zset> <integer> <integer> [ withscores|rev ]",
		"zrange <zset> <scoreBound> <scoreBound> byscore [ rev ] [ limit <offsetCount> <count> ] [ withscores ]",
		"zrangebyscore|zrevrangebyscore <zset> <scoreBound> <scoreBound> [ withscores ] [ limit <offsetCount> <count> ]",
		"zrangestore <zset> <zset> <integer> <integer> [ rev|withscores ]",
		"zrangestore <zset> <zset> <scoreBound> <scoreBound> byscore [ rev ] [ limit <offsetCount> <count> ]",
		"zremrangebyrank <zset> <integer> <integer>", "zremrangebyscore <zset> <scoreBound> <scoreBound>",
		"zpopmin|zpopmax <zset> [ <count> ]", "zmpop 2 <zset> <zset> min|MAX [ count <count> ]",
		"zunion|zinter|zdiff 2 <zset> <zset>|<set> [ weights <weight> <weight> ] [ aggregate sum|min|max ] [ withscores ]",
		"zunionstore|zinterstore|zdiffstore <zset> 2 <zset> <zset>|<set> [ weights <weight> <weight> ] [ aggregate sum|min|max ]",
		"zunion|zinter 3 <zset> <zset> <set> aggregate min|max withscores", "zdiff 3 <zset> <zset> <set> withscores",
		"zintercard 2 <zset> <zset>|<set> [ limit <count> ]", "zunion|zintercard|zdiff 0|1|2 <zset>",
	)
	addTemplates(family, compareShape, "zrandmember <zset> [ <count> [ withscores ] ]")
	addFixedTemplates(family, nil, "bzpopmin|bzpopmax <zset> [ <zset> ] <timeout>", "bzmpop <timeout> 2 <zset> <zset> min|max [ count <count> ]")
	for _, text := range []string{
		"zadd %s 0 <name> [ 0 <member> ]+", "zlexcount|zremrangebylex %s <memberBound> <memberBound>",
		"zrangebylex|zrevrangebylex %s <memberBound> <memberBound> [ limit <offsetCount> <count> ]",
		"zrange %s <memberBound> <memberBound> bylex [ rev|withscores ] [ limit <offsetCount> <count> ]",
	} {
		addFixedTemplates(family, nil, fmt.Sprintf(text, equalScoreKey))
	}
}
