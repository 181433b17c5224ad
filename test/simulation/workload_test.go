package simulation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// commandGenerator returns a write in the model's notation.
type commandGenerator func(*workload) []string

var commandGenerators = map[string]commandGenerator{
	"SET":    func(w *workload) []string { return []string{"SET", simulator.Choose(stringKeys...), w.makeValue()} },
	"GETDEL": func(w *workload) []string { return []string{"GETDEL", simulator.Choose(stringKeys...)} },
	"MSET": func(w *workload) []string {
		return []string{"MSET", stringKeys[0], w.makeValue(), stringKeys[1], w.makeValue()}
	},
	"INCRBY": func(w *workload) []string {
		return []string{"INCRBY", simulator.Choose(counterKeys...), w.makeNumber()}
	},
	"RPUSH": func(w *workload) []string { return []string{"RPUSH", simulator.Choose(listKeys...), w.makeValue()} },
	"LPOP":  func(w *workload) []string { return []string{"LPOP", simulator.Choose(listKeys...)} },
	"HSET": func(w *workload) []string {
		return []string{"HSET", simulator.Choose(hashKeys...), chooseField(), w.makeValue(), chooseField(), w.makeValue()}
	},
	"HDEL": func(w *workload) []string { return []string{"HDEL", simulator.Choose(hashKeys...), chooseField()} },
	"ZADD": func(w *workload) []string {
		return []string{"ZADD", sortedSetKey, w.makeNumber(), chooseField() + "*100", w.makeNumber(), chooseField() + "*100"}
	},
	"ZREM":           func(w *workload) []string { return []string{"ZREM", sortedSetKey, chooseField() + "*100"} },
	"DEL":            func(w *workload) []string { return []string{"DEL", simulator.Choose(groupKeys[:9]...)} },
	"DEL sorted set": func(w *workload) []string { return []string{"DEL", sortedSetKey} },
	"RENAME":         func(w *workload) []string { return append([]string{"RENAME"}, chooseKeyPair()...) },
	"COPY": func(w *workload) []string {
		return slices.Concat([]string{"COPY"}, chooseKeyPair(), []string{"REPLACE"})
	},
	"expiry": func(w *workload) []string {
		expiry := time.Now().Add(simulator.ChooseDuration(time.Millisecond, 2*time.Second))
		return simulator.Choose([]string{"SET", leaseKey, w.makeValue(), "PXAT", fmt.Sprint(expiry.UnixMilli())}, []string{"PERSIST", leaseKey})
	},
}

// basicCommandNames omits the generators that features add.
var basicCommandNames = slices.Sorted(maps.Keys(commandGenerators))

// activity is what a client does between two waits.
type activity func(*workload, *client, *group)

// weightedActivity is an activity with its mean weight.
type weightedActivity struct {
	weight int
	activity
}

var activities = []weightedActivity{
	{8, (*workload).sendOperation},
	{4, (*workload).sendPipeline},
	{3, (*workload).sendWatchedTransaction},
	{1, (*workload).sendSplitPipeline},
	{3, (*workload).sendReads},
	{1, (*workload).sendBlockingPop},
	{1, (*workload).trackKey},
	{1, (*workload).scanKeys},
	{1, (*workload).recreateAnchor},
	{1, (*workload).rewriteColdValues},
}

// workload is the traffic of one schedule.
type workload struct {
	*cluster
	injector *injector
	groups   []*group
	// coldValues never change, and make a slot larger than the cache.
	coldValues map[slot.ID]map[string]string

	// blockedPops holds the BLPOP without a timeout that each client waits for, or nil.
	blockedPops [maxClientCount]*operation

	valueCount   int
	isStopping   bool
	runningCount int
}

