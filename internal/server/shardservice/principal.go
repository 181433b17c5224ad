package shardservice

import (
	"cmp"
	"context"

	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// principal holds the credentials of a Login. The zero value has none. Only the owner of the stream's connection uses it.
type principal struct {
	user, password string
	role           auth.Role
	// session is nil while the credentials are not accepted.
	session context.Context
}

func newPrincipal(login wire.Login) *principal {
	return &principal{user: cmp.Or(login.Username, auth.DefaultUserName), password: login.Password}
}

// renewSession checks the credentials again after a refusal, and after a reload of the users that has changed them.
func (p *principal) renewSession(host Host) (err error) {
	if p.session == nil || p.session.Err() != nil {
		p.role, p.session, err = host.OpenSession(p.user, p.password)
	}
	return err
}
