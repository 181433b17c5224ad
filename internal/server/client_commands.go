package server

import (
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/session"
)

func init() {
	command.RegisterGroup("connection", newContainer("client",
		newCommand("id", 2, 0, newQuery(func(c *client) any { return c.id }), ""),
		newCommand("getname", 2, 0, newQuery(func(c *client) any { return c.profile.GetNameReply() }), ""),
		newCommand("setname", 3, stateful, handleClientSetName, ""),
		newCommand("setinfo", 4, stateful, handleClientSetInfo, ""),
		newCommand("info", 2, 0, newQuery(func(c *client) any { return session.DescribeClients(&c.profile.Identity) }), ""),
		markLinear("the connections", newCommand("list", 2, command.Admin|stateful, handleClientList, "Filters are not supported.")),
		markLinear("the connections", newCommand("kill", 4, command.Admin|stateful, handleClientKill, "Takes one filter: ID, ADDR or USER.")),
		newCommand("tracking", -3, stateful, handleClientTracking,
			"Requires RESP3. BCAST, PREFIX, REDIRECT and NOLOOP are not supported."),
		newCommand("caching", 3, stateful, handleClientCaching, ""),
		newCommand("no-evict", 3, 0, replyOK, "Has no effect."),
		newCommand("no-touch", 3, 0, replyOK, "Has no effect."),
		newCommand("capa", -3, 0, replyOK, "Has no effect."),
	))
}

// clientProfile is the part of a connection that other goroutines read.
type clientProfile struct {
	session.Identity
}

func handleClientSetName(c *client, args [][]byte) error {
	err := c.profile.SetName(args[2])
	if err != nil {
		return err
	}
	return replyOK(c, nil)
}

func handleClientSetInfo(c *client, args [][]byte) error {
	err := c.profile.SetInfo(args[2], args[3])
	if err != nil {
		return err
	}
	c.updateLibrary()
	return replyOK(c, nil)
}

func (s *Server) listIdentities() (identities []*session.Identity) {
	for _, c := range s.listClients() {
		identities = append(identities, &c.profile.Identity)
	}
	return identities
}

func handleClientList(c *client, _ [][]byte) error {
	return c.reply(session.DescribeClients(c.server.listIdentities()...))
}

func handleClientKill(c *client, args [][]byte) error {
	killedCount, err := c.profile.KillOthers(c.server.listIdentities(), args[2], args[3])
	if err != nil {
		return err
	}
	return c.reply(killedCount)
}
