package compat

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

func TestDetectProfile(t *testing.T) {
	for _, test := range []struct {
		name       string
		handshake  Handshake
		behavior   Behavior
		isExpected bool
	}{
		{"go-redis(,go1.26)", Handshake{HasSentHello: true}, IgnoresSubscriptionRedirect, true},
		{"redis-py-async", Handshake{}, OmitsUnwatchAfterError, true},
		{"jedis", Handshake{}, ReadsErrorsAsFalse, false},
		{"phpredis", Handshake{HasPipelined: true}, NeverResendsAfterClusterDown, true},
		{"", Handshake{}, ReadsErrorsAsFalse, true},
		{"", Handshake{}, NeverResendsAfterClusterDown, false},
		{"", Handshake{HasSentHello: true}, ReadsErrorsAsFalse, false},
		{"", Handshake{HasPipelined: true}, ReadsErrorsAsFalse, false},
	} {
		require.Equal(t, test.isExpected, DetectProfile(test.name, test.handshake).Has(test.behavior), "%+v", test)
	}
}

var unnamed, declared = DetectProfile("", Handshake{}), DetectProfile("phpredis", Handshake{})

func TestOnlyTheKindOfAnErrorSelectsThePrefixForPHPRedis(t *testing.T) {
	refusal, unknown := outcome.NewRefusal(outcome.DiskFull), outcome.NewUnknown(outcome.NoAnswer)
	for _, test := range []struct {
		profile Profile
		err     outcome.Error
		prefix  string
	}{
		{Profile{}, refusal, ""},
		{unnamed, refusal, "CLUSTERDOWN: "},
		{unnamed, unknown, ""},
		{declared, unknown, "CLUSTERDOWN: "},
		{declared, outcome.NewFailure(refusal.FormatReply()), ""},
		{declared, outcome.NewRedirect(1, "host:1"), ""},
	} {
		require.Equal(t, test.prefix+test.err.FormatReply(), test.profile.FormatError(test.err))
	}
}

func TestExecErrorLeavesPHPRedisNothingToWaitFor(t *testing.T) {
	rollback, unknown := outcome.NewFailure("EXECABORT text"), outcome.NewUnknown(outcome.NoAnswer).WithDetailf("text")
	pipelined := DetectProfile("", Handshake{HasPipelined: true}).AdaptToTransaction(Transaction{IsPipelined: true})
	for _, test := range []struct {
		profile     Profile
		err         outcome.Error
		queuedCount int
		reply       string
		mustClose   bool
	}{
		{Profile{}, rollback, 2, "-EXECABORT text\r\n", false},
		{Profile{}, unknown, 2, "-UNKNOWNOUTCOME text\r\n", false},
		{unnamed, rollback, 2, "-EXECABORT text\r\n", true},
		{declared, rollback, 2, "-EXECABORT text\r\n", true},
		{DetectProfile("", Handshake{HasPipelined: true}), rollback, 2, "-EXECABORT text\r\n", true},
		{unnamed, rollback, 0, "-EXECABORT text\r\n", false},
		{unnamed, unknown, 2, "", true},
		{pipelined, rollback, 2, "-EXECABORT text\r\n", false},
		{pipelined, unknown, 2, "-UNKNOWNOUTCOME text\r\n", false},
	} {
		var output resp.Writer
		require.Equal(t, test.mustClose, test.profile.WriteExecError(&output, test.err, test.queuedCount))
		require.Equal(t, test.reply, string(output.Bytes()))
	}
}
