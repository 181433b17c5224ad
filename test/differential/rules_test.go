//go:build extended

package differential

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/acl"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// keyedInvocations cover the commands whose keys or access depend on their arguments. K stands for a key.
var keyedInvocations = strings.Split("set K v get;set K get;bitfield K get u8 0;bitfield K set u8 0 1;bitfield K get u8 0 incrby u8 0 1;"+
	"sort K store K;georadius K 0 0 1 m store K;georadius K 0 0 1 m storedist K;georadiusbymember K m 1 m store K;mset K v K v;msetex 2 K v K v;"+
	"eval s 2 K K;evalsha s 1 K;eval_ro s 1 K;evalsha_ro s 1 K;fcall f 1 K;fcall_ro f 1 K;zunionstore K 2 K K;zinterstore K 1 K;zdiffstore K 1 K;"+
	"zunion 2 K K;zinter 1 K;zdiff 1 K;zintercard 1 K;sintercard 2 K K;lmpop 2 K K left;blmpop 0 1 K left;zmpop 1 K min;bzmpop 0 1 K min;"+
	"xread streams K K 0 0;xreadgroup group g c streams K >;bitop and K K K;pfmerge K K;del K K;blpop K K 0;watch K K;"+
	"subscribe K K;ssubscribe K K;psubscribe K", ";")

// listInvocations returns each command that Valkey has too, with every combination of names in the positions of its keys and channels.
func listInvocations(valkey *connection, names []string) (invocations [][]string) {
	var templates [][]string
	for _, text := range keyedInvocations {
		templates = append(templates, strings.Fields(text))
	}
	for _, container := range command.ListCommands() {
		for _, row := range append([]*command.Command{container}, container.Subcommands...) {
			args := strings.Split(row.FullName, "|")
			for len(args) < max(row.Arity, -row.Arity) {
				args = append(args, map[bool]string{true: "K", false: "0"}[len(args) <= 3])
			}
			isKnown := len(valkey.execute("command", "info", row.FullName)) > 20
			if isKnown && row.Keys.CountIndex == 0 && row.Keys.Keyword == "" && row.Name != "msetex" && !row.Has(command.Unsupported) {
				templates = append(templates, args)
			}
		}
	}
	for len(templates) > 0 {
		template := templates[0]
		templates = templates[1:]
		if index := slices.Index(template, "K"); index >= 0 {
			for _, name := range names {
				templates = append(templates, slices.Replace(slices.Clone(template), index, index+1, name))
			}
		} else {
			invocations = append(invocations, template)
		}
	}
	return invocations
}

func TestRulesMatchValkey(t *testing.T) {
	valkey := startValkey(t, resp.Protocol2)
	ruleSets := []string{
		"+@all", "allcommands allkeys allchannels", "+@all %R~r* %W~w* ~b* &b*", "+@all %R~b* %W~b* &r &w*", "+@all %R~* %W~w* resetchannels",
		"+@all ~* &* -@write +set -client +client|id -script|load", "~r +GET (%W~w* +@write) ( +@all &b ~b )", "+@all ~* resetkeys ~[rw] &* nocommands +@read",
	}
	for _, category := range command.Categories {
		ruleSets = append(ruleSets, "~* &* +@"+category)
	}
	verdictsByText := map[string]acl.Verdict{"command": acl.CommandDenied, "key": acl.KeyDenied, "channel": acl.ChannelDenied}
	invocations, checkedCount := listInvocations(valkey, []string{"r", "w", "b", "b*"}), 0
	for _, text := range ruleSets {
		require.Equal(t, "+OK\r\n", string(valkey.execute(append([]string{"acl", "setuser", "u", "reset"}, strings.Fields(text)...)...)))
		rules, err := acl.ParseRules(text)
		require.NoError(t, err)
		for _, invocation := range invocations {
			var args [][]byte
			for _, argument := range invocation {
				args = append(args, []byte(argument))
			}
			cmd, err := command.Lookup(args)
			// Valkey lets a user that may only read a key delete its fields with HGETEX, and checks no key of a PFMERGE without a source.
			if err != nil || cmd.Has(command.NoAuth) || cmd.Name == "hgetex" && strings.Contains(text, "%R") || cmd.Name == "pfmerge" && len(args) == 2 {
				continue
			}
			words := strings.Fields(string(valkey.execute(append([]string{"acl", "dryrun", "u"}, invocation...)...)))
			if words[0][0] == '-' {
				continue // Valkey has another arity.
			}
			assert.Equal(t, verdictsByText[words[len(words)-1]], rules.CheckCommand(cmd, args), "%q with the rules %q: %s", invocation, text, words)
			checkedCount++
		}
	}
	require.Greater(t, checkedCount, 50_000)
	t.Log(checkedCount, "verdicts are equal")
}

