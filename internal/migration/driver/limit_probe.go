package driver

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/migration/protocol"
)

func (x *export) ProbeImportLimit() {
	select {
	case x.limitProbes <- struct{}{}:
	default:
	}
}

// sendLimitProbes uses a second stream, because the destination does not read the first while its import limit
// delays an entry. It leaves each failure to the timeout of the acknowledgement.
func (x *export) sendLimitProbes(connection context.Context, peerTerm uint64, requests <-chan struct{}) {
	var probes *stream
	for {
		select {
		case <-requests:
		case <-connection.Done():
			return
		}
		if probes == nil {
			var err error
			if probes, err = x.driver.dialImportStream(connection, x.spec); err != nil || probes.peerTerm != peerTerm {
				return
			}
		}
		if probes.writeEntry(&protocol.Entry{Kind: protocol.KindBeginImport, Epoch: x.spec.ID, Spec: x.spec}) != nil {
			return
		}
		ack, err := probes.readAck()
		if err != nil || !ack.IsImporting {
			return
		}
		x.runEvent(connection, func(e *protocol.Exporter, now time.Time) { e.HandleImportLimit(now, ack.Limit) })
	}
}
