package auth

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/redis/command"
)

// Session holds the current rights of all connections with one user and password. It implements command.Authorizer.
type Session struct {
	// Lifetime ends when the user or the password is removed, or the role changes. The session then has no rights.
	Lifetime context.Context

	revoke  context.CancelFunc
	account atomic.Pointer[Account]
}

// NewSession returns a session with the rights of account.
func NewSession(account *Account) *Session {
	s := &Session{}
	s.Lifetime, s.revoke = context.WithCancel(context.Background())
	s.account.Store(account)
	return s
}

// GetOperatorSession returns the session of every client of a cluster without users.
var GetOperatorSession = sync.OnceValue(func() *Session { return newPermanentSession(DefaultUserName, RoleOperator) })

// GetUnauthenticatedSession returns the session of a connection that has yet to authenticate.
var GetUnauthenticatedSession = sync.OnceValue(func() *Session { return newPermanentSession("", RoleNone) })

// newPermanentSession uses contexts that never end, because simulated processes share package variables.
func newPermanentSession(name string, role Role) *Session {
	account := newAccount(catalog.User{Name: name}, role)
	s := NewSession(account)
	s.Lifetime, account.Validity = context.Background(), context.Background()
	return s
}

// GetAccount returns the current revision of the user.
func (s *Session) GetAccount() *Account { return s.account.Load() }

// SetAccount changes the rights of a session that does not belong to a Users.
func (s *Session) SetAccount(account *Account) { s.account.Store(account) }

// revokeRights also ends Lifetime.
func (s *Session) revokeRights() {
	account := newAccount(catalog.User{Name: s.GetUserName()}, RoleNone)
	account.invalidate()
	s.account.Store(account)
	s.revoke()
}

// GetRole returns the current role.
func (s *Session) GetRole() Role { return s.GetAccount().Role }

// GetUserName implements command.Authorizer.
func (s *Session) GetUserName() string { return s.GetAccount().record.Name }

// Authorize implements command.Authorizer.
func (s *Session) Authorize(cmd *command.Command, args [][]byte) error {
	return s.GetAccount().authorizeCommand(cmd, args)
}

// MayReadEveryKey implements command.Authorizer.
func (s *Session) MayReadEveryKey() bool {
	a := s.GetAccount()
	return a.Role.Includes(RoleReadOnly) && (a.rules == nil || a.rules.AllowsReadingEveryKey())
}

// MayReadKey filters the results of a command that has passed Authorize, and reveals keys that no argument names.
func (s *Session) MayReadKey(key []byte) bool {
	a := s.GetAccount()
	return a.Role.Includes(RoleReadOnly) && (a.rules == nil || a.rules.AllowsReadingKey(key))
}
