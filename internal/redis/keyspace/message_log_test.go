package keyspace

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogRecognizesItsMessagesThroughRotations(t *testing.T) {
	transaction := beginTestTransaction(t)
	transaction.AppendMessage(Message{})
	seen := transaction.OpenMessageLog()
	for range 3 {
		log := transaction.OpenMessageLog()
		require.False(t, transaction.HasDiverged(log, seen.End, seen.EndMillis))
		require.True(t, transaction.HasDiverged(log, seen.End, seen.EndMillis+1))
		require.True(t, transaction.HasDiverged(log, seen.End+1, seen.EndMillis))
		transaction.NowMillis += MessageRetentionMillis
		transaction.sweepMessages()
	}
	require.Equal(t, seen.End, transaction.OpenMessageLog().Start)
}

func TestLogWithoutAppendTimesIsReadable(t *testing.T) {
	transaction := beginTestTransaction(t)
	transaction.AppendMessage(Message{})
	expected := transaction.OpenMessageLog()
	header, _ := transaction.Txn.Get(messageHeaderKey)
	transaction.Txn.Put(messageHeaderKey, append([]byte(nil), header[:messageHeaderBytes-3*8]...))
	transaction.Txn.Put(appendMessageKey(nil, expected.End), []byte{byte(OutboundMessage), 7, 1, 'c', 'm'})

	expected.EndMillis = 0
	require.Equal(t, expected, transaction.OpenMessageLog())
	message, _ := transaction.ReadMessage(expected.End)
	require.Equal(t, Message{Kind: OutboundMessage, OutboxID: 7, Channel: []byte("c"), Payload: []byte("m")}, message)
	require.False(t, transaction.HasDiverged(expected, expected.End, 0))
}
