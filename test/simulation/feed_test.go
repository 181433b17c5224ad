package simulation

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changefeed"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	wrongFeed     = "the change feed"
	feedEvent     = "the change feed has every write of a schedule"
	feedKeySuffix = "feed"
)

// feedChecker writes numbered fields beside the usual clients. One consumer follows the feed and often rewinds, and one reads it at the end.
type feedChecker struct {
	*schedule
	startCursor string
	// acknowledged has the numbers of each key in the order of their replies.
	acknowledged map[string][]int
	linesByID    map[string]string
	// liveIDs are in the order of their first delivery.
	liveIDs      []string
	liveGap      string
	endsAt       time.Time
	runningCount int
}

func init() {
	var checker feedChecker
	registerFeature(feature{
		name: "feed", share: 0.1,
		configure: func(s *settings) {
			s.enableFeature("archive")
			archiveRun.periods.Retention = time.Hour
		},
		profiles: map[string]func(*settings){"feed": func(s *settings) {
			s.useOneSlot(simulator.Choose(movingSlots...))
			s.faults = []fault{cutoverFault, simulator.Choose(archiveOutageFault, transferFault), simulator.Choose(faults...)}
			s.faultInterval, s.migrates, s.coldCounts, s.readShare = 400*time.Millisecond, true, []int{10}, 0.1
		}},
		start:           func(s *schedule) { checker.startFeed(s) },
		checkFinalState: func(*schedule) { checker.checkFeed() },
		ownsKey:         func(key string) bool { return strings.HasSuffix(key, feedKeySuffix) },
		thresholds: map[string]map[string]string{
			"node/logtail":   {"roundBytes": "4 << 10", "minPageBytes": "256"},
			"node/changelog": {"maxPageSegments": "3"},
			"node/archiver":  {"maxScannedBytes": "8 << 10"},
		},
		pausedPackages: []string{"node/changefeed"},
		requiredEvents: []string{feedEvent},
		mutants: []mutant{
			{"a shard's log stands for the earlier owner of an imported slot", "feed", wrongFeed, []edit{
				{"node/archiver/pages.go", "slots = slots.Intersect(p.Span.Kept).Union(changelog.SelectContinuedSlots(&p.Span, request.After))", "slots = p.Span.Slots"},
				{"node/archiver/pages.go", "if p.SlotsSince <= request.After {", "if true {"},
			}},
			{"the feed does not wait for the slowest shard", "feed", wrongFeed, []edit{
				{"node/logtail/tail.go", "t.buffered[i].Timestamp > t.through })", "false })"},
			}},
			{"a page that is cut short keeps its end", "feed", wrongFeed, []edit{
				{"node/changelog/page.go", "through = change.timestamp - 1", ""},
			}},
			{"a resumed feed skips the rest of its log entry", "feed", wrongFeed, []edit{
				{"node/changefeed/cursor.go", "return p.Timestamp - 1", "return p.Timestamp"},
			}},
			{"a failed command keeps its events", "feed", wrongFeed, []edit{
				{"redis/keyspace/transaction.go", "t.events.truncate(savepoint.events)", ""},
			}},
			{"an expiry has no event", "feed", wrongFeed, []edit{
				{"redis/keyspace/events.go", "if t.AddEvent(Event{Name: name, Key: write.Key}); ", "if "},
			}},
		},
	})
}

func (f *feedChecker) startFeed(s *schedule) {
	archiveRun.startArchive(s)
	*f = feedChecker{schedule: s, acknowledged: map[string][]int{}, linesByID: map[string]string{}}
	f.startCursor = string(s.executeOnSlot(0, []string{"CHANGES", changefeed.PresentCursor}).Elements[0].Bytes)
	for _, id := range slices.Concat(s.groupSlots[:1], []slot.ID{movingSlots[0], slot.Count - 2}) {
		if key := findTag("feed", id) + feedKeySuffix; f.acknowledged[key] == nil {
			f.acknowledged[key], f.runningCount = []int{}, f.runningCount+1
			go f.writeNumbers(key)
		}
	}
	f.runningCount++
	go f.followFeed()
}

// writeNumbers sends each number once. Its script also sets a key that expires, and fails for every fifth number.
func (f *feedChecker) writeNumbers(key string) {
	const script = "redis.call('HSET', KEYS[1], ARGV[1], 1) redis.call('SET', KEYS[2], 1, 'PX', 30) return ARGV[1] % 5 == 0 and error() or 1"
	c := newClient(f.cluster, 0)
	for number := 1; !f.workload.isStopping; number++ {
		reply := c.exchangeOnSlot(slot.HashKey([]byte(key)), []string{"EVAL", script, "2", key, key + feedKeySuffix, fmt.Sprint(number)})
		if reply.Kind == resp.KindInteger {
			f.acknowledged[key] = append(f.acknowledged[key], number)
		}
		time.Sleep(simulator.ChooseDuration(time.Millisecond, 200*time.Millisecond))
	}
	f.runningCount--
}

