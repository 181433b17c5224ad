package shardservice

import (
	"cmp"
	"context"
	"fmt"

	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// principalBytes estimates a principal with the longest name and its entry in a map.
const principalBytes = 256

// principal holds the credentials of a Login. The zero value has none. Only the owner of the stream's connection uses it.
type principal struct {
	user         string
	passwordHash auth.PasswordHash
	// expectedRole is auth.RoleNone if the login accepts any.
	expectedRole, role auth.Role
	// session is nil while the credentials are not accepted.
	session context.Context
}

// Opener describes the user who has opened a stream.
type Opener struct {
	Role auth.Role
	// Session is as in Host.OpenSession.
	Session context.Context
}

func (st *stream) handleLogin(body []byte) error {
	var login wire.Login
	err := login.Decode(body)
	if err != nil || login.Index == 0 {
		return err
	}
	p := &principal{user: cmp.Or(login.Username, auth.DefaultUserName), passwordHash: auth.HashPassword(login.Password)}
	if len(p.user) > auth.MaxUserNameBytes {
		p.user = "(too long)" // It is no valid name either.
	}
	if login.Role != "" {
		p.expectedRole, err = auth.ParseRole(login.Role)
	}
	st.principals[login.Index] = p
	return err
}

// renewSession checks the credentials again after a refusal, and after a reload of the users that has changed them.
func (p *principal) renewSession(host Host) (err error) {
	if p.session == nil || p.session.Err() != nil {
		p.role, p.session, err = host.OpenSession(p.user, p.passwordHash)
	}
	return err
}

// selectRole returns the lower of the user's role and that of the login, because nodes disagree while a change is rolled out.
// A ping fails instead, so that the router closes the user's connections.
func (p *principal) selectRole(mode wire.Mode) (auth.Role, error) {
	switch {
	case p.expectedRole == auth.RoleNone || p.expectedRole == p.role:
		return p.role, nil
	case mode == wire.ModePing:
		return auth.RoleNone, fmt.Errorf("WRONGPASS the role of the user %s has changed from %s to %s; authenticate again", p.user, p.expectedRole, p.role)
	default:
		return min(p.role, p.expectedRole), nil
	}
}

// watchSession makes session the one that keeps the stream open.
func (st *stream) watchSession(session context.Context) {
	st.session, st.stopSessionWatch = session, context.AfterFunc(session, st.conn.Wake)
}

// replaceEndedSession keeps the stream open while any of its logins is valid, because all users of a router share it.
func (st *stream) replaceEndedSession() error {
	if st.session.Err() == nil {
		return nil
	}
	for index, p := range st.principals {
		if index != 0 && p.renewSession(st.service.config.Host) == nil {
			st.watchSession(p.session)
			return nil
		}
	}
	return fmt.Errorf("the stream's user is revoked, and none of its %d logins is valid", len(st.principals)-1)
}
