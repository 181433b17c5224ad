package shardclient

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/retry"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// A payload below minCreditedBytes needs no credit in bytes. Larger ones have an account for each factor of 4 in their size,
	// so that none waits for the transfer of a much larger one.
	minCreditedBytes = 4 << 10
	sizeClassCount   = 8
	// minOverloadRetryCount selects the first delay of Call.delayRetry after a node has refused a call as overload.
	minOverloadRetryCount = 3
)

var errOverloaded = outcome.NewRefusal(outcome.Overloaded)

// creditAccount limits a sum over the open calls of a stream: their number or their bytes.
type creditAccount struct {
	openAmount int
	waiting    retry.FairQueue[*Call]
}

// tagAccount replaces the account of requests for a hot tag.
type tagAccount struct {
	creditAccount
	limit     int
	grantedAt time.Time
}

// streamCredit keeps the excess of an overloaded node in the client, where a refusal costs the node nothing.
type streamCredit struct {
	admission  wire.Admission
	receivedAt time.Time
	requests   creditAccount
	sizes      [sizeClassCount]creditAccount
	tags       map[uint64]*tagAccount
}

// creditCharge is what an exchange holds of its stream's credit.
type creditCharge struct {
	counted, sized *creditAccount
	byteCount      int
}

// getAdmission keeps that of a node which still owes replies, because its silence is no sign of spare capacity.
func (c *streamCredit) getAdmission(now time.Time) wire.Admission {
	if c.requests.openAmount == 0 && now.Sub(c.receivedAt) >= wire.CreditLifetime {
		return wire.Admission{}
	}
	return c.admission
}

// refreshAdmission reports whether the node has recently reported its load. It sends a ping in time to keep that so.
func (st *stream) refreshAdmission(now time.Time) (isCurrent bool) {
	age := now.Sub(st.credit.receivedAt)
	if age >= pingInterval && now.Sub(st.lastPingAt) >= pingInterval {
		st.sendPing(now)
	}
	return age < wire.CreditLifetime
}

// recordAdmission takes a final reply, whose exchange may be nil.
func (c *streamCredit) recordAdmission(admission wire.Admission, x *exchange, now time.Time) {
	c.admission, c.receivedAt = admission, now
	if x == nil || x.charge.counted == nil || x.call.Request.Tag == 0 || admission.TagCredit == 0 && len(c.tags) == 0 {
		return
	}
	account := c.tags[x.call.Request.Tag]
	if account == nil && admission.TagCredit > 0 {
		if account = new(tagAccount); c.tags == nil {
			c.tags = map[uint64]*tagAccount{}
		}
		c.tags[x.call.Request.Tag] = account
	}
	if account != nil {
		account.limit, account.grantedAt = admission.TagCredit, now
	}
}

func (a *tagAccount) getLimit(now time.Time) int {
	if now.Sub(a.grantedAt) >= wire.CreditLifetime {
		return 0
	}
	return a.limit
}

// isFull takes 0 for no limit. Any limit admits one call, whatever its size.
func (a *creditAccount) isFull(limit int) bool { return limit > 0 && a.openAmount >= limit }

// blocksCall also keeps a new call behind those that wait.
func (a *creditAccount) blocksCall(call *Call, limit int) bool {
	return a.isFull(limit) || !call.hasCreditTurn && a.waiting.Len() > 0
}

func (c *streamCredit) selectCountAccount(call *Call, now time.Time) (_ *creditAccount, limit int) {
	if len(c.tags) > 0 {
		if account := c.tags[call.Request.Tag]; account != nil && account.getLimit(now) > 0 {
			return &account.creditAccount, account.limit
		}
	}
	return &c.requests, c.getAdmission(now).RequestCredit
}

// selectSizeAccount returns nil for a small call.
func (c *streamCredit) selectSizeAccount(call *Call) *creditAccount {
	if multiple := uint(len(call.Request.Payload) / minCreditedBytes); multiple > 0 {
		return &c.sizes[min((bits.Len(multiple)-1)/2, sizeClassCount-1)]
	}
	return nil
}

func (c *streamCredit) getByteLimit(now time.Time) int {
	return cmp.Or(c.getAdmission(now).ByteCredit, wire.InitialByteCredit)
}

// findBlockingAccount returns nil if the next attempt of call has credit.
func (c *streamCredit) findBlockingAccount(call *Call, now time.Time) *creditAccount {
	if !call.Request.Mode.RunsClientCommands() {
		return nil
	}
	if account := c.selectSizeAccount(call); account != nil && account.blocksCall(call, c.getByteLimit(now)) {
		return account
	}
	if account, limit := c.selectCountAccount(call, now); account.blocksCall(call, limit) {
		return account
	}
	return nil
}

func (c *streamCredit) chargeAttempt(call *Call, now time.Time) (charge creditCharge) {
	if !call.Request.Mode.RunsClientCommands() {
		return charge
	}
	charge.counted, _ = c.selectCountAccount(call, now)
	charge.counted.openAmount++
	if charge.sized = c.selectSizeAccount(call); charge.sized != nil {
		charge.byteCount = len(call.Request.Payload)
		charge.sized.openAmount += charge.byteCount
	}
	return charge
}

