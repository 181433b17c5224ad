//go:build extended

package clients

import (
	"bufio"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// proxyFault is what a faultProxy does with the next write outside a transaction, or with the next EXEC.
type proxyFault uint8

const (
	noFault proxyFault = iota
	// loseRequest and loseReply close the connection before and after the execution.
	loseRequest
	loseReply
	// refuseRequest and timeOutRequest answer UNAVAILABLE and UNKNOWNOUTCOME without an execution.
	refuseRequest
	timeOutRequest
	// rejectRequest answers like a router of 0.6.0.
	rejectRequest
)

// faultProxy forwards one command at a time.
type faultProxy struct {
	net.Listener
	mutex  sync.Mutex
	faults []proxyFault
	// lastDeadline is that of the last REQUEST.
	lastDeadline string
}

func startFaultProxy(t *testing.T, target string) *faultProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	p := &faultProxy{Listener: listener}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go p.forwardCommands(client, target)
		}
	}()
	return p
}

func (p *faultProxy) setFaults(faults ...proxyFault) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.faults = faults
}

func (p *faultProxy) getLastDeadline() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.lastDeadline
}

func (p *faultProxy) takeFault(name string, request resp.Value) (fault proxyFault) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if name == "request" {
		p.lastDeadline = string(request.Elements[2].Bytes)
	}
	if len(p.faults) > 0 && slices.Contains([]string{"request", "exec", "incr", "incrby", "eval", "evalsha"}, name) {
		fault, p.faults = p.faults[0], p.faults[1:]
	}
	return fault
}

func (p *faultProxy) forwardCommands(client net.Conn, target string) {
	defer client.Close()
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer server.Close()
	requests, replies := resp.NewReplyReader(bufio.NewReader(client)), resp.NewReplyReader(bufio.NewReader(server))
	for isQueuing := false; ; {
		encoded, err := requests.ReadRaw()
		if err != nil {
			return
		}
		request, _, _ := resp.ParseValue(encoded) // ReadRaw has checked it.
		name, fault := strings.ToLower(string(request.Elements[0].Bytes)), noFault
		if isQueuing = name == "multi" || isQueuing && name != "exec" && name != "discard"; !isQueuing {
			fault = p.takeFault(name, request)
		}
		if fault == loseRequest {
			return
		} else if fault >= refuseRequest {
			encoded = []byte("*1\r\n$7\r\ndiscard\r\n") // Like a failed EXEC, it ends the watch.
		}
		_, _ = server.Write(encoded) // The next read reports a failure.
		reply, err := replies.ReadRaw()
		switch {
		case err != nil, fault == loseReply:
			return
		case fault == refuseRequest:
			reply = []byte("-UNAVAILABLE the shard has no leader; the command was not executed\r\n")
		case fault == rejectRequest:
			reply = []byte("-ERR unknown command 'request', with args beginning with: \r\n")
		case fault == timeOutRequest:
			reply = []byte("-UNKNOWNOUTCOME the slot's leader did not answer; the command may or may not have been executed\r\n")
		}
		_, _ = client.Write(reply) // The next read reports a failure.
	}
}

func runConnectionFaults(t *testing.T, cluster *clustertest.Cluster, router *clustertest.Process, library string, program []string) {
	proxy, direct := startFaultProxy(t, router.ClientAddress), cluster.NewClient()
	c := startPackageClient(t, program, proxy.Addr().String(), "{"+library+"}", "", *packageVariant)
	require.NoError(t, direct.Set(t.Context(), c.balanceKey, 0, 0).Err())
	for _, operation := range writeOperations {
		for _, faults := range [][]proxyFault{nil, {loseRequest}, {loseReply}, {loseReply, loseReply}, {loseReply, loseRequest}} {
			proxy.setFaults(faults...)
			c.runOperation(operation)
		}
	}
	proxy.setFaults(noFault, noFault, loseReply, noFault, loseReply)
	c.runOperation("pipeline")

	if library == "ioredis" {
		proxy.setFaults(loseReply)
		c.checkResult("transaction", c.exchangeLine("interrupted transaction"))
	}

	runPurchase := func(hasConflict bool, faults ...proxyFault) string {
		require.Equal(t, "watching", c.exchangeLine("watch"))
		if hasConflict {
			require.NoError(t, direct.Incr(t.Context(), c.balanceKey).Err())
			c.purchaseCount++
		}
		proxy.setFaults(faults...)
		return c.exchangeLine("commit")
	}
	c.checkResult("commit", runPurchase(false, loseReply))
	c.checkResult("commit", runPurchase(false, loseReply, loseReply))
	require.Equal(t, "aborted", runPurchase(true, loseRequest))
	require.Equal(t, "aborted", runPurchase(true, loseReply))
	require.Regexp(t, "^aborted|^failed: UNKNOWNOUTCOME", runPurchase(true, timeOutRequest))
	c.checkResult("commit", runPurchase(false))

	proxy.setFaults(refuseRequest)
	require.Regexp(t, "^failed: UNAVAILABLE", c.exchangeLine("increment"))
	// The refusal of a resend must not reach the application, which would repeat the write with a new identity.
	for _, refusal := range []proxyFault{refuseRequest, rejectRequest} {
		for _, operation := range []string{"increment", "transaction"} {
			proxy.setFaults(loseReply, refusal)
			result := c.exchangeLine(operation)
			if library == "ioredis" {
				require.Regexp(t, "^failed: UNKNOWNOUTCOME", result)
				c.incrementCount += map[string]int{"increment": 1, "transaction": 2}[operation]
			} else {
				c.checkResult(operation, result)
			}
		}
	}
	for _, operation := range []string{"increment", "transaction"} {
		proxy.setFaults(rejectRequest)
		require.Regexp(t, "^failed: .*needs routers and nodes of slotkv 0.7.0", c.exchangeLine(operation))
	}

	proxy.setFaults(slices.Concat([]proxyFault{loseReply}, slices.Repeat([]proxyFault{refuseRequest}, 1000))...)
	require.Regexp(t, "^failed: (UNKNOWNOUTCOME|Command timed out)", c.exchangeLine("timed"))
	now, err := direct.Time(t.Context()).Result()
	require.NoError(t, err)
	require.LessOrEqual(t, proxy.getLastDeadline(), fmt.Sprint(now.UnixMilli()+1000), "the deadline is not that of the caller")
	require.Equal(t, fmt.Sprint(c.purchaseCount), direct.Get(t.Context(), c.balanceKey).Val())
}
