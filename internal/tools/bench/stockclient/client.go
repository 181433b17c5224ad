// Package stockclient carries the benchmark's traffic through go-redis.
package stockclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
)

// evalKeyIndex is the index of the first key in an EVALSHA command.
const evalKeyIndex = 3

// Name selects this client in the benchmark's configuration.
const Name = "go-redis"

// Config holds the only options that differ from the defaults of go-redis, besides the credentials and RESP2.
type Config struct {
	// Routers each get a standalone client. Without any, one cluster client connects to the nodes.
	Routers []string
	// PoolSize is 0 for the default.
	PoolSize          int
	ReadsFromReplicas bool
}

// The report counts the failures that go-redis would log.
var disableLogging = sync.OnceFunc(logging.Disable)

// Connect returns a client that is closed when ctx ends.
func Connect(ctx context.Context, cluster *admin.Client, config Config) traffic.ExternalClient {
	disableLogging()
	options := redis.UniversalOptions{
		Addrs: cluster.ListSeeds(), Protocol: resp.Protocol2, PoolSize: config.PoolSize, ReadOnly: config.ReadsFromReplicas,
		Username: cluster.Credentials.User, Password: cluster.Credentials.Password, TLSConfig: cluster.Credentials.TLS,
	}
	var observer connectionObserver
	newClient := func(options *redis.Options) *redis.Client {
		options.Limiter = &observer
		return redis.NewClient(options)
	}
	var clients []redis.UniversalClient
	for _, address := range config.Routers {
		options.Addrs = []string{address}
		clients = append(clients, newClient(options.Simple()))
	}
	if len(clients) == 0 {
		clusterOptions := options.Cluster()
		clusterOptions.NewClient = newClient
		clients = append(clients, redis.NewClusterClient(clusterOptions))
	}
	for _, client := range clients {
		context.AfterFunc(ctx, func() { _ = client.Close() })
	}
	return func(ctx context.Context, encodedCommands []byte, handleReplies traffic.ReplyHandler) *traffic.ExternalFailure {
		earlierErrorCount := observer.errorCount.Load()
		err := runOperation(ctx, clients[rand.IntN(len(clients))], encodedCommands, handleReplies)
		if err == nil {
			return nil
		}
		// go-redis resends a command after a connection error, so its last error says nothing about such an earlier attempt.
		reason, isUnexecuted := classifyError(err)
		return &traffic.ExternalFailure{Err: err, Reason: reason, IsUnexecuted: isUnexecuted && observer.errorCount.Load() == earlierErrorCount}
	}
}

func runOperation(ctx context.Context, client redis.UniversalClient, encodedCommands []byte, handleReplies traffic.ReplyHandler) error {
	commands, err := decodeCommands(ctx, encodedCommands)
	switch {
	case err != nil:
		return err
	case commands[0].Name() == "unwatch":
		// UNWATCH and WATCH precede the reads. go-redis sends both itself.
		var keys []string
		for _, key := range commands[1].Args()[1:] {
			keys = append(keys, key.(string))
		}
		return client.Watch(ctx, func(tx *redis.Tx) error {
			handleReplies(nil)
			return runWatchedTransaction(ctx, tx, commands[2:], handleReplies)
		}, keys...)
	case len(commands) == 1:
		_ = client.Process(ctx, commands[0]) // The command holds the error.
	default:
		_ = runPipeline(ctx, client.Pipeline(), commands)
	}
	return passReplies("", commands, handleReplies)
}

func runWatchedTransaction(ctx context.Context, tx *redis.Tx, reads []*redis.Cmd, handleReplies traffic.ReplyHandler) error {
	_ = runPipeline(ctx, tx.Pipeline(), reads)
	replies, err := encodeReplies("+OK\r\n+OK\r\n", reads)
	if err != nil {
		return err
	}
	commands, err := decodeCommands(ctx, handleReplies(replies))
	if err != nil || len(commands) == 0 {
		return err
	}
	// go-redis adds MULTI and EXEC itself.
	queued := commands[1 : len(commands)-1]
	prefix := "+OK\r\n" + strings.Repeat("+QUEUED\r\n", len(queued))
	if errors.Is(runPipeline(ctx, tx.TxPipeline(), queued), redis.TxFailedErr) {
		return passReplies(prefix+"*-1\r\n", nil, handleReplies)
	}
	return passReplies(fmt.Sprintf("%s*%d\r\n", prefix, len(queued)), queued, handleReplies)
}

// runPipeline also leaves each result, or error, in its command.
func runPipeline(ctx context.Context, pipeline redis.Pipeliner, commands []*redis.Cmd) error {
	for _, command := range commands {
		_ = pipeline.Process(ctx, command) // It only queues.
	}
	_, err := pipeline.Exec(ctx)
	return err
}

func passReplies(prefix string, commands []*redis.Cmd, handleReplies traffic.ReplyHandler) error {
	replies, err := encodeReplies(prefix, commands)
	if err == nil {
		handleReplies(replies)
	}
	return err
}

// encodeReplies returns prefix and the results of commands in RESP2, or the first error.
func encodeReplies(prefix string, commands []*redis.Cmd) ([]byte, error) {
	var replies resp.Writer
	replies.WriteRaw([]byte(prefix))
	for _, command := range commands {
		value, err := command.Result()
		if err != nil && !errors.Is(err, redis.Nil) {
			return nil, err
		}
		// go-redis does not distinguish a status from a bulk string.
		if status, ok := value.(string); ok && (command.Name() == "set" || command.Name() == "ltrim") {
			replies.WriteSimple(status)
		} else if err := encodeReply(&replies, value); err != nil {
			return nil, err
		}
	}
	return replies.Bytes(), nil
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
