package importexport

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// recordedSlotCount limits the recorded IMPORTSLOT requests to the first slots.
const recordedSlotCount = 4

// addressPattern matches a whole port, because one port can be a prefix of another.
var addressPattern = regexp.MustCompile(`127\.0\.0\.1(\r\n)?:\d+`)

// recordingProxy is in front of every node of a cluster with one shard, and records the writes of an import.
type recordingProxy struct {
	t       *testing.T
	cluster *clustertest.Cluster
	seed    string
	// proxyAddresses maps each match of addressPattern that names a node to the same form with the proxy's port.
	proxyAddresses map[string]string

	mutex    sync.Mutex
	requests [][]string
	// isRejected runs under the mutex before each request.
	isRejected func(args []string) bool
}

func startRecordingProxy(t *testing.T) *recordingProxy {
	p := &recordingProxy{t: t, cluster: clustertest.Start(t, clustertest.Options{}), proxyAddresses: map[string]string{}}
	listenersByNode := map[string]net.Listener{}
	for _, node := range p.cluster.Processes {
		if node.ClientAddress == "" {
			continue
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		p.seed, listenersByNode[node.ClientAddress] = listener.Addr().String(), listener
		_, port, _ := strings.Cut(node.ClientAddress, ":")
		p.proxyAddresses[node.ClientAddress] = p.seed
		p.proxyAddresses["127.0.0.1\r\n:"+port] = fmt.Sprint("127.0.0.1\r\n:", listener.Addr().(*net.TCPAddr).Port)
	}
	for nodeAddress, listener := range listenersByNode {
		go func() {
			for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
				go p.forwardConnection(client, nodeAddress)
			}
		}()
	}
	return p
}

func (p *recordingProxy) forwardConnection(client net.Conn, nodeAddress string) {
	defer client.Close()
	node, err := net.Dial("tcp", nodeAddress)
	if err != nil {
		return
	}
	go func() {
		defer node.Close()
		requests := resp.NewReplyReader(client)
		for request, err := requests.ReadValue(); err == nil; request, err = requests.ReadValue() {
			var args []string
			for _, element := range request.Elements {
				args = append(args, string(element.Bytes))
			}
			var w resp.Writer
			w.WriteCommand(p.recordRequest(args)...)
			_, _ = node.Write(w.Bytes()) // The read of the reply fails too.
		}
	}()
	replies := resp.NewReplyReader(node)
	for reply, err := replies.ReadRaw(); err == nil; reply, err = replies.ReadRaw() {
		_, _ = client.Write(p.replaceAddresses(reply)) // The read of the next request fails too.
	}
}

func (p *recordingProxy) replaceAddresses(reply []byte) []byte {
	if !bytes.Contains(reply, []byte("127.0.0.1")) {
		return reply
	}
	var w resp.Writer
	for len(reply) > 0 {
		token, length, _ := resp.ParseToken(reply) // ReadRaw has parsed it.
		if token.Kind == resp.KindBulk {
			w.WriteBulkString(p.replaceAddressText(string(token.Bytes)))
		} else {
			w.WriteRaw(reply[:length])
		}
		reply = reply[length:]
	}
	return []byte(p.replaceAddressText(string(w.Bytes())))
}

func (p *recordingProxy) replaceAddressText(text string) string {
	return addressPattern.ReplaceAllStringFunc(text, func(address string) string { return cmp.Or(p.proxyAddresses[address], address) })
}

// recordRequest returns the request to forward, which is an unknown command or step instead of a rejected one.
func (p *recordingProxy) recordRequest(args []string) []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isWrite := args[0] == "IMPORTSLOT" && !slices.Contains([]string{"READ", "KEYS", "FENCE"}, args[1]) && slot.HashKey([]byte(args[2])) < recordedSlotCount
	if isWrite || args[0] == "SET" || args[0] == "DEL" || isImportStep(args, "") {
		p.requests = append(p.requests, args)
	}
	if p.isRejected == nil || !p.isRejected(args) {
		return args
	} else if !isImportStep(args, "") {
		return []string{"REJECTED"}
	}
	args = slices.Clone(args)
	for index, argument := range args {
		args[index] = strings.Replace(argument, `"step":"`, `"step":"REJECTED-`, 1)
	}
	return args
}

func isImportStep(args []string, namePrefix string) bool {
	return args[0] == "SLOTKV" && strings.Contains(strings.Join(args, " "), `"step":"import-`+namePrefix)
}

func (p *recordingProxy) setFilter(isRejected func(args []string) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRejected = isRejected
}

func (p *recordingProxy) listRequests() [][]string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.requests)
}

// replayRequests ignores the replies, as the closed connection of a delayed request does.
func replayRequests(t *testing.T, node *redis.Client, requests [][]string) {
	pipeline := node.Pipeline()
	for _, request := range requests {
		args := make([]any, len(request))
		for index, argument := range request {
			args[index] = argument
		}
		pipeline.Do(t.Context(), args...)
	}
	_, _ = pipeline.Exec(t.Context())
}

func (p *recordingProxy) connectLeader() *redis.Client {
	return p.cluster.NewNodeClient(p.cluster.FindLeader(0))
}

// makeFinishArguments returns the arguments of `import live --finish` with a new directory.
func (p *recordingProxy) makeFinishArguments(source *scriptedSource) []string {
	return []string{"import", "live", "--finish", "--seed", p.seed, "--source", source.address, "--dir", p.t.TempDir()}
}
