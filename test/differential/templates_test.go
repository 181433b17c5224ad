//go:build extended

package differential

func init() {
	addStringTemplates()
	addBitmapTemplates()
	addHashTemplates()
	addListTemplates()
	addSetTemplates()
	addKeyspaceTemplates()
}

var expiryOptions = []string{"ex <seconds>", "PX <millis>", "exat <atSeconds>", "pxat <atMillis>", "keepttl", "persist"}

func addStringTemplates() {
	addChoices("position", "<integer>", "<offset>", "8191", "8192", "16384", "-8192")
	addTemplates("string", nil,
		"get <string>", "GET <counter>", "getdel <string>", "getset <string> <value>", "getex <string>", "strlen <string>",
		"set <string> <value>|<long>", "set <counter> <integer>|<float>", "setnx <string> <value>",
		"set <string> <short> [ nx|xx|get ]* [ ifeq <short> ]", "delifeq <string> <short>",
		"setex <string> <seconds> <value>", "psetex <string> <millis> <value>",
		"mget <key> [ <key> ]*", "mset|msetnx <string> <value> [ <string> <value> ]*",
		"append <string> <value>|<long>", "getrange|substr <string> <position> <position>",
		"setrange <string> <small>|<offset>|16380|8190|1100000 <value>|<long>", "setrange <string> 536870911|<extreme> abc",
		"incr|decr <counter>", "incrby|decrby <counter> <integer>", "incrbyfloat <counter> <float>",
	)
	addFixedTemplates("string", nil, "set {t}counter0 <short>|<padded>", "lcs {t}counter0 {t}counter1|{t}hash0 [ len|idx|withmatchlen ]* [ minmatchlen <small> ]")
	for _, option := range expiryOptions {
		addTemplates("string", nil,
			"set <string> <value> [ nx|xx ] "+option+" [ get|keepttl ]", "getex <string> "+option,
			"msetex 2 <string> <value> <string> <value> [ nx|xx ] "+option)
	}
}

func addBitmapTemplates() {
	addChoices("bitOffset", "<digit>", "<digit>", "<wide>", "<offset>", "65530", "131070", "1500000", "-1", "4294967296")
	addChoices("bitType", "u1", "i1", "u8", "i8", "i5", "u13", "u63", "i63", "i64", "u32")
	addChoices("fieldOffset", "<bitOffset>", "<digit>", "#0", "#3")
	addTemplates("bitmap", nil,
		"setbit <string> <bitOffset> 0|1|1|2", "getbit <string> <bitOffset>", "get <string>", "set <string> <value>|<long>",
		"bitcount <string> [ <position> [ <position> [ bit|byte ] ] ]", "bitpos <string> 0|1 [ <position> [ <position> [ bit|byte ] ] ]",
		"bitop and|OR|xor|not <string> <string> [ <string> ]*", "bitop not <string> <string>",
		"bitfield|bitfield_ro <string> [ get <bitType>|u64|i0 <fieldOffset> ]*", "bitfield_ro <string> set u8 0 1",
		"bitfield <string> [ [ overflow wrap|sat|fail ] incrby <bitType> <fieldOffset> <integer> ]* [ get <bitType> <fieldOffset> ]",
		// Valkey 9.1 saturates a SET near the minimum of int64 to the field's maximum.
		"bitfield <string> [ [ overflow wrap|sat|fail ] set <bitType> <fieldOffset> <medium>|9223372036854775807|-2147483649 ]*",
	)
}

func addHashTemplates() {
	addTemplates("hash", nil,
		"hset|hmset <hash> <name> <value> [ <name> <value> ]*", "hset <hash> <medium> <short> [ <medium> <short> ]+", "hset <hash> <name> <long>",
		"hsetnx <hash> <name> <value>", "hget|hexists|hstrlen <hash> <name>", "hmget <hash> <name> [ <name> ]*", "hlen <hash>",
		"hdel <hash> <name> [ <name> ]*", "hdel <hash> <medium> [ <medium> ]+",
		"hincrby <hash> <name> <integer>", "hincrbyfloat <hash> <name> <float>", "hgetdel <hash> fields 2 <name> <name>",
	)
	addTemplates("hash", compareUnordered(2), "hgetall <hash>")
	addTemplates("hash", compareUnordered(1), "hkeys|hvals <hash>")
	addTemplates("hash", compareShape, "hrandfield <hash> [ <count> [ withvalues ] ]")
	addFixedTemplates("hash", nil, "hscan <hash> 0|x count 0|-1|x|100000 match no-such-name [ novalues|noscores|type ]")

	const fields = " fields 2 <digit> <name>"
	addTemplates("hash expiry", nil,
		"hset <hash> <digit> <value> [ <name> <value> ]*", "hincrby <hash> <digit> 1", "hdel <hash> <digit>", "hlen <hash>",
		"hexpire <hash> <seconds> [ nx|xx ]"+fields, "hpexpire <hash> <millis> [ nx|xx ]"+fields,
		"hexpireat <hash> <atSeconds> [ nx|xx|gt|lt ] [ gt|lt ]"+fields, "hpexpireat <hash> <atMillis> [ nx|xx|gt|lt ]"+fields,
		"hpersist <hash>"+fields, "hgetex <hash>"+fields, "hsetex <hash> [ nx|xx ] [ fnx|fxx ] fields 2 <digit> <value> <name> <value>",
	)
	addTemplates("hash expiry", compareTimes(1), "httl|hexpiretime <hash>"+fields)
	addTemplates("hash expiry", compareTimes(1000), "hpttl|hpexpiretime <hash>"+fields)
	for _, option := range expiryOptions {
		addTemplates("hash expiry", nil, "hgetex <hash> "+option+fields, "hsetex <hash> [ fnx|fxx ] "+option+" fields 1 <digit> <value>")
	}
}

