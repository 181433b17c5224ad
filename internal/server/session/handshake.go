// Package session holds the parts of the connection commands that a node and a router share.
package session

import (
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
)

// CompatibleVersion is the Redis version that HELLO and INFO report. Clients
// parse it as three integers and choose their commands by it.
const CompatibleVersion = "7.4.0"

// ErrNoAuth answers a connection that must authenticate first.
const ErrNoAuth = command.Error("NOAUTH Authentication required.")

// ErrHelloNoAuth is ErrNoAuth for HELLO.
const ErrHelloNoAuth = command.Error("NOAUTH HELLO must be called with the client already authenticated, " +
	"otherwise the HELLO <proto> AUTH <user> <pass> option can be used to authenticate the client " +
	"and select the RESP protocol version at the same time")

// ParseAuthUser returns the user of an AUTH command, whose last argument is the password.
func ParseAuthUser(args [][]byte, hasUsers bool) (string, error) {
	user := auth.DefaultUserName
	switch {
	case len(args) > 3:
		return "", command.ErrSyntax
	case len(args) == 3:
		user = string(args[1])
	case !hasUsers:
		return "", command.Error("ERR AUTH <password> called without any password configured for the default user. " +
			"Are you sure your configuration is correct?")
	}
	return user, nil
}

// HelloRequest holds the arguments of HELLO.
type HelloRequest struct {
	Protocol int
	// Credentials is nil, or the user and the password.
	Credentials [][]byte
	Name        []byte
}

// ParseHello returns a request that aliases args.
func ParseHello(args [][]byte, currentProtocol int) (HelloRequest, error) {
	if len(args) == 1 {
		return HelloRequest{Protocol: currentProtocol}, nil
	}
	version, err := command.ParseInt(args[1])
	if err != nil {
		return HelloRequest{}, command.Error("ERR Protocol version is not an integer or out of range")
	}
	if version != resp.Protocol2 && version != resp.Protocol3 {
		return HelloRequest{}, command.Error("NOPROTO unsupported protocol version")
	}
	request := HelloRequest{Protocol: int(version)}
	for options := args[2:]; len(options) > 0; {
		switch {
		case command.IsKeyword(options[0], "auth") && len(options) >= 3:
			request.Credentials, options = options[1:3], options[3:]
		case command.IsKeyword(options[0], "setname") && len(options) >= 2:
			request.Name, options = options[1], options[2:]
		default:
			return HelloRequest{}, command.Errorf("ERR Syntax error in HELLO option '%.128s'", options[0])
		}
	}
	return request, validateClientText("Client names", request.Name)
}

// DescribeServer returns the reply to HELLO.
func DescribeServer(protocol int, connectionID int64, role string) []Field {
	return []Field{
		{"server", "redis"}, {"version", CompatibleVersion}, {"proto", protocol}, {"id", connectionID},
		{"mode", "cluster"}, {"role", role}, {"modules", []string{}},
	}
}

// IsHTTPRequest reports whether a command name is part of an HTTP request, which a web page can send to a loopback port.
func IsHTTPRequest(name []byte) bool {
	return command.IsKeyword(name, "post") || command.IsKeyword(name, "host:")
}
