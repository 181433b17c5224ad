package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/redis/acl"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/compat"
)

// The bounds of a router's request timeout.
const (
	MinRouterTimeout = 100 * time.Millisecond
	maxRouterTimeout = time.Hour
)

var userNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// Account is one revision of a user. It is immutable.
type Account struct {
	Role    Role
	Library string
	// RouterTimeout is 0 unless the user has its own.
	RouterTimeout time.Duration
	// Validity ends when the user is changed or removed.
	Validity context.Context

	invalidate context.CancelFunc
	record     catalog.User
	// passwordHashes has the current and the old password's hash, which are equal outside a rotation.
	passwordHashes [2][sha256.Size]byte
	// roleAllows is indexed by command.Command.ID.
	roleAllows []bool
	// rules is nil for a user without any.
	rules *acl.Rules
}

func newAccount(record catalog.User, role Role) *Account {
	a := &Account{Role: role, Library: record.Library, record: record, roleAllows: make([]bool, command.GetIDLimit())}
	a.Validity, a.invalidate = context.WithCancel(context.Background())
	for _, container := range command.ListCommands() {
		for _, row := range append([]*command.Command{container}, container.Subcommands...) {
			a.roleAllows[row.ID] = role.Includes(GetRequiredRole(row))
		}
	}
	return a
}

// parseRights reads all of record but its passwords.
func parseRights(record catalog.User) (*Account, error) {
	role, err := ParseRole(record.Role)
	if err != nil {
		return nil, err
	}
	a := newAccount(record, role)
	if record.Rules != "" {
		if a.rules, err = acl.ParseRules(record.Rules); err != nil {
			return nil, err
		}
	}
	if record.RouterTimeout != "" {
		a.RouterTimeout, _ = time.ParseDuration(record.RouterTimeout) // An invalid text yields 0.
		if a.RouterTimeout < MinRouterTimeout || a.RouterTimeout > maxRouterTimeout {
			return nil, fmt.Errorf("router_timeout is %q, expected a duration from %v to %v", record.RouterTimeout, MinRouterTimeout, maxRouterTimeout)
		}
	}
	return a, nil
}

func parseAccount(record catalog.User) (*Account, error) {
	if !userNamePattern.MatchString(record.Name) {
		return nil, fmt.Errorf("user name %q does not match %s", record.Name, userNamePattern)
	}
	a, err := parseRights(record)
	if err != nil {
		return nil, fmt.Errorf("user %q: %w", record.Name, err)
	}
	if libraries := compat.ListLibraries(); record.Library != "" && !slices.Contains(libraries, record.Library) {
		return nil, fmt.Errorf("user %q: library %q is unknown, expected one of %s", record.Name, record.Library, strings.Join(libraries, ", "))
	}
	for index, field := range []struct{ key, text string }{
		{"password_sha256", record.PasswordSHA256}, {"old_password_sha256", cmp.Or(record.OldPasswordSHA256, record.PasswordSHA256)},
	} {
		hash, err := hex.DecodeString(field.text)
		if err != nil || len(hash) != sha256.Size {
			return nil, fmt.Errorf("user %q: %s is not %d hexadecimal digits", record.Name, field.key, 2*sha256.Size)
		}
		a.passwordHashes[index] = [sha256.Size]byte(hash)
	}
	return a, nil
}

// String is the input of the digest. Without the later fields it equals that of 0.4.0, so an upgrade reports no difference between nodes.
func (a *Account) String() string {
	return fmt.Sprintf("{%d %v}%s%s%s", a.Role, a.passwordHashes, a.Library, a.record.Rules, a.record.RouterTimeout)
}

// EncodeRights returns the account without its passwords, for DecodeRights.
func (a *Account) EncodeRights() []byte {
	record := a.record
	record.Role, record.PasswordSHA256, record.OldPasswordSHA256 = a.Role.String(), "", ""
	encoded, _ := json.Marshal(record) // A record is encodable.
	return encoded
}

// DecodeRights returns an account that no password matches.
func DecodeRights(encoded []byte) (*Account, error) {
	var record catalog.User
	if err := json.Unmarshal(encoded, &record); err != nil {
		return nil, fmt.Errorf("decode the rights of a user: %w", err)
	}
	return parseRights(record)
}

// authorizeCommand is the only decision on a user's commands, whichever way they arrive.
func (a *Account) authorizeCommand(cmd *command.Command, args [][]byte) error {
	verdict := acl.Allowed
	switch {
	case !a.roleAllows[cmd.ID]:
		verdict = acl.CommandDenied
	case a.rules == nil:
		return nil
	case !cmd.Has(command.NoAuth) && cmd.FullName != "shardstream": // Each request of a shard stream names its own user.
		verdict = a.rules.CheckCommand(cmd, args)
	}
	switch verdict {
	case acl.CommandDenied:
		return NewCommandDenial(a.record.Name, cmd.FullName)
	case acl.KeyDenied:
		return command.Denial{Reason: "No permissions to access a key"}
	case acl.ChannelDenied:
		return command.Denial{Reason: "No permissions to access a channel"}
	default:
	}
	// ONCE may replay a stored reply without running its command.
	if wrapped, wrappedArgs := cmd.UnwrapOnce(args); wrapped != cmd {
		return a.authorizeCommand(wrapped, wrappedArgs)
	}
	return nil
}

// NewCommandDenial answers a user that may not run a command with any arguments.
func NewCommandDenial(user, commandName string) error {
	return command.Denial{Reason: fmt.Sprintf("User %s has no permissions to run the '%s' command", user, commandName)}
}