func addListTemplates() {
	// Valkey 9.1 truncates the index of LSET to 32 bits, so LSET gets no extreme one.
	addTemplates("list", nil,
		"lpush|rpush|lpushx|rpushx <list> <name> [ <name> ]*", "lpush|rpush <list> <short> [ <short> ]+", "rpush <list> <long> [ <long> ]*",
		"lpop|rpop <list> [ <count> ]", "llen <list>", "lindex <list> <integer>", "lset <list> <small>|<medium> <name>",
		"lrange <list> <integer> <integer>", "lrange <list> 0 -1", "ltrim <list> <integer> <integer>", "ltrim <list> <digit> -3",
		"linsert <list> before|after <name> <name>", "lrem <list> <integer> <name>",
		"lpos <list> <short> [ rank <integer> ] [ count <count> ] [ maxlen <count> ]",
		"lmove <list> <list> left|right left|RIGHT", "rpoplpush <list> <list>", "lmpop 2 <list> <list> left|right [ count <count> ]",
	)
	addFixedTemplates("list", nil,
		"blpop|brpop <list> [ <list> ] <timeout>", "blmove <list> <list> left|right left|right <timeout>",
		"brpoplpush <list> <list> <timeout>", "blmpop <timeout> 2 <list> <list> left|right [ count <count> ]",
	)
}

func addSetTemplates() {
	addTemplates("set", nil,
		"sadd <set> <name> [ <name> ]*", "sadd <set> <medium> [ <medium> ]+", "sadd <set> <long> [ <long> ]*",
		"srem <set> <name> [ <name> ]*", "srem <set> <medium> [ <medium> ]+",
		"scard <set>", "sismember <set> <name>", "smismember <set> <name> [ <name> ]*", "smove <set> <set> <name>",
		"sunionstore|sinterstore|sdiffstore <set> <set> [ <set> ]*", "sintercard 2 <set> <set> [ limit <count> ]",
	)
	addTemplates("set", compareUnordered(1), "smembers <set>", "sunion|sinter|sdiff <set> [ <set> ]*")
	addTemplates("set", compareShape, "srandmember <set> [ <count> ]", "spop <set> [ <count> ]")
}

func addKeyspaceTemplates() {
	addTemplates("keyspace", nil,
		"del|unlink <key> [ <key> ]", "exists|touch <key> [ <key> ]*", "type <key>", "rename|renamenx <key> <key>",
		"copy <key> <key> [ db 0 ] [ replace ]", "persist <key>", "del <key> {other}key",
		"expire <key> <seconds> [ nx|xx ]", "pexpire <key> <millis> [ nx|xx ]",
		"expireat <key> <atSeconds> [ nx|xx|gt|lt ] [ gt|lt ]", "pexpireat <key> <atMillis> [ nx|xx|gt|lt ]",
		"no-such-command [ <integer> ]*",
	)
	addTemplates("keyspace", compareShape, "dump <key>")
	addTemplates("keyspace", nil, "restore <key> 0|-1|<ttlMillis> <short>|<padded> [ replace|absttl ]* [ idletime|freq <medium> ]*")
	// Ties are unspecified for an unsorted set, for ALPHA with BY, and for ALPHA
	// without STORE, where Valkey compares only up to the first zero byte.
	addChoices("sortPattern", "#", "{t}counter*", "{t}hash0->a", "{t}hash*->a", "{t}hash*->", "*", "{t*}")
	addFixedTemplates("keyspace", nil,
		"rpush|sadd <list>|<set> <digit> [ <digit> ]*",
		"sort|sort_ro <key> [ asc|desc ] [ limit <small> <small> ] [ get <sortPattern> ]* [ store <list> ]",
		"sort <key> alpha [ desc ] [ limit <small> <small> ] [ get <sortPattern> ]* store <list>",
		"sort <list>|<set> by {t}counter*|{t}hash*->1|* [ desc ] [ limit <small> <medium> ]",
		"sort {t}list0|{t}set0|{t}zset0 by nosort [ desc ] [ limit <digit> <small> ] store <list>",
	)
	addTemplates("keyspace", compareTimes(1), "ttl|expiretime <key>")
	addTemplates("keyspace", compareTimes(1000), "pttl|pexpiretime <key>")
	addTemplates("keyspace", compareShape, "object encoding|idletime|freq|refcount <key>", "memory usage <key> [ samples <small> ]")
}
