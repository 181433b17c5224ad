package clustertest

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/twophase"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// ManualTrade sends the steps of one transaction across slots as a router would. A test stops it at any step, as if that router had died.
type ManualTrade struct {
	t      testing.TB
	shards *shardclient.Client
	decide twophase.Step
}

// StartManualTrade returns a transaction that the slot of deciderKey decides.
func (c *Cluster) StartManualTrade(t testing.TB, deciderKey string) *ManualTrade {
	shards := shardclient.New(shardclient.Config{Seeds: c.ListSeeds(), Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(shards.Close)
	id := keyspace.NewTransactionID(slot.HashKey([]byte(deciderKey)))
	return &ManualTrade{t: t, shards: shards, decide: twophase.Step{Kind: twophase.Decide, ID: id}}
}

func (m *ManualTrade) executeStep(step twophase.Step, args []string) twophase.Result {
	m.t.Helper()
	result, err := m.shards.Execute(m.t.Context(), shardclient.Request{
		Mode: wire.ModeStep, Slot: slot.HashKey([]byte(args[1])), Step: step.Encode(), IsWrite: true,
		Payload: wire.AppendCommand(nil, args...), CommandCount: 1,
	})
	require.NoError(m.t, err)
	decoded, err := twophase.DecodeResult(result.Payload)
	require.NoError(m.t, err, "%q", result.Payload)
	m.decide.After = max(m.decide.After, result.Timestamp)
	return decoded
}

// Prepare prepares a command whose first argument is a key.
func (m *ManualTrade) Prepare(args ...string) {
	m.t.Helper()
	result := m.executeStep(twophase.Step{Kind: twophase.Prepare, ID: m.decide.ID}, args)
	require.Equal(m.t, twophase.Done, result.Status)
	if len(m.decide.Participants) == 0 {
		m.decide.PreparedAt = result.PreparedAt
	}
	m.decide.Participants = append(m.decide.Participants, slot.HashKey([]byte(args[1])))
}

// Decide runs a command in the decider slot, and reports whether the transaction has committed. No part is told.
func (m *ManualTrade) Decide(args ...string) (isCommitted bool) {
	m.t.Helper()
	return m.executeStep(m.decide, args).Status == twophase.Done
}