func TestInvalidRulesMatchValkey(t *testing.T) {
	valkey := startValkey(t, resp.Protocol2)
	for _, text := range []string{"+nope", "+@nope", "%X~a", "%~a", "(+get", "~* ~a", "&* &a", "get", "-config|nope", "(+get (+set))", "+"} {
		assert.Equal(t, byte(resp.KindError), valkey.execute(append([]string{"acl", "setuser", "u", "reset"}, strings.Fields(text)...)...)[0], text)
		_, err := acl.ParseRules(text)
		assert.Error(t, err, text)
	}
}

// requireEqualReplies sends lines, whose arguments are separated by "|". Of an error it ignores the details about a script, and a router's advice after CROSSSLOT.
func requireEqualReplies(t *testing.T, valkey, slotkv *connection, lines ...string) {
	t.Helper()
	for _, line := range lines {
		args := strings.Split(line, "|")
		expected, actual := string(valkey.execute(args...)), string(slotkv.execute(args...))
		if expected[0] == byte(resp.KindError) {
			expected, _, _ = strings.Cut(expected, " script: on @")
			actual, _, _ = strings.Cut(actual, " script: on @")
			if text, _, hasAdvice := strings.Cut(actual, "; give them one hash tag"); hasAdvice {
				actual = text + "\r\n"
			}
		}
		assert.Equal(t, expected, actual, line)
	}
}

func TestDenialsMatchValkey(t *testing.T) {
	const rules = "+@all -@dangerous +sort -incrby ~{t}chat:* %R~{t}profile:* &chat:*"
	directory := t.TempDir()
	usersPath := filepath.Join(directory, "users.toml")
	require.NoError(t, auth.IssueCertificates(directory, []string{"127.0.0.1"}, time.Hour))
	adminPassword, err := auth.SetUser(usersPath, "admin", auth.RoleOperator)
	require.NoError(t, err)
	password, err := auth.SetUser(usersPath, "chat", auth.RoleApplication)
	require.NoError(t, err)
	require.NoError(t, auth.SetRules(usersPath, "chat", rules))
	args := []string{"--users-file", usersPath, "--tls-dir", auth.GetHostDirectory(directory, "127.0.0.1"), "--plaintext-clients"}
	cluster := clustertest.Start(t, clustertest.Options{NodeArgs: args, ControllerArgs: args, Credentials: auth.ClientCredentials{User: "admin", Password: adminPassword}})
	for _, address := range []string{cluster.FindLeader(0).ClientAddress, cluster.StartRouter("--request-timeout", "30s").ClientAddress} {
		valkey, slotkv := startValkey(t, resp.Protocol2), dial(t, "tcp", address, resp.Protocol2)
		valkey.execute(append([]string{"acl", "setuser", "chat", "on", ">" + password}, strings.Fields(rules)...)...)
		requireEqualReplies(t, valkey, slotkv, "auth|chat|wrong", "auth|chat|"+password,
			"set|{t}chat:1|v", "get|{t}profile:1", "set|{t}profile:1|v", "incr|{t}wallet", "incrby|{t}chat:2|1", "keys|*", "mget|{t}chat:1|{t}wallet",
			"mget|{t}chat:1|other", "copy|{t}profile:1|{t}chat:3", "copy|{t}chat:1|{t}profile:1", "blpop|{t}wallet|1", "watch|{t}wallet",
			"spublish|chat:1|m", "spublish|wallet|m", "ssubscribe|wallet", "sort|{t}chat:4|get|{t}wallet*", "sort|{t}chat:4|by|{t}wallet*",
			"sort|{t}chat:4|by|nosort", "geoadd|{t}chat:5|1|1|m", "del|{t}chat:5",
			"multi", "set|{t}chat:1|w", "incr|{t}wallet", "exec", "get|{t}chat:1",
			"eval|return 1|1|{t}wallet", "eval|return redis.call('incr', '{t}wallet')|1|{t}chat:1", "eval|return redis.call('incrby', KEYS[1], 1)|1|{t}chat:2",
			"eval|return redis.pcall('set', '{t}profile:1', 1)|1|{t}chat:1", "eval|return redis.call('get', '{t}profile:1')|1|{t}chat:1",
			"eval|return redis.call('spublish', '{t}wallet', 1)|1|{t}chat:1", "eval|return redis.acl_check_cmd('get', '{t}wallet')|0",
			"eval|return redis.acl_check_cmd('get', '{t}chat:1')|0",
			"function|load|replace|#!lua name=l\nredis.register_function('f', function() return redis.call('incr', '{t}wallet') end)", "fcall|f|1|{t}chat:1",
			"acl|whoami", "acl|cat", "acl|cat|nope",
		)
	}
}
