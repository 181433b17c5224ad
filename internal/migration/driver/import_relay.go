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
func (d *Driver) serveRelayStream(source net.Conn, _ string) {
	address, _ := d.shard.GetReplica().GetLeader()
	if address == "" {
		return
	}
	leader, err := d.config.Endpoint.DialStream(d.lifetime, address, formatImportStreamName(d.shard.ID()))
	if err != nil {
		return
	}
	defer leader.Close()
	defer context.AfterFunc(d.lifetime, func() { leader.Close() })()
	go func() {
		defer leader.Close()
		_, _ = io.Copy(leader, source)
	}()
	_, _ = io.Copy(source, leader)
}
