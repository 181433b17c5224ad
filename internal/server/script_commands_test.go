package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// publishInLua contains no space, because the test client splits commands at spaces.
const publishInLua = "local\tcount=redis.call('spublish',KEYS[1],ARGV[1]);"

func subscribeToNews(s *testShard) *testClient {
	subscriber := s.connect()
	subscriber.requireExchange("SSUBSCRIBE {b}news", "*3 $10 ssubscribe $7 {b}news :1")
	return subscriber
}

func TestScriptPublishesOnceAndOnlyIfItCommits(t *testing.T) {
	s := startTestShard(t, Config{})
	subscriber, publisher := subscribeToNews(s), s.connect()
	publisher.requireExchange("EVAL "+publishInLua+"return(count) 1 {b}news 1", ":1")
	require.Contains(t, publisher.call("EVAL "+publishInLua+"error('x') 1 {b}news raised"), "-ERR")
	require.Contains(t, publisher.call("EVAL_RO "+publishInLua+" 1 {b}news read-only"), "not allowed from read-only scripts")
	require.Contains(t, publisher.call("EVAL redis.call('spublish','{c}news','x') 1 {b}news"), "do not hash to the same slot")
	require.Contains(t, s.connect().runInLockstep("EVAL "+publishInLua+" 1 {b}news aborted", "INCRBY {b}k x"), "-EXECABORT")
	// {b} and {k111294} share a slot, so the undeclared key makes the script run again with a second lock.
	publisher.requireExchange("EVAL "+publishInLua+"return(redis.call('incr','{k111294}')) 1 {b}news 2", ":1")
	for range 2 {
		publisher.requireExchange("ONCE {b}token 60 EVAL "+publishInLua+"return(count) 1 {b}news 3", ":1")
	}
	publisher.requireExchange("SPUBLISH {b}news 4", ":1")
	for _, payload := range []string{"1", "2", "3", "4"} {
		subscriber.requireReplies("*3 $8 smessage $7 {b}news $1 " + payload)
	}
}

func TestOnceStoresTheErrorThatAScriptReturnsAfterPublishing(t *testing.T) {
	s := startTestShard(t, Config{})
	subscriber, publisher := subscribeToNews(s), s.connect()
	for range 2 {
		require.Contains(t, publisher.call("ONCE {b}token 60 EVAL "+publishInLua+"return(redis.error_reply('DECLINED')) 1 {b}news 1"), "DECLINED")
	}
	publisher.requireExchange("SPUBLISH {b}news 2", ":1")
	for _, payload := range []string{"1", "2"} {
		subscriber.requireReplies("*3 $8 smessage $7 {b}news $1 " + payload)
	}
}

func TestForwardedScriptPublishes(t *testing.T) {
	s, client, _ := startWatchOnFormerLeader(t, Config{})
	subscriber := subscribeToNews(s)
	require.Contains(t, client.call("EVAL "+publishInLua+"error('failed') 1 {b}news aborted"), "failed")
	client.requireExchange("EVAL "+publishInLua+"return(count) 1 {b}news 1", ":1")
	subscriber.requireReplies("*3 $8 smessage $7 {b}news $1 1")
}

func TestScriptCallsStatelessConnectionCommands(t *testing.T) {
	startTestShard(t, Config{}).connect().requireExchange(
		"EVAL return{redis.call('cluster','keyslot','{b}1'),redis.call('select',0)} 0", "*2 :3300 +OK",
		"CLUSTER KEYSLOT {k111294}", ":3300")
}
