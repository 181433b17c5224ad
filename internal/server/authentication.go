package server

import (
	"context"
	"net"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/clientconn"
)

const errWrongPassword = command.Error("WRONGPASS invalid username-password pair or user is disabled.")

func (c *client) isAuthenticated() bool { return c.user.GetRole() != auth.RoleNone }

// resetAuthentication gives the connection the rights of a new one.
func (c *client) resetAuthentication() {
	c.endSession()
	if c.server.config.Users == nil {
		c.grantSession(auth.GetOperatorSession())
		return
	}
	// RESET does not extend the time of a connection that has not authenticated.
	if c.authTimer == nil {
		c.authTimer = time.AfterFunc(c.server.config.AuthTimeout, c.socket.Kill)
	}
	c.user, *c.inputLimits, c.socket.MayReadAhead = auth.GetUnauthenticatedSession(), clientconn.UnauthenticatedLimits, false
	c.replies.userName = ""
	c.profile.User.Store("")
}

func (c *client) grantSession(user *auth.Session) {
	if c.authTimer != nil {
		c.authTimer.Stop()
		c.authTimer = nil
	}
	c.user, *c.inputLimits, c.socket.MayReadAhead = user, clientconn.AuthenticatedLimits, true
	c.replies.userName = user.GetUserName()
	c.profile.User.Store(user.GetUserName())
	c.updateLibrary()
}

func (s *Server) openSession(name, password string, clientAddress net.Addr) (*auth.Session, error) {
	user := s.config.Users.OpenSession(name, password)
	if user == nil || user.GetUserName() != name {
		s.counters.FailedAuthCount.Add(1)
		s.failedLogins.RecordFailure(name, s.config.Users.HasUser(name), clientAddress.String())
		return nil, errWrongPassword
	}
	return user, nil
}

func authenticate(c *client, name string, password []byte) error {
	user, err := c.server.openSession(name, string(password), c.socket.RemoteAddr())
	if err != nil {
		return err
	}
	// A pending command may still be forwarded, which must happen in the name of its own user.
	c.replies.resolvePendingReplies()
	c.grantSession(user)
	c.watchSession()
	return nil
}

// watchSession closes the connection when its password is revoked, and wakes it when its user changes.
func (c *client) watchSession() {
	c.endSession()
	c.watchedAccount = c.user.GetAccount()
	stopKill, stopWake := context.AfterFunc(c.user.Lifetime, c.socket.Kill), context.AfterFunc(c.watchedAccount.Validity, c.socket.Wake)
	c.stopSessionWatch = func() {
		stopKill()
		stopWake()
	}
}

// endSession undoes watchSession.
func (c *client) endSession() {
	if c.stopSessionWatch != nil {
		c.stopSessionWatch()
		c.stopSessionWatch, c.watchedAccount = nil, nil
	}
}

// hasLostSubscription reports whether a change of the user forbids a subscription. Valkey closes such a connection too.
func (c *client) hasLostSubscription() bool {
	if c.watchedAccount == nil || c.watchedAccount == c.user.GetAccount() {
		return false
	}
	c.watchSession()
	for channel := range c.subscriptions {
		args := [][]byte{[]byte("ssubscribe"), []byte(channel)}
		if c.user.Authorize(command.FindByFullName(args[0]), args) != nil {
			return true
		}
	}
	return false
}
