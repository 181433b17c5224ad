package driver

import (
	"context"
	"fmt"
	"io"
	"net"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func formatRelayStreamName(destination api.ShardID) string {
	return fmt.Sprintf("import-relay/%d", destination)
}

// serveRelayStream connects a source that cannot reach this shard's leader to that leader's import
// stream. The source treats any failure as a lost connection.
func (m *Mover) serveRelayStream(source net.Conn, _ string) {
	address, _ := m.shard.GetReplica().GetLeader()
	if address == "" {
		return
	}
	leader, err := m.config.Endpoint.DialStream(m.lifetime, address, formatImportStreamName(m.shard.ID()))
	if err != nil {
		return
	}
	defer leader.Close()
	defer context.AfterFunc(m.lifetime, func() { leader.Close() })()
	go func() {
		defer leader.Close()
		_, _ = io.Copy(leader, source)
	}()
	_, _ = io.Copy(source, leader)
}
