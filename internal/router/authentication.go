package router

import (
	"context"
	"net"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const errRemoteWithoutUsers = command.Error("DENIED the cluster has no users, so this router serves only clients on loopback")

// fetchAnonymousRole asks a node what a client without credentials may do.
func (r *Router) fetchAnonymousRole(ctx context.Context) error {
	result, err := r.shards.Execute(ctx, shardclient.Request{Mode: wire.ModePing, Deadline: time.Now().Add(r.config.RequestTimeout)})
	role := auth.RoleNone
	if err == nil {
		role, err = auth.ParseRole(string(result.Detail))
	}
	if err != nil && !result.IsDenied {
		return err
	}
	if r.anonymousRole.Swap(&role) == nil && role == auth.RoleNone {
		for _, c := range r.listConnections() {
			c.socket.Wake()
		}
	}
	return nil
}

// restrictEarlyConnection gives a connection that has preceded the router's knowledge of users the limits before AUTH.
func (c *connection) restrictEarlyConnection() {
	if c.isRoleKnown {
		return
	}
	if role := c.router.anonymousRole.Load(); role != nil && *role == auth.RoleNone {
		c.resetAuthentication()
	}
}

// resetAuthentication gives the connection the rights of a new one, if the router knows them.
func (c *connection) resetAuthentication() {
	role := c.router.anonymousRole.Load()
	c.dropPrincipal()
	c.userTimeout = wire.ClientTimeout{}
	defer c.updateTimeoutPolicy()
	c.isRoleKnown = role != nil && (*role == auth.RoleNone || c.isOnLoopback())
	if c.isRoleKnown && *role != auth.RoleNone {
		c.grantRole(auth.DefaultUserName, *role)
		return
	}
	c.role, c.parser.Limits, c.socket.MayReadAhead = auth.RoleNone, clientconn.UnauthenticatedLimits, false
	c.identity.User.Store("")
	if role == nil && c.isOnLoopback() {
		c.parser.Limits = clientconn.AuthenticatedLimits // The client may turn out to need no credentials.
	} else {
		c.router.unauthenticated.Add(&c.socket, c.router.config.AuthTimeout)
	}
}

func (c *connection) isOnLoopback() bool { return c.socket.RemoteAddr().(*net.TCPAddr).IP.IsLoopback() }

// resolveAnonymousRole reports whether the connection's rights are known by now. Otherwise it takes over the command args.
func (c *connection) resolveAnonymousRole(args [][]byte) (isKnown bool) {
	hasRole := c.router.anonymousRole.Load() != nil
	c.resetAuthentication()
	switch {
	case c.isRoleKnown:
	case hasRole && !c.isOnLoopback():
		// Nodes without users listen only on loopback, and a router must not expose them.
		c.rejectCommand(errRemoteWithoutUsers)
		c.isDraining = true
	default:
		_ = c.startTask(args, func(ctx context.Context, args [][]byte) taskResult { // It returns nil for the sake of handlers.
			err := c.router.fetchAnonymousRole(ctx)
			return func() error {
				// Later commands could depend on this one, which may be MULTI.
				c.isDraining = c.isDraining || err != nil
				c.deferCommand(args)
				return err
			}
		})
	}
	return c.isRoleKnown
}

func (c *connection) grantRole(user string, role auth.Role) {
	c.router.unauthenticated.Remove(&c.socket)
	c.role, c.parser.Limits, c.socket.MayReadAhead = role, clientconn.AuthenticatedLimits, true
	c.identity.User.Store(user)
}

// holdPrincipal makes the connection act as the user of credentials, and closes it when a reload revokes them.
func (c *connection) holdPrincipal(credentials shardclient.Principal, role auth.Role) {
	c.dropPrincipal()
	credentials.Role, c.isRoleKnown = role.String(), true
	c.principal, c.releasePrincipal = c.router.shards.HoldPrincipal(credentials, c.socket.KillAfterReplies)
	c.grantRole(credentials.Username, role)
}

func (c *connection) dropPrincipal() {
	if c.principal != nil {
		c.releasePrincipal()
		c.principal, c.releasePrincipal = nil, nil
	}
}

// authenticateUser is the body of a task that has a node check the credentials, and continues with onSuccess.
func (c *connection) authenticateUser(ctx context.Context, user string, password []byte, onSuccess taskResult) taskResult {
	if user == "" {
		return failTask(command.Error("WRONGPASS the username is empty"))
	}
	principal, description, err := c.router.shards.Authenticate(ctx, user, string(password))
	if err != nil {
		return failTask(err)
	}
	roleName, library, _ := strings.Cut(string(description.Detail), " ")
	role, err := auth.ParseRole(roleName)
	if err != nil {
		return failTask(command.Errorf("ERR %v; upgrade the router", err))
	}
	return func() error {
		c.router.declaredLibraries.Store(user, library)
		previous := c.principal
		if c.holdPrincipal(*principal, role); c.principal != previous && len(c.subscriptions) > 0 {
			c.restartSubscriptions()
		}
		c.userTimeout = description.ClientTimeout
		c.updateTimeoutPolicy()
		return onSuccess()
	}
}

// addRevocationCheck asks a node about the user before an operator's command that the router answers itself.
// The command still runs if no node answers, because operators need it in an outage.
func addRevocationCheck(handle handler) handler {
	return func(c *connection, cmd *command.Command, args [][]byte) error {
		if c.principal == nil {
			return handle(c, cmd, args)
		}
		return c.startTask(args, func(ctx context.Context, args [][]byte) taskResult {
			isRevoked, err := c.router.shards.IsRevoked(ctx, c.principal)
			isCancelled := ctx.Err() != nil && err != nil
			return func() error {
				if isRevoked || isCancelled {
					c.handleDenial()
					return err
				}
				return handle(c, cmd, args)
			}
		})
	}
}

// handleDenial closes a connection whose rights the nodes have revoked, as they close their own.
func (c *connection) handleDenial() {
	c.isDraining = true
	if r := c.router; c.principal == nil && r.anonymousRole.Swap(nil) != nil {
		go func() { _ = r.waitUntilReady(r.lifetime) }() // watchSeeds returns its error.
	}
}