// readPage asks a random shard, and requires increasing IDs whose lines never change. After a failure it returns cursor.
func (f *feedChecker) readPage(c *client, cursor string, count int) (next string, ids []string, gap string) {
	reply := c.exchangeOnSlot(simulator.Choose(dataSlots[0], dataSlots[0], slot.Count-1), []string{"CHANGES", cursor, "COUNT", fmt.Sprint(count)})
	if reply.Kind != resp.KindArray {
		time.Sleep(20 * time.Millisecond)
		if strings.HasPrefix(string(reply.Bytes), command.CodeFeedGap) {
			gap = string(reply.Bytes)
		}
		return cursor, nil, gap
	}
	for _, line := range reply.Elements[1].Elements {
		id := f.decodeLine(string(line.Bytes)).ID
		if earlier, isKnown := f.linesByID[id]; id <= cursor || isKnown && earlier != string(line.Bytes) {
			f.fail("%s has %s after %s, and had %q for that ID", wrongFeed, line.Bytes, cursor, earlier)
		}
		f.linesByID[id], ids, cursor = string(line.Bytes), append(ids, id), id
	}
	return string(reply.Elements[0].Bytes), ids, ""
}

func (f *feedChecker) decodeLine(line string) (transaction changefeed.Transaction) {
	if err := json.Unmarshal([]byte(line), &transaction); err != nil {
		f.fail("%s has the line %q: %v", wrongFeed, line, err)
	}
	return transaction
}

func (f *feedChecker) hasReachedEnd(cursor string) bool {
	position, _ := changefeed.ParseCursor(cursor)
	return !f.endsAt.IsZero() && position.Timestamp.ToTime().After(f.endsAt)
}

func (f *feedChecker) followFeed() {
	c := newClient(f.cluster, 0)
	for cursor := f.startCursor; !f.hasReachedEnd(cursor) && f.liveGap == ""; {
		var ids []string
		cursor, ids, f.liveGap = f.readPage(c, cursor, simulator.Choose(1, 50, 1000))
		for _, id := range ids {
			if len(f.liveIDs) == 0 || id > f.liveIDs[len(f.liveIDs)-1] {
				f.liveIDs = append(f.liveIDs, id)
			}
		}
		if count := len(f.liveIDs); count > 0 && f.endsAt.IsZero() && simulator.WithProbability(0.05) {
			cursor = f.liveIDs[count-1-rand.N(min(count, 20))]
		}
	}
	f.runningCount--
}

func (f *feedChecker) checkFeed() {
	time.Sleep(time.Second) // The sweeper deletes the last expired keys.
	f.endsAt = time.Now()
	f.waitUntilTrue(wrongFeed+" has the present", func() bool { return f.runningCount == 0 })
	var ids []string
	cursor, gap, c := f.startCursor, f.liveGap, newClient(f.cluster, 0)
	f.waitUntil(wrongFeed+" is read again", func(context.Context) error {
		for previous := ""; gap == "" && !f.hasReachedEnd(cursor); {
			if cursor == previous {
				return fmt.Errorf("it stays at %s", cursor)
			}
			var page []string
			previous = cursor
			cursor, page, gap = f.readPage(c, cursor, simulator.Choose(1, 1000))
			if ids = append(ids, page...); len(page) == 1 {
				cursor = page[0]
			}
		}
		return nil
	})
	if gap != "" && !archiveRun.mayHaveGap {
		f.fail("%s has failed without an exhausted limit: %s", wrongFeed, gap)
	} else if gap != "" {
		return
	}
	if !slices.Equal(ids, f.liveIDs) || !slices.Equal(ids, slices.Sorted(maps.Keys(f.linesByID))) {
		maps.DeleteFunc(f.linesByID, func(id, _ string) bool { return slices.Contains(ids, id) && slices.Contains(f.liveIDs, id) })
		f.fail("%s had %d transactions at first and %d in the end, at %v; they differ in %v", wrongFeed, len(f.liveIDs), len(ids), f.endsAt, f.linesByID)
	}
	f.checkEvents(ids)
	f.recordEvent(feedEvent)
}

// checkEvents requires the events to explain which keys exist, and the numbers to be the stored ones, in the order of their replies.
func (f *feedChecker) checkEvents(ids []string) {
	numbers, exists := map[string][]int{}, map[string]bool{}
	for _, g := range f.workload.groups {
		for _, key := range groupKeys {
			exists[g.getStoredKey(key)] = key == anchorKey
		}
	}
	for _, id := range ids {
		events := f.decodeLine(f.linesByID[id]).Events
		for index, event := range events {
			exists[*event.Key] = !slices.Contains([]string{"del", "expired", "rename_from"}, event.Name)
			if f.acknowledged[*event.Key] != nil {
				number, _ := strconv.Atoi(event.Fields[0])
				numbers[*event.Key] = append(numbers[*event.Key], number)
				if events[len(events)-1].Name != "expire" || index != 0 {
					f.fail("%s has a part of a transaction: %s", wrongFeed, f.linesByID[id])
				}
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(exists)) {
		if count := f.executeCommand("EXISTS", key).Integer; exists[key] != (count == 1) && !isSequenceKey(key) {
			f.fail("%s says that %s exists: %v, but EXISTS returns %d", wrongFeed, key, exists[key], count)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(f.acknowledged)) {
		var stored []int
		for _, field := range f.executeCommand("HKEYS", key).Elements {
			number, _ := strconv.Atoi(string(field.Bytes))
			stored = append(stored, number)
		}
		slices.Sort(stored)
		acknowledged := slices.DeleteFunc(slices.Clone(numbers[key]), func(number int) bool { return !slices.Contains(f.acknowledged[key], number) })
		if !slices.Equal(slices.Sorted(slices.Values(numbers[key])), stored) || !slices.Equal(acknowledged, f.acknowledged[key]) {
			f.fail("%s has the numbers %v of %s, which holds %v; the acknowledged ones are %v", wrongFeed, numbers[key], key, stored, f.acknowledged[key])
		}
	}
}
