package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/server/compat"
)

// DefaultUserName is the user of an AUTH command that gives only a password.
const DefaultUserName = "default"

// MaxUserNameBytes bounds the name of a user.
const MaxUserNameBytes = 64

var userNamePattern = regexp.MustCompile(fmt.Sprintf(`^[A-Za-z0-9._-]{1,%d}$`, MaxUserNameBytes))

// PasswordHash is the form in which a process keeps a password. The users file has it with a salt.
type PasswordHash = [sha256.Size]byte

// HashPassword returns the hash of password.
func HashPassword(password string) PasswordHash { return sha256.Sum256([]byte(password)) }

// saltSeparator follows the salt of a hash in the users file.
const saltSeparator = ":"

// addSalt returns the stored form of hash.
func addSalt(salt string, hash PasswordHash) [sha256.Size]byte {
	// An unknown user has no salt, and must take as long.
	salted := sha256.Sum256(hex.AppendEncode([]byte(salt), hash[:]))
	if salt == "" {
		return hash
	}
	return salted
}

type account struct {
	role Role
	// passwordHashes has the current and the old password's hash, which are equal outside a rotation.
	passwordHashes [2][sha256.Size]byte
	// salts has the salt of each hash, or "".
	salts   [2]string
	library string
	// timeout is 0 unless the user has declared one.
	timeout               time.Duration
	timeoutCoversPipeline bool
}

// String is the input of the digest. Without a timeout it equals that of 0.6.0, so an upgrade reports no difference between nodes.
func (a account) String() string {
	text := fmt.Sprintf("{%d %v}%s", a.role, a.passwordHashes, a.library)
	if a.timeout != 0 {
		text += fmt.Sprintf(" %v %v", a.timeout, a.timeoutCoversPipeline)
	}
	return text
}

// credential is what a session is authenticated with.
type credential struct {
	name         string
	role         Role
	passwordHash [sha256.Size]byte
}

// validity ends when a reload removes its credential.
type validity struct {
	context.Context
	revoke context.CancelFunc
}

// accountTable is immutable once it is published.
type accountTable struct {
	accounts   map[string]account
	validities map[credential]validity
	digest     string
}

// Users is the current set of accounts, and is safe for concurrent use. A nil *Users disables authentication.
type Users struct {
	table atomic.Pointer[accountTable]
}

// LoadUsers reads the users file at path. An empty path returns nil.
func LoadUsers(path string) (*Users, error) {
	if path == "" {
		return nil, nil
	}
	accounts, err := readAccounts(path)
	if err != nil {
		return nil, err
	}
	users := &Users{}
	users.table.Store(&accountTable{})
	users.replaceAccounts(accounts)
	return users, nil
}

// replaceAccounts revokes the credentials that accounts lacks. Calls must not be concurrent.
func (u *Users) replaceAccounts(accounts map[string]account) {
	previous, next := u.table.Load(), &accountTable{accounts: accounts, validities: map[credential]validity{}}
	for name, account := range accounts {
		for _, hash := range slices.Compact(account.passwordHashes[:]) {
			key := credential{name, account.role, hash}
			v, isKept := previous.validities[key]
			if !isKept {
				v.Context, v.revoke = context.WithCancel(context.Background())
			}
			next.validities[key] = v
		}
	}
	next.digest = fmt.Sprintf("%.16x", sha256.Sum256(fmt.Append(nil, accounts))) // Package fmt sorts the keys of a map.
	u.table.Store(next)
	for key, v := range previous.validities {
		if _, isKept := next.validities[key]; !isKept {
			v.revoke()
		}
	}
}

// GetDigest returns a hash of the names, roles, passwords and libraries, or "" without authentication.
func (u *Users) GetDigest() string {
	if u == nil {
		return ""
	}
	return u.table.Load().digest
}

// GetLibrary returns the client library that the named user has declared, or "".
func (u *Users) GetLibrary(name string) string {
	if u == nil {
		return ""
	}
	return u.table.Load().accounts[name].library
}

// Authenticate returns the role of the named user, or RoleNone if the name or
// the password is wrong. Without authentication everyone is an operator.
func (u *Users) Authenticate(name, password string) Role {
	role, _ := u.OpenSession(name, password)
	return role
}

// OpenSession is Authenticate for a connection that stays open. Unless the role is RoleNone, session
// ends when a reload removes the user or this password, or changes the role.
func (u *Users) OpenSession(name, password string) (role Role, session context.Context) {
	return u.OpenHashedSession(name, HashPassword(password))
}

// OpenHashedSession is OpenSession for the hash of the password.
func (u *Users) OpenHashedSession(name string, hash PasswordHash) (role Role, session context.Context) {
	if u == nil {
		return RoleOperator, context.Background()
	}
	// An unknown name takes the same path, so timing does not reveal which names exist.
	table := u.table.Load()
	account := table.accounts[name]
	for index, salt := range account.salts {
		if stored := addSalt(salt, hash); subtle.ConstantTimeCompare(stored[:], account.passwordHashes[index][:]) == 1 {
			return account.role, table.validities[credential{name, account.role, stored}].Context
		}
	}
	return RoleNone, nil
}

func readAccounts(path string) (map[string]account, error) {
	file, err := readUsersFile(path)
	if err != nil {
		return nil, err
	}
	accounts, err := buildAccounts(file.Users)
	if err != nil {
		return nil, fmt.Errorf("users file %s: %w", path, err)
	}
	return accounts, nil
}

func buildAccounts(records []userRecord) (map[string]account, error) {
	if len(records) == 0 {
		return nil, errors.New("no user is defined")
	}
	accounts := make(map[string]account, len(records))
	for _, record := range records {
		if !userNamePattern.MatchString(record.Name) {
			return nil, fmt.Errorf("user name %q does not match %s", record.Name, userNamePattern)
		}
		if _, isDuplicate := accounts[record.Name]; isDuplicate {
			return nil, fmt.Errorf("user %q is defined twice", record.Name)
		}
		role, err := ParseRole(record.Role)
		if err != nil {
			return nil, fmt.Errorf("user %q: %w", record.Name, err)
		}
		if libraries := compat.ListLibraries(); record.Library != "" && !slices.Contains(libraries, record.Library) {
			return nil, fmt.Errorf("user %q: library %q is unknown, expected one of %s",
				record.Name, record.Library, strings.Join(libraries, ", "))
		}
		parsed := account{role: role, library: record.Library, timeoutCoversPipeline: record.TimeoutCoversPipeline}
		if parsed.timeout, err = record.parseTimeout(); err != nil {
			return nil, fmt.Errorf("user %q: %w", record.Name, err)
		}
		for index, field := range []struct{ key, text string }{
			{"password_sha256", record.PasswordSHA256}, {"old_password_sha256", cmp.Or(record.OldPasswordSHA256, record.PasswordSHA256)},
		} {
			if salt, digits, isSalted := strings.Cut(field.text, saltSeparator); isSalted {
				parsed.salts[index], field.text = salt, digits
			}
			hash, err := hex.DecodeString(field.text)
			if err != nil || len(hash) != sha256.Size {
				return nil, fmt.Errorf("user %q: %s is not %d hexadecimal digits", record.Name, field.key, 2*sha256.Size)
			}
			parsed.passwordHashes[index] = [sha256.Size]byte(hash)
		}
		accounts[record.Name] = parsed
	}
	return accounts, nil
}