// startClients gives each group a few clients, so that its history is quick to check.
func (w *workload) startClients() {
	for index := range w.clientCount {
		c := newClient(w.cluster, index)
		c.isNamed = simulator.WithProbability(0.15)
		c.usesReplicas = !c.isNamed && (simulator.WithProbability(0.3) || w.allUseReplicas)
		c.router = chooseRouter()
		groups := []*group{w.groups[index%len(w.groups)], w.groups[(index+1)%len(w.groups)]}
		w.runningCount++
		go func() {
			defer func() { w.runningCount-- }()
			for !w.isStopping {
				w.waitForBurst()
				if g := groups[simulator.Choose(0, 0, 0, 1)]; g.unknownCount > rand.IntN(4) {
					w.readAllKeys(c, g)
				} else {
					simulator.Choose(w.activities...)(w, c, g)
				}
			}
		}()
	}
}

// waitForBurst makes requests and faults start close to the same instants, so that few of them give many overlaps.
func (c *cluster) waitForBurst() {
	time.Sleep(time.Until(time.Now().Truncate(c.thinkTime).Add(c.thinkTime)) + simulator.ChooseDuration(time.Microsecond, c.burstDuration))
}

func (w *workload) makeNumber() string {
	w.valueCount++
	return strconv.Itoa(w.valueCount)
}

// makeValue returns a value that no other write has.
func (w *workload) makeValue() string {
	length := rand.IntN(40)
	if simulator.WithProbability(w.largeShare) {
		length = 200 + rand.IntN(1400)
	}
	return fmt.Sprintf("v%s*%d", w.makeNumber(), length)
}

func chooseField() string { return fmt.Sprint("f", rand.IntN(6)) }

// chooseKeyPair returns two keys of one type and different tags.
func chooseKeyPair() []string {
	keys, first := simulator.Choose(stringKeys, listKeys, hashKeys), rand.IntN(2)
	return []string{keys[first], keys[1-first]}
}

// makeReadCommand returns the command that reads all of key.
func makeReadCommand(key string) []string {
	switch {
	case slices.Contains(listKeys, key):
		return []string{"LRANGE", key, "0", "-1"}
	case slices.Contains(hashKeys, key):
		return []string{"HGETALL", key}
	case key == streamKey:
		return []string{"XRANGE", key, "-", "+"}
	case key == sortedSetKey:
		return []string{"ZRANGE", key, "0", "-1", "WITHSCORES"}
	}
	return []string{"GET", key}
}

func (w *workload) makeCommand() []string {
	write := simulator.Choose(w.generators...)(w)
	if key := write[1]; !simulator.WithProbability(w.readShare) {
		return write
	} else if write[0] == "MSET" {
		return []string{"MGET", key, write[3]}
	} else if write[0] == "HSET" || write[0] == "HDEL" {
		return simulator.Choose(makeReadCommand(key), []string{"HGET", key, write[2]})
	}
	return makeReadCommand(write[1])
}

func (w *workload) makeOperation(g *group, form requestForm) *operation {
	o := &operation{group: g, form: form, commands: [][]string{w.makeCommand()}}
	if form != plainForm {
		for range rand.IntN(4) {
			o.commands = append(o.commands, w.makeCommand())
		}
		if simulator.WithProbability(0.05) {
			o.commands = append(o.commands, []string{"INCRBY", counterKeys[0], "text"})
		}
	}
	if form == scriptForm && g.storedScripts != nil && simulator.WithProbability(0.5) {
		o.scriptComment, o.usesDigest = simulator.Choose(g.storedScripts[max(len(g.storedScripts)-3, 0):]...), true
	} else if form == scriptForm && simulator.WithProbability(0.1) {
		o.scriptComment = " -- " + w.makeNumber()
	}
	// The model does not know whether a lease that is set in the past ends before the next command of a transaction.
	if index := slices.IndexFunc(o.commands, func(command []string) bool { return len(command) > 3 && command[3] == "PXAT" }); index >= 0 {
		o.commands = o.commands[:index+1]
	}
	return o
}

func chooseForm() requestForm {
	return simulator.Choose(plainForm, plainForm, transactionForm, scriptForm)
}
