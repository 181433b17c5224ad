package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// requestForm says how the commands of an operation are sent.
type requestForm string

const (
	plainForm       requestForm = "plain"
	transactionForm requestForm = "MULTI"
	scriptForm      requestForm = "EVAL"
)

// operation is one atomic request on a group of keys.
type operation struct {
	client   int
	group    *group
	form     requestForm
	commands [][]string
	// scriptComment makes a script distinct, and usesDigest runs it by EVALSHA.
	scriptComment string
	usesDigest    bool
	// watchedKey makes an operation without commands a WATCH, and a transaction conditional.
	watchedKey string

	// The operation takes effect between these times. returnedAt is zero if it may do so at any later time.
	calledAt, returnedAt time.Time
	reply                string
	// isUnknown means that it may have taken effect or not.
	isUnknown bool
	// isUnordered means that it has no position in the order of its client.
	isUnordered bool
}

func (o *operation) String() string {
	text := fmt.Sprintf("client %d %s %s %v", o.client, o.group.name, o.form, o.commands)
	if o.watchedKey != "" {
		text += " watching " + o.watchedKey
	}
	return text
}

func (o *operation) isRead() bool {
	return o.watchedKey == "" && !slices.ContainsFunc(o.commands, func(command []string) bool { return !isReadCommand(command) })
}

// hasEffects reports whether o writes in every state.
func (o *operation) hasEffects() bool {
	hasWrite := false
	for _, command := range o.commands {
		if command[0] == "RENAME" || command[1] == streamKey && command[0] != "XADD" || slices.Contains(command, "text") || o.watchedKey != "" {
			return false
		}
		hasWrite = hasWrite || command[1] != leaseKey && slices.Contains([]string{"SET", "MSET", "INCRBY", "RPUSH", "HSET", "ZADD"}, command[0])
	}
	return hasWrite
}

func (o *operation) isFlush() bool { return o.commands != nil && o.commands[0][0] == "FLUSHALL" }

func (o *operation) usesLease() bool {
	return slices.ContainsFunc(o.commands, func(command []string) bool { return command[1] == leaseKey })
}

func (o *operation) getDeadline() int64 {
	if o.returnedAt.IsZero() {
		return math.MaxInt64
	}
	return o.returnedAt.UnixNano()
}

const (
	// maxSearchStates bounds the memory of a search. A schedule that reaches it fails, because its history is unchecked.
	maxSearchStates = 3_000_000
	// From largeSearchStates on, a schedule may use maxSearchBytes, because each state leaves kilobytes of garbage.
	largeSearchStates = 100_000
	maxSearchBytes    = 16 << 30
)

var errSearchTooLarge = errors.New("the search for a linearization is too large")

// search looks for an order of a group's operations that the model accepts, and that agrees with real time and with
// the order in which each client has sent them. Porcupine knows neither that order nor optional operations.
type search struct {
	// queues holds the remaining operations of each client, and one queue for each operation without a deadline.
	queues [][]*operation
	// progress is the sum of queueWeights over the operations that are done, and so identifies them.
	progress     uint64
	queueWeights []uint64
	visited      map[searchState]bool
	// unreadValues are interchangeable, so visited has one state for all. That can only make the search fail.
	unreadValues map[string]bool

	depth, maxDepth int
	// obstacle describes the state and the next operations at maxDepth.
	obstacle func() string
	// restoreMemoryLimit is set once the search is large.
	restoreMemoryLimit func()
}

// searchedBytes is the memory that large searches have mapped, which does not count against the schedule's limit.
var searchedBytes uintptr

func raiseMemoryLimit() (restore func()) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	simulator.LimitResources(maxCPUSeconds, maxSearchBytes)
	return func() {
		runtime.ReadMemStats(&after)
		searchedBytes += uintptr(after.Sys - before.Sys)
		simulator.LimitResources(maxCPUSeconds, maxMemoryBytes+searchedBytes)
	}
}

type searchState struct {
	groupState
	progress uint64
}

// checkHistory returns an error unless history, which is in the order of each client, is linearizable.
func checkHistory(history []*operation) error {
	err := searchOrder(history, findUnreadValues(history))
	if err == nil || errors.Is(err, errSearchTooLarge) {
		return err
	}
	return searchOrder(history, nil) // A reply may depend on a value without having it.
}

func searchOrder(history []*operation, unreadValues map[string]bool) error {
	s := &search{queues: make([][]*operation, maxClientCount), visited: map[searchState]bool{}, unreadValues: unreadValues, maxDepth: -1}
	for _, o := range history {
		if o.returnedAt.IsZero() || o.isUnordered {
			s.queues = append(s.queues, []*operation{o})
		} else {
			s.queues[o.client] = append(s.queues[o.client], o)
		}
	}
	for range s.queues {
		s.queueWeights = append(s.queueWeights, rand.Uint64())
	}
	isComplete := s.extendOrder(groupState{})
	if s.restoreMemoryLimit != nil {
		s.restoreMemoryLimit()
	}
	if isComplete {
		return nil
	} else if len(s.visited) >= maxSearchStates {
		return errSearchTooLarge
	}
	return fmt.Errorf("no linearization among %d states; the longest order ends at\n%s", len(s.visited), s.obstacle())
}

