package server

import "strings"

// Some replies depend on the client's library, because each mishandles others. See docs/design/clients.md.

// isLibrary compares LIB-NAME without the suffix in parentheses that frameworks add.
func (c *client) isLibrary(name string) bool {
	actual, _, _ := strings.Cut(c.profile.libraryName.get(), "(")
	return actual == name
}

func (c *client) isValkeyGo() bool { return c.isLibrary("valkey") || c.isLibrary("rueidis") }

// mayBePHPRedis relies on phpredis sending neither HELLO nor its name, and no pipeline to a cluster.
func (c *client) mayBePHPRedis() bool {
	return !c.hasSentHello && !c.hasPipelined && c.profile.libraryName.get() == ""
}
