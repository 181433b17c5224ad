package auth

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/catalog"
)

// DefaultUserName is the user of an AUTH command that gives only a password.
const DefaultUserName = "default"

// credential is what a session is authenticated with.
type credential struct {
	name         string
	role         Role
	passwordHash [sha256.Size]byte
}

// accountTable is immutable once it is published.
type accountTable struct {
	accounts map[string]*Account
	sessions map[credential]*Session
	digest   string
}

// Users is the current set of accounts, and is safe for concurrent use. A nil *Users disables authentication.
type Users struct {
	table atomic.Pointer[accountTable]

	// mutex guards the sources of table.
	mutex        sync.Mutex
	fileAccounts map[string]*Account
	// published holds the section catalog.Users. publishedAccounts is nil while that is empty.
	published         catalog.Catalog
	publishedAccounts map[string]*Account
	// hasFileChanged is set by a change of the file that follows that of published.
	hasFileChanged bool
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

// replaceAccounts takes the accounts of the users file.
func (u *Users) replaceAccounts(accounts map[string]*Account) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.hasFileChanged = u.hasFileChanged || computeDigest(accounts) != computeDigest(u.fileAccounts)
	u.fileAccounts = accounts
	u.updateTable()
}

// updateTable gives each session its user's current account, and revokes the others.
func (u *Users) updateTable() {
	previous, next := u.table.Load(), &accountTable{accounts: u.selectAccounts(), sessions: map[credential]*Session{}}
	for name, account := range next.accounts {
		if kept := previous.accounts[name]; kept != nil && kept.record == account.record {
			account, next.accounts[name] = kept, kept
		} else if account.Validity.Err() != nil {
			account, _ = parseAccount(account.record) // The record has been parsed before.
			next.accounts[name] = account
		}
		for _, hash := range account.passwordHashes {
			key := credential{name, account.Role, hash}
			if next.sessions[key] = previous.sessions[key]; next.sessions[key] == nil {
				next.sessions[key] = NewSession(account)
			}
			next.sessions[key].SetAccount(account)
		}
	}
	next.digest = computeDigest(next.accounts)
	u.table.Store(next)
	for key, session := range previous.sessions {
		if next.sessions[key] == nil {
			session.revokeRights()
		}
	}
	for name, account := range previous.accounts {
		if next.accounts[name] != account {
			account.invalidate()
		}
	}
}

func computeDigest(accounts map[string]*Account) string {
	shared := maps.Clone(accounts)
	maps.DeleteFunc(shared, func(_ string, account *Account) bool { return account.record.IsLocal })
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Append(nil, shared))) // Package fmt sorts the keys of a map.
}

// GetDigest returns a hash of all users but the local ones, or "" without authentication.
func (u *Users) GetDigest() string {
	if u == nil {
		return ""
	}
	return u.table.Load().digest
}

// HasUser reports whether name may be logged.
func (u *Users) HasUser(name string) bool { return u != nil && u.table.Load().accounts[name] != nil }

// Authenticate returns the role of the named user, or RoleNone if the name or
// the password is wrong. Without authentication everyone is an operator.
func (u *Users) Authenticate(name, password string) Role {
	if session := u.OpenSession(name, password); session != nil {
		return session.GetRole()
	}
	return RoleNone
}

// OpenSession is Authenticate for a connection that stays open. It returns nil if the name or the password is wrong.
func (u *Users) OpenSession(name, password string) *Session {
	if u == nil {
		return GetOperatorSession()
	}
	// An unknown name takes the same path, so timing does not reveal which names exist.
	table := u.table.Load()
	account := table.accounts[name]
	if account == nil {
		account = GetUnauthenticatedSession().GetAccount()
	}
	hash := sha256.Sum256([]byte(password))
	if subtle.ConstantTimeCompare(hash[:], account.passwordHashes[0][:])|subtle.ConstantTimeCompare(hash[:], account.passwordHashes[1][:]) != 1 {
		return nil
	}
	return table.sessions[credential{name, account.Role, hash}]
}

// AssumeSession returns the rights of a user that a peer has authenticated. An unknown user has none.
func (u *Users) AssumeSession(name string) *Session {
	if u == nil {
		return GetOperatorSession()
	}
	table := u.table.Load()
	if account := table.accounts[name]; account != nil {
		return table.sessions[credential{name, account.Role, account.passwordHashes[0]}]
	}
	return newPermanentSession(name, RoleNone)
}

func readAccounts(path string) (map[string]*Account, error) {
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

func buildAccounts(records catalog.UserList) (map[string]*Account, error) {
	if len(records) == 0 {
		return nil, errors.New("no user is defined")
	}
	accounts := make(map[string]*Account, len(records))
	for index, record := range records {
		if slices.ContainsFunc(records[:index], func(earlier catalog.User) bool { return earlier.Name == record.Name }) {
			return nil, fmt.Errorf("user %q is defined twice", record.Name)
		}
		account, err := parseAccount(record)
		if err != nil {
			return nil, err
		}
		accounts[record.Name] = account
	}
	return accounts, nil
}