// findUnreadValues returns the values of makeValue that SET writes and no reply has.
func findUnreadValues(history []*operation) map[string]bool {
	values := map[string]bool{}
	for _, o := range history {
		for _, command := range o.commands {
			if command[0] == "SET" && strings.HasPrefix(command[2], "v") {
				values[command[2]] = true
			}
		}
	}
	for _, o := range history {
		for word := range strings.FieldsFuncSeq(o.reply, func(r rune) bool { return strings.ContainsRune(" []", r) }) {
			delete(values, word)
		}
	}
	return values
}

func (s *search) getVisitedKey(state groupState) searchState {
	for index, value := range state.values {
		if s.unreadValues[value] {
			state.values[index] = "unread"
		}
	}
	return searchState{state, s.progress}
}

// listCandidates returns the queues whose first operation may be next, the most urgent first. It is empty once
// only optional operations without a deadline remain.
func (s *search) listCandidates() (candidates []int) {
	deadline := int64(math.MaxInt64)
	for _, queue := range s.queues {
		if len(queue) > 0 {
			deadline = min(deadline, queue[0].getDeadline())
		}
	}
	for index, queue := range s.queues {
		if len(queue) > 0 && queue[0].calledAt.UnixNano() <= deadline && deadline != math.MaxInt64 {
			candidates = append(candidates, index)
		}
	}
	slices.SortFunc(candidates, func(a, b int) int { return cmp.Compare(s.queues[a][0].getDeadline(), s.queues[b][0].getDeadline()) })
	return candidates
}

func (s *search) extendOrder(state groupState) (isComplete bool) {
	candidates := s.listCandidates()
	if len(candidates) == 0 {
		return true
	}
	key := s.getVisitedKey(state)
	if s.visited[key] || len(s.visited) >= maxSearchStates {
		return false
	}
	s.visited[key] = true
	if len(s.visited) == largeSearchStates && simulator.IsActive() {
		s.restoreMemoryLimit = raiseMemoryLimit()
	}
	s.recordObstacle(&state, candidates)
	var buffer [3]groupState // The simulation has no garbage collector.
	// A read that fits now loses nothing by going first.
	for _, index := range candidates {
		if o := s.queues[index][0]; o.isRead() && slices.Contains(appendSuccessors(buffer[:0], state, o), state) {
			return s.tryNext(index, state)
		}
	}
	for _, index := range candidates {
		for _, next := range appendSuccessors(buffer[:0], state, s.queues[index][0]) {
			if s.tryNext(index, next) {
				return true
			}
		}
	}
	return false
}

func (s *search) tryNext(index int, next groupState) (isComplete bool) {
	queue, progress, depth := s.queues[index], s.progress, s.depth
	if s.queues[index], s.progress = queue[1:], progress+s.queueWeights[index]; !queue[0].returnedAt.IsZero() {
		s.depth++
	}
	isComplete = s.extendOrder(next)
	s.queues[index], s.progress, s.depth = queue, progress, depth
	return isComplete
}

// appendSuccessors appends the states in which o can leave state, given its reply.
func appendSuccessors(successors []groupState, state groupState, o *operation) []groupState {
	if o.isUnknown && !o.returnedAt.IsZero() {
		successors = append(successors, state)
	}
	var buffer [2]groupState
	for _, next := range appendExpiryCases(buffer[:0], state, o) {
		if reply := next.applyOperation(o); reply == o.reply || o.isUnknown && next != state {
			successors = append(successors, next)
		}
	}
	return successors
}

// appendExpiryCases appends state with a live lease, with an expired one, or both if it expires during o.
func appendExpiryCases(cases []groupState, state groupState, o *operation) []groupState {
	expiry := state.leaseExpiryMillis
	if expiry == 0 || !o.usesLease() {
		return append(cases, state)
	}
	if o.calledAt.UnixMilli() <= expiry {
		cases = append(cases, state)
	}
	if o.getDeadline()/int64(time.Millisecond) >= expiry {
		state.setValue(leaseKey, "")
		cases = append(cases, state)
	}
	return cases
}

func (s *search) recordObstacle(current *groupState, candidates []int) {
	if s.depth <= s.maxDepth {
		return
	}
	var operations []*operation
	for _, index := range candidates {
		operations = append(operations, s.queues[index][0])
	}
	state := *current // Only this copy is on the heap.
	s.maxDepth, s.obstacle = s.depth, func() string {
		var text strings.Builder
		for index, key := range groupKeys {
			fmt.Fprintf(&text, "  %s=%q", key, state.values[index])
		}
		for _, o := range operations {
			next := state
			fmt.Fprintf(&text, "\n%s: %v returned %s, the model %s", o.calledAt.Format("04:05.000000"), o, o.reply, next.applyOperation(o))
		}
		return text.String()
	}
}