// releaseBytes also follows the last chunk of an upload, so that the link does not idle during its commit.
func (c *creditCharge) releaseBytes() {
	if c.sized != nil {
		c.sized.openAmount, c.sized = c.sized.openAmount-c.byteCount, nil
	}
}

func (c *creditCharge) releaseCharge() {
	if c.releaseBytes(); c.counted != nil {
		c.counted.openAmount--
	}
}

// waitForCredit queues call unless st has credit for it.
func (s *shardClient) waitForCredit(call *Call, st *stream, now time.Time) (isWaiting bool) {
	if call.creditStream == st {
		call.extendLongUpload(now)
		return true
	}
	call.leaveCreditQueue()
	account := st.credit.findBlockingAccount(call, now)
	if account == nil {
		return false
	}
	call.recordOverload(errOverloaded, now)
	s.queueCall(call, now)
	call.creditStream, call.creditAccount, call.creditWaiter = st, account, account.waiting.Push(call.Request.Slot, call)
	call.linkSample = linkSample{now, st.writtenBytes}
	st.creditWaiterCount++
	return true
}

// linkSample is the start of a measurement of a stream's rate.
type linkSample struct {
	at           time.Time
	writtenBytes int64
}

// extendLongUpload lets an upload wait for its turn while the stream advances, if its own transfer would extend its deadline anyway.
func (c *Call) extendLongUpload(now time.Time) {
	st := c.creditStream
	elapsed, byteCount := now.Sub(c.linkSample.at), st.writtenBytes-c.linkSample.writtenBytes
	if len(st.uploads) == 0 || elapsed < wire.RunningInterval || byteCount < wire.MaxChunkBytes {
		return
	}
	c.linkSample = linkSample{now, st.writtenBytes}
	if elapsed.Seconds()*float64(len(c.Request.Payload))/float64(byteCount) >= longWorkDuration.Seconds() {
		c.extendDeadline(now.Add(st.shard.client.config.RequestTimeout))
		c.overloadedSince = now
	}
}

func (c *Call) leaveCreditQueue() {
	if c.creditWaiter != nil {
		c.creditAccount.waiting.Remove(c.creditWaiter)
		c.creditStream.creditWaiterCount--
		c.creditStream, c.creditAccount, c.creditWaiter = nil, nil, nil
	}
}

// spendCredit follows replies, writes and ticks, which may have freed credit for waiting calls.
func (st *stream) spendCredit(now time.Time) {
	c := &st.credit
	for tag, account := range c.tags {
		if st.admitWaitingCalls(&account.creditAccount, account.getLimit(now), now); account.getLimit(now)+account.openAmount+account.waiting.Len() == 0 {
			delete(c.tags, tag)
		}
	}
	if st.creditWaiterCount == 0 {
		return
	}
	for index := range c.sizes {
		st.admitWaitingCalls(&c.sizes[index], c.getByteLimit(now), now)
	}
	st.admitWaitingCalls(&c.requests, c.getAdmission(now).RequestCredit, now)
}

func (st *stream) admitWaitingCalls(account *creditAccount, limit int, now time.Time) {
	// The count bounds the loop if the admission changes within it.
	for count := account.waiting.Len(); count > 0 && !account.isFull(limit) && st.replica.isUsable(); count-- {
		call := account.waiting.SelectNext(&st.shard.losses)
		call.leaveCreditQueue()
		call.hasCreditTurn = true
		st.shard.dispatchCall(call, now)
		call.hasCreditTurn = false
	}
}

// recordOverload notes that call lacks credit, or that a node has refused it with err.
func (c *Call) recordOverload(err outcome.Error, now time.Time) {
	if c.overloadError = err; c.overloadedSince.IsZero() {
		c.overloadedSince = now
	}
}

// refuseIfOverloaded ends an unsent call that overload has delayed for Request.MaxCreditWait, or until it could no longer finish.
func (s *shardClient) refuseIfOverloaded(call *Call, now time.Time) (isRefused bool) {
	if call.overloadedSince.IsZero() {
		return false
	}
	limit, margin := call.Request.MaxCreditWait, call.fenceMargin+min(startMargin, call.deadline.Sub(call.submittedAt)/4)
	if (limit == 0 || now.Sub(call.overloadedSince) < limit) && call.deadline.Sub(now) > margin {
		return false
	}
	s.losses.RecordLoss()
	call.Result.Err = call.overloadError
	s.finishCall(call, now)
	return true
}

// isOverloadRefusal reports whether reply has refused the attempt of call, or its remaining commands, for a cause that passes.
func isOverloadRefusal(call *Call, reply *wire.Reply) bool {
	return reply.Status == wire.StatusError && reply.Err.Cause == outcome.Overloaded && reply.Err.Kind == outcome.NotExecuted &&
		call.Request.Mode != wire.ModeWait && !call.Request.Mode.Listens() && !call.retry.IsStopping
}
