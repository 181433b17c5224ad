package shardservice

import (
	"cmp"
	"net"

	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// principal holds the credentials of a Login. The zero value has none. Only the owner of the stream's connection uses it.
type principal struct {
	user, password string
	// session is nil while the credentials are not accepted.
	session *auth.Session
}

func newPrincipal(login wire.Login) *principal {
	return &principal{user: cmp.Or(login.Username, auth.DefaultUserName), password: login.Password}
}

// renewSession checks the credentials again after a refusal, and after their revocation.
func (p *principal) renewSession(host Host, routerAddress net.Addr) (err error) {
	if p.session == nil || p.session.GetRole() == auth.RoleNone {
		p.session, err = host.OpenSession(p.user, p.password, routerAddress)
	}
	return err
}
