// Package goredis carries the benchmark's traffic through a go-redis cluster client.
package goredis

import (
	"context"
	"errors"
	"fmt"

	"github.com/redis/go-redis/v9"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/tools/bench"
	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
)

// evalKeyIndex is the index of the first key in an EVALSHA command.
const evalKeyIndex = 3

// Connect returns a client that is closed when ctx ends. It has the default routing and retries of go-redis.
func Connect(ctx context.Context, cluster *admin.Client, config bench.Config) traffic.ExternalClient {
	client := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: cluster.ListSeeds(), Protocol: 2, PoolSize: config.ConnectionCount, ReadOnly: config.ReadsFromReplicas,
		Username: cluster.Credentials.User, Password: cluster.Credentials.Password, TLSConfig: cluster.Credentials.TLS,
	})
	context.AfterFunc(ctx, func() { _ = client.Close() })
	return func(ctx context.Context, encodedCommands []byte) ([]byte, error) {
		commands, err := decodeCommands(ctx, encodedCommands)
		if err != nil {
			return nil, err
		}
		sendCommands(ctx, client, commands)
		var replies resp.Writer
		for _, command := range commands {
			value, err := command.Result()
			if err != nil && !errors.Is(err, redis.Nil) {
				return nil, err
			}
			// go-redis does not distinguish a status from a bulk string.
			if status, ok := value.(string); ok && command.Name() == "set" {
				replies.WriteSimple(status)
			} else if err := encodeReply(&replies, value); err != nil {
				return nil, err
			}
		}
		return replies.Bytes(), nil
	}
}

// sendCommands leaves each result, or error, in its command.
func sendCommands(ctx context.Context, client *redis.ClusterClient, commands []*redis.Cmd) {
	if len(commands) == 1 {
		_ = client.Process(ctx, commands[0])
		return
	}
	_, _ = client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
		for _, command := range commands {
			_ = pipeline.Process(ctx, command)
		}
		return nil
	})
}

func decodeCommands(ctx context.Context, data []byte) (commands []*redis.Cmd, err error) {
	var arguments []any
	for len(data) > 0 {
		token, consumed, err := resp.ParseToken(data)
		if err != nil {
			return nil, err
		}
		if data = data[consumed:]; token.Kind == resp.KindArray {
			arguments = make([]any, 0, token.Integer)
			continue
		}
		if arguments = append(arguments, string(token.Bytes)); len(arguments) == cap(arguments) {
			command := redis.NewCmd(ctx, arguments...)
			if command.Name() == "evalsha" {
				command.SetFirstKeyPos(evalKeyIndex)
			}
			commands = append(commands, command)
		}
	}
	return commands, nil
}

func encodeReply(replies *resp.Writer, reply any) error {
	switch value := reply.(type) {
	case nil:
		replies.WriteNull()
	case string:
		replies.WriteBulkString(value)
	case int64:
		replies.WriteInt(value)
	case []any:
		replies.WriteArrayHeader(len(value))
		for _, element := range value {
			if err := encodeReply(replies, element); err != nil {
				return err
			}
		}
	default:
		return fmt.Errorf("go-redis returned %v of the unexpected type %T", value, value)
	}
	return nil
}
