package comparison

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// pinTimeout is short, so that a silent peer does not delay the comparison with the other.
	pinTimeout  = 2 * time.Second
	pageTimeout = 30 * time.Second
)

// summary describes the store of one replica at the log index of a round.
type summary struct {
	checksum   uint64
	isVerified bool
	// isCopy means that a match with an unverified store proves nothing.
	isCopy bool
}

// verdict is the result of a round.
type verdict uint8

const (
	undecided verdict = iota
	intact
	diverged
)

func decideVerdict(own summary, peers []summary) verdict {
	result, counts := undecided, map[uint64]int{}
	for _, peer := range peers {
		if !peer.isCopy {
			counts[peer.checksum]++
		}
		isTrusted := peer.isVerified || counts[peer.checksum] > 1
		if peer.checksum == own.checksum {
			if isTrusted || !own.isCopy && !peer.isCopy {
				return intact
			}
		} else if isTrusted {
			result = diverged
		}
	}
	return result
}

// runRound compares the stores at addresses, of which the first is this replica's, until it has a verdict. Without
// a marker it compares their applied states, which are at one index while no leader proposes. It adds the peers with the same checksum to equalPeers.
func (c *Comparer) runRound(ctx context.Context, addresses []string, marker *api.SnapshotID, equalPeers map[string]bool) verdict {
	type result struct {
		summary
		address string
		index   uint64
		isOwn   bool
		err     error
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, len(addresses))
	for i, address := range addresses {
		readers.Go(func() {
			read, index, err := c.readSummary(ctx, address, marker)
			results <- result{read, address, index, i == 0, err}
		})
	}
	var own *result
	var peers []result
	peersByIndex := map[uint64][]summary{}
	for range addresses {
		switch r := <-results; {
		case r.err != nil && r.isOwn:
			return undecided
		case r.isOwn:
			own = &r
		case r.err == nil:
			peers = append(peers, r)
			peersByIndex[r.index] = append(peersByIndex[r.index], r.summary)
		}
		if own != nil {
			if decided := decideVerdict(own.summary, peersByIndex[own.index]); decided != undecided {
				return decided
			}
		}
	}
	for _, peer := range peers {
		if peer.index == own.index && peer.checksum == own.checksum {
			equalPeers[peer.address] = true
		}
	}
	return undecided
}

func (c *Comparer) readSummary(ctx context.Context, address string, marker *api.SnapshotID) (_ summary, index uint64, err error) {
	var info api.SnapshotInfo
	if marker == nil {
		info, err = callWithTimeout(ctx, pinTimeout, api.OpenSnapshot, c.endpoint, address, api.OpenSnapshotRequest{Shard: c.shard.ID(), SkipsMarker: true})
	} else {
		info, err = callWithTimeout(ctx, pageTimeout, api.DescribeSnapshot, c.endpoint, address, *marker)
		info.SnapshotID, info.AppliedIndex = *marker, marker.Index
	}
	if info.Index != 0 {
		defer func() {
			go callWithTimeout(context.WithoutCancel(ctx), pinTimeout, api.CloseSnapshot, c.endpoint, address, info.SnapshotID) //nolint:errcheck // An unused snapshot expires.
		}()
	}
	if err != nil {
		return summary{}, 0, err
	} else if info.AppliedIndex == 0 {
		return summary{}, 0, fmt.Errorf("%s does not report the applied index of its snapshot", address)
	}
	checksum, err := ReadChecksum(ctx, c.endpoint, address, info.SnapshotID)
	return summary{checksum, info.IsVerified, info.IsUnverifiedCopy}, info.AppliedIndex, err
}

// ReadChecksum makes the replica at address read all records of its snapshot id.
func ReadChecksum(ctx context.Context, endpoint *transport.Endpoint, address string, id api.SnapshotID) (total uint64, _ error) {
	for next := new(api.SnapshotCursor); next != nil; {
		page, err := callWithTimeout(ctx, pageTimeout, api.ChecksumSnapshot, endpoint, address, api.SnapshotPageRequest{SnapshotID: id, Start: *next})
		if err != nil {
			return 0, err
		}
		for _, part := range page.Slots {
			total += cmp.Or(part.OwnershipChecksum, part.Checksum) * (2*uint64(part.Slot) + 1)
		}
		next = page.Next
	}
	return total, nil
}

func callWithTimeout[Request, Response any](
	ctx context.Context, timeout time.Duration, method transport.Method[Request, Response], endpoint *transport.Endpoint, address string, request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return method.Call(ctx, endpoint, address, request)
}
