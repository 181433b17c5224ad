package simulation

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	forbiddenAccess = "although its rules forbid that"
	denialEvent     = "a user's rules are enforced"
	usersFileName   = "users.toml"
	ruledKeyCount   = 60
	userPassword    = "password"
)

// forbiddenKeys describes an operator who takes one numbered key after another from the user "limited".
var forbiddenKeys struct {
	// The keys below requestedCount may be forbidden, and those below confirmedCount must.
	requestedCount, confirmedCount int
	isChanging                     bool
}

func init() {
	registerFeature(feature{
		name: "users", share: 0.2,
		activities: []weightedActivity{{3, (*workload).sendLimitedCommand}},
		profiles: map[string]func(*settings){"users": func(s *settings) {
			s.useOneSlot(simulator.Choose(movingSlots...))
			s.faults, s.faultInterval = []fault{controllerLinkFault, cutoverFault, transferFault, terminateFault}, 500*time.Millisecond
			s.activities, s.coldCounts = []activity{(*workload).sendLimitedCommand}, []int{0}
		}},
		addProcesses:    writeUsersFile,
		start:           func(s *schedule) { go s.narrowRulesRepeatedly() },
		checkFinalState: (*schedule).checkUsersConverge,
		ownsKey:         func(key string) bool { return strings.Contains(key, "ruled:") },
		requiredEvents:  []string{denialEvent},
		mutants: []mutant{
			{"a script's commands are not authorized", "users", forbiddenAccess, []edit{{"redis/command/context.go", "if c.User != nil {", "if false {"}}},
			{"a shard's users take effect only with a heartbeat", "users", forbiddenAccess, []edit{{"shard/catalog.go", "s.config.OnCatalog(document)", ""}}},
			{"a forwarded command loses its user", "users", forbiddenAccess, []edit{{"server/forwarding.go", `request.User != ""`, "false"}}},
		},
	})
}

// admitAnonymousOperators lets a cluster with users run without TLS, and makes each client the user "default" until it authenticates.
func admitAnonymousOperators(overlay mutationtest.Overlay) error {
	return errors.Join(
		overlay.Replace(simulator.GetSourcePath("server/auth/server_credentials.go"), "c.Users != nil && c.PeerTLS == nil", "false"),
		overlay.Replace(simulator.GetSourcePath("server/authentication.go"), "c.server.config.Users == nil", "true"),
		overlay.Replace(simulator.GetSourcePath("server/shard_streams.go"), "h.server.config.Users == nil", "h.server != nil"))
}

func listUsers(forbiddenCount int) catalog.UserList {
	hash, rules := fmt.Sprintf("%x", sha256.Sum256([]byte(userPassword))), "+@all ~*ruled:entry"
	for index := forbiddenCount; index <= ruledKeyCount; index++ {
		rules += fmt.Sprint(" ~*ruled:", index)
	}
	return catalog.UserList{{Name: "default", Role: "operator", PasswordSHA256: hash}, {Name: "limited", Role: "application", PasswordSHA256: hash, Rules: rules}}
}

func writeUsersFile(c *cluster) {
	content, err := toml.Marshal(map[string]any{"version": 1, "users": listUsers(0)})
	if err := errors.Join(err, os.WriteFile(usersFileName, content, 0o600)); err != nil {
		c.fail("cannot write the users file: %v", err)
	}
}

func (s *schedule) narrowRulesRepeatedly() {
	forbiddenKeys.isChanging = true
	for !s.workload.isStopping && forbiddenKeys.requestedCount < ruledKeyCount {
		forbiddenKeys.requestedCount++
		ctx, cancel := context.WithTimeout(context.Background(), simulator.Choose(300*time.Millisecond, 8*time.Second, 8*time.Second))
		_ = s.publishUsers(ctx) // A fault explains any error.
		cancel()
		time.Sleep(simulator.ChooseDuration(50*time.Millisecond, time.Second))
	}
	forbiddenKeys.isChanging = false
}

func (s *schedule) publishUsers(ctx context.Context) error {
	count, client := forbiddenKeys.requestedCount, admin.NewClient(simulator.Choose(s.listReplicas(0)...).clientAddress)
	defer client.Close()
	_, err := admin.EditCatalog(ctx, client, catalog.Users, 0, func(catalog.UserList) (catalog.UserList, error) { return listUsers(count), nil })
	s.Logf("the request to forbid %d keys returned error %v", count, err)
	if err == nil {
		forbiddenKeys.confirmedCount = count
	}
	return err
}

func (w *workload) sendLimitedCommand(c *client, g *group) { c.probeRules(g.slot) }

// probeRules uses a key near the last forbidden one, on a connection of its own.
func (c *client) probeRules(id slot.ID) (isDenied bool) {
	limited, forbiddenCount := *c, forbiddenKeys.confirmedCount
	limited.connections = map[*member]*connection{}
	defer func() {
		for _, conn := range limited.connections {
			conn.Close()
		}
	}()
	index, prefix := max(forbiddenCount-rand.IntN(2), 0), findTag("users", id)+"ruled:"
	key, entry := fmt.Sprint(prefix, index), prefix+"entry"
	script := []string{"EVAL", "return redis.call('incr', ARGV[1])", "1", entry, key}
	commands := simulator.Choose(
		[][]string{{"INCR", key}}, [][]string{script}, [][]string{{"MULTI"}, script, {"EXEC"}},
		[][]string{{"EVAL_RO", "return redis.call('exists', ARGV[1])", "1", entry, key}},
	)
	if limited.exchangeOnSlot(id, []string{"AUTH", "limited", userPassword}).Kind == resp.KindError {
		return false
	}
	var conn *connection
	for _, conn = range limited.connections { // The one connection is authenticated.
	}
	if len(commands) == 1 && simulator.WithProbability(0.5) {
		// A node that loses the slot meanwhile forwards the command.
		if len(limited.exchange(conn, []string{"WATCH", entry})) == 0 {
			return false
		}
		time.Sleep(simulator.ChooseDuration(time.Millisecond, 500*time.Millisecond))
	}
	reply := limited.selectReply(id, limited.exchange(conn, commands...), len(commands))
	switch isDenied = strings.Contains(string(reply.Bytes), "No permissions"); {
	case reply.Kind != resp.KindError && reply.Kind != resp.KindNull && index < forbiddenCount:
		c.fail("a user accessed %s with %q, %s", key, commands, forbiddenAccess)
	case isDenied && index >= forbiddenKeys.requestedCount:
		c.fail("a user was denied %s, which its rules allow", key)
	case isDenied:
		c.recordEvent(denialEvent)
	}
	return isDenied
}

func (s *schedule) checkUsersConverge() {
	s.waitUntilTrue("the last change of the users ends", func() bool { return !forbiddenKeys.isChanging })
	s.waitUntil("every shard confirms the users", s.publishUsers)
	for _, id := range dataSlots {
		s.waitUntilTrue("a slot enforces the last rules", func() bool { return s.checker.probeRules(id) })
	}
}
