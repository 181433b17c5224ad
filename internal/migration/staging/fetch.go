package staging

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/failpoint"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// fetchTimeout bounds an attempt. It doubles with each round over the peers, so a slow link completes.
	fetchTimeout       = 10 * time.Second
	maxFetchTimeout    = 5 * time.Minute
	fetchRetryDelay    = 200 * time.Millisecond
	maxParallelFetches = 4
	// minResendRate, in bytes per second, lets a table arrive within fetchTimeout. Its recipient cannot lead until then.
	minResendRate = 8 << 20
	// An attempt also ends if its peer answers no health check for 1/silenceDivisor of the timeout.
	silenceDivisor = 20
)

// ErrTableLost means that the peers have discarded a staged table, with its entry, that this
// replica still needs. Only a snapshot can bring its store up to date.
var ErrTableLost = errors.New("the peers no longer hold a staged table")

// codeTableDiscarded is the answer of a replica that will never hold the table again.
const codeTableDiscarded transport.Code = "table_discarded"

// resendTable makes a replica send a staged table to a peer that its chain has omitted.
const resendTable = transport.Method[resendRequest, api.Empty]("import.resend")

type resendRequest struct {
	Table     Header `json:"table"`
	Recipient string `json:"recipient"`
}

// startFetchIfMissing returns nil if the table of a committed entry is staged here, and otherwise a
// channel that is closed once it is. A majority held it when the entry was proposed.
func (a *Area) startFetchIfMissing(id ImportID, table Table) <-chan struct{} {
	if a.removeDamagedTable(id, table); a.CheckTableIsStaged(id, table) == nil {
		return nil
	}
	staged := make(chan struct{})
	a.missingTableCount.Add(1)
	go func() {
		a.publishMissingTables()
		err := a.fetchTable(a.makeCommittedHeader(id, table))
		if err != nil && a.fetching.Err() != nil {
			// The replica stops first, so that nothing that reads the incomplete slots is confirmed.
			a.config.Shard.GetReplica().Stop()
			a.config.Shard.Store().Abandon()
			return
		} else if err != nil {
			a.config.OnFatal(fmt.Errorf("apply table %s of migration %d: %w", table.Name, id.Epoch, err))
		}
		a.missingTableCount.Add(-1)
		close(staged)
		a.publishMissingTables()
	}()
	return staged
}

func (a *Area) makeCommittedHeader(id ImportID, table Table) Header {
	return Header{ImportID: id, Name: table.Name, Destination: a.config.Shard.ID(), Committed: table.Digest}
}

// StopFetching begins a shutdown. If a table is or becomes missing, the replica stops at once, so that neither
// apply nor a command waits for it. The next start replays its entry and fetches it.
func (a *Area) StopFetching() { a.stopFetching() }

// publishMissingTables follows each change of missingTableCount. The last call reads the final count.
func (a *Area) publishMissingTables() {
	a.missingTablesMutex.Lock()
	defer a.missingTablesMutex.Unlock()
	a.config.Shard.GetReplica().SetIncomplete(a.missingTableCount.Load() > 0)
}

func (a *Area) fetchTable(table Header) error {
	a.fetchTokens <- struct{}{}
	defer func() { <-a.fetchTokens }()
	var salvagedAt time.Time
	for timeout := fetchTimeout; ; timeout = min(2*timeout, maxFetchTimeout) {
		err := a.fetchTableFromAnyPeer(table, timeout)
		if err == nil || errors.Is(err, ErrTableLost) {
			return err
		}
		if time.Since(salvagedAt) >= salvageRetryDelay && a.hasDamagedCopy(table) {
			salvageErr := a.salvageTable(a.fetching, table)
			if salvageErr == nil {
				return nil
			}
			err, salvagedAt = fmt.Errorf("%w; salvage: %w", err, salvageErr), time.Now()
		}
		a.config.Logger.Warn("waiting for a staged table", "migration", table.Epoch, "error", err)
		if clock.Sleep(a.fetching, fetchRetryDelay) != nil {
			return err
		}
	}
}

// fetchTableFromAnyPeer asks the leader first, which is in every chain and is known to be reachable.
func (a *Area) fetchTableFromAnyPeer(table Header, timeout time.Duration) error {
	leader, _ := a.config.Shard.GetReplica().GetLeader()
	peers := a.config.ListPeers()
	if index := slices.Index(peers, leader); index > 0 {
		peers[0], peers[index] = peers[index], peers[0]
	}
	if silent := a.silentPeer.Load(); silent != nil {
		if index := slices.Index(peers, *silent); index >= 0 {
			peers = append(slices.Delete(peers, index, index+1), *silent)
		}
	}
	failure, discardedBy := errors.New("no peer is known"), []string(nil)
	for _, peer := range peers {
		ctx, cancel := context.WithTimeout(a.fetching, timeout)
		go a.cancelIfSilent(ctx, cancel, peer, timeout/silenceDivisor)
		_, failure = resendTable.Call(ctx, a.config.Endpoint, peer, resendRequest{table, a.config.Endpoint.GetAddress()})
		cancel()
		if failure == nil {
			return nil
		} else if transport.HasCode(failure, codeTableDiscarded) {
			discardedBy = append(discardedBy, peer)
		}
	}
	if slices.Contains(discardedBy, leader) || len(peers) > 0 && len(discardedBy) == len(peers) {
		return ErrTableLost
	}
	return failure
}

// cancelIfSilent checks peer in each interval until ctx ends. A shard whose other replicas both lack a
// table has no serving leader while they wait for a paused one.
func (a *Area) cancelIfSilent(ctx context.Context, cancel context.CancelFunc, peer string, interval time.Duration) {
	for clock.Sleep(ctx, interval) == nil {
		check, endCheck := context.WithTimeout(ctx, interval)
		_, err := api.GetMemberHealth.Call(check, a.config.Endpoint, peer, api.HealthRequest{})
		if err != nil && check.Err() != nil && ctx.Err() == nil {
			a.silentPeer.Store(&peer)
			cancel()
		}
		endCheck()
	}
}

func (a *Area) serveResendTable(ctx context.Context, request resendRequest) (api.Empty, error) {
	table := request.Table
	if err := errors.Join(a.config.CheckShard(table.Destination), table.validateTableName(table.Name)); err != nil {
		return api.Empty{}, err
	}
	if !slices.Contains(a.config.ListPeers(), request.Recipient) {
		return api.Empty{}, fmt.Errorf("%s is not a replica of shard %d", request.Recipient, table.Destination)
	}
	failpoint.RunHook(StepResend, string(protocol.KindImportChunk))
	// This order finds a table that arrives meanwhile.
	mayArrive := !a.config.HasImportEnded(table.ImportID) || a.missingTableCount.Load() > 0
	file, err := os.Open(a.getTablePath(table.ImportID, table.Name))
	if errors.Is(err, fs.ErrNotExist) && !mayArrive {
		return api.Empty{}, transport.Errorf(codeTableDiscarded, "%s has discarded table %s", a.config.Endpoint.GetAddress(), table.Name)
	} else if err != nil {
		return api.Empty{}, err
	}
	defer file.Close()
	a.resentAt.Store(table.ImportID, time.Now())
	defer func() { a.resentAt.Store(table.ImportID, time.Now()) }()
	flow := a.config.Regulator.NewFlow(transfer.FlowOptions{GetMinRate: func(int64) float64 { return minResendRate }})
	_, err = a.tables.Send(ctx, flow, []string{request.Recipient}, table, func(writer io.Writer) error {
		_, err := io.Copy(writer, file)
		return err
	})
	return api.Empty{}, err
}
