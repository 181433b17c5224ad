package shard

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/storage"
)

func TestClientsAreAdmittedWhenTheBacklogCommitsOrStalls(t *testing.T) {
	for name, endCongestion := range map[string]func(*recordingProposer){
		"commit": func(p *recordingProposer) { p.proposals[0](replica.Committed, nil) },
		"stall":  func(*recordingProposer) { time.Sleep(maxCongestion) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const clientCount = 5
				c, p := newTestCommitter()
				c.admission.waitForTurn()
				c.addEffects(make(storage.Effects, congestionBytes), 0)
				var admittedCount atomic.Int32
				for range clientCount {
					go func() {
						c.admission.waitForTurn()
						admittedCount.Add(1)
					}()
				}
				synctest.Wait()
				require.Zero(t, admittedCount.Load())
				endCongestion(p)
				synctest.Wait()
				require.EqualValues(t, clientCount, admittedCount.Load())
			})
		})
	}
}
