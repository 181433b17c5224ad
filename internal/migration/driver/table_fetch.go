package driver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	fetchTimeout    = 30 * time.Second
	fetchRetryDelay = 200 * time.Millisecond
)

// ErrTableLost means that the peers have discarded a staged table, with its entry, that this
// replica still needs. Only a snapshot can bring its store up to date.
var ErrTableLost = errors.New("the peers no longer hold a staged table")

var errTableNotFound = errors.New("the peer does not hold the table")

// fetchReply answers the tableID that starts a fetch stream. If IsFound, the table follows it.
type fetchReply struct {
	IsFound bool `json:"is_found"`
}

func formatFetchStreamName(id api.ShardID) string { return fmt.Sprintf("fetch/%d", id) }

func (m *Mover) checkTableIsStaged(table stagedTable) error {
	info, err := os.Stat(m.getTablePath(table.tableID))
	if err == nil && info.Size() != table.FileBytes {
		err = fmt.Errorf("table %s has %d bytes, expected %d", table.Name, info.Size(), table.FileBytes)
	}
	return err
}

// ensureTableIsStaged runs before a staged entry applies. Every member held the table when it was
// proposed, so only a replica that has since joined, or lost its disk, has to wait for a peer here.
func (m *Mover) ensureTableIsStaged(entry *protocol.Entry) {
	table, err := decodeStagedTable(entry)
	if err != nil || !m.describeImport(entry).IsImporting {
		return // Apply rejects the entry.
	}
	for m.checkTableIsStaged(table) != nil {
		err := m.fetchTableFromAnyPeer(table)
		if err == nil {
			return
		}
		m.config.Logger.Warn("waiting for a staged table", "migration", table.Epoch, "error", err)
		if errors.Is(err, ErrTableLost) || clock.Sleep(m.lifetime, fetchRetryDelay) != nil {
			m.config.OnFatal(fmt.Errorf("apply table %s of migration %d: %w", table.Name, table.Epoch, err))
		}
	}
}

func (m *Mover) fetchTableFromAnyPeer(table stagedTable) error {
	status := m.shard.GetReplica().GetStatus()
	failure := errors.New("no peer is known")
	isLost := false
	for _, member := range status.Members {
		if member.Address == m.config.Endpoint.GetAddress() {
			continue
		}
		if failure = m.fetchTable(member.Address, table); failure == nil {
			return nil
		}
		isLost = isLost || member.Address == status.Leader && errors.Is(failure, errTableNotFound)
	}
	if isLost {
		return ErrTableLost
	}
	return failure
}

func (m *Mover) fetchTable(address string, table stagedTable) error {
	ctx, cancel := context.WithTimeout(m.lifetime, fetchTimeout)
	defer cancel()
	peer, err := m.dialPeerStream(ctx, address, formatFetchStreamName(m.shard.ID()), table.tableID)
	if err != nil {
		return err
	}
	var reply fetchReply
	if err := peer.readJSON(&reply); err != nil {
		return err
	}
	if !reply.IsFound {
		return errTableNotFound
	}
	return m.receiveTable(peer, nil, stageRequest{Table: table.tableID}, &table.fileDigest)
}

func (m *Mover) serveFetchStream(connection net.Conn, _ string) {
	requester := newStream(connection)
	var id tableID
	if connection.SetDeadline(time.Now().Add(fetchTimeout)) != nil || requester.readJSON(&id) != nil || id.validate() != nil {
		return
	}
	// The requester detects a stream that ends early, and retries.
	file, err := os.Open(m.getTablePath(id))
	if errors.Is(err, fs.ErrNotExist) {
		_ = requester.writeJSON(fetchReply{})
	} else if err == nil {
		defer file.Close()
		if requester.writeJSON(fetchReply{IsFound: true}) == nil {
			_ = sendTableFile(requester, file)
		}
	}
}
