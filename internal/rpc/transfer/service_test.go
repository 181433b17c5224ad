package transfer

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

type testHeader struct {
	Name     string
	Expected Digest
	// FailingAddress is the recipient that refuses the blocks, or stops reading if IsSilent.
	FailingAddress string
	IsSilent       bool
}

type testPeer struct {
	*Service[testHeader]
	endpoint  *transport.Endpoint
	directory string
}

// startPeers returns a sender and its chain of three recipients.
func startPeers(t *testing.T) (sender testPeer, recipients []testPeer, chain []string) {
	for range 4 {
		peer := testPeer{endpoint: transporttest.StartEndpoint(t), directory: filepath.Join(t.TempDir(), "staging", "import")}
		peer.Service = NewService(peer.endpoint, "test", nil, func(header testHeader) (Target, error) {
			return Target{Path: filepath.Join(peer.directory, header.Name), Expected: header.Expected, CheckWrite: func(int) error {
				if header.FailingAddress != peer.endpoint.GetAddress() {
					return nil
				} else if header.IsSilent {
					<-t.Context().Done()
				}
				return errors.New("no space")
			}}, nil
		})
		t.Cleanup(peer.Close)
		recipients, chain = append(recipients, peer), append(chain, peer.endpoint.GetAddress())
	}
	return recipients[0], recipients[1:], chain[1:]
}

func makeData(byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return data
}

func (p testPeer) sendData(t *testing.T, chain []string, header testHeader, data []byte) (Digest, error) {
	return p.Send(t.Context(), newUnpacedFlow(), chain, header, func(writer io.Writer) error {
		_, err := writer.Write(data[:len(data)/3])
		if err == nil {
			_, err = writer.Write(data[len(data)/3:])
		}
		return err
	})
}

func TestEveryRecipientStoresTheFile(t *testing.T) {
	sender, recipients, chain := startPeers(t)
	for _, byteCount := range []int{1, blockBytes - 1, blockBytes, 3*blockBytes + 1} {
		data := makeData(byteCount)
		digest, err := sender.sendData(t, chain, testHeader{Name: "file"}, data)
		require.NoError(t, err)
		require.EqualValues(t, byteCount, digest.FileBytes)
		for _, recipient := range recipients {
			stored, err := os.ReadFile(filepath.Join(recipient.directory, "file"))
			require.NoError(t, err)
			require.Equal(t, data, stored)
		}
	}
	sender.pool.mutex.Lock()
	defer sender.pool.mutex.Unlock()
	require.Len(t, sender.pool.idle[chain[0]], 1, "all files share one connection")
}

func TestEmptyFileContactsNoRecipient(t *testing.T) {
	sender, recipients, chain := startPeers(t)
	digest, err := sender.sendData(t, chain, testHeader{Name: "file"}, nil)
	require.NoError(t, err)
	require.Zero(t, digest)
	require.NoDirExists(t, recipients[0].directory)
}

func TestUnexpectedContentIsRefused(t *testing.T) {
	sender, recipients, chain := startPeers(t)
	data := makeData(1000)
	expected, err := sender.sendData(t, chain, testHeader{Name: "intact"}, data)
	require.NoError(t, err)
	data[500] ^= 1
	_, err = sender.sendData(t, chain, testHeader{Name: "damaged", Expected: expected}, data)
	require.ErrorContains(t, err, "the file has digest")
	for _, recipient := range recipients {
		require.NoFileExists(t, filepath.Join(recipient.directory, "damaged"))
	}
}

func TestRefusalReachesTheSender(t *testing.T) {
	sender, _, chain := startPeers(t)
	for _, address := range chain {
		_, err := sender.sendData(t, chain, testHeader{Name: "file", FailingAddress: address}, makeData(40*blockBytes))
		require.EqualError(t, err, "receive a file on "+address+": no space")
		require.Empty(t, encodeReply(err).Unreachable)
	}
}

func TestLinkErrorNamesTheUnreachableRecipient(t *testing.T) {
	for index := range 3 {
		sender, recipients, chain := startPeers(t)
		_, err := sender.sendData(t, chain, testHeader{Name: "first"}, makeData(10))
		require.NoError(t, err)
		require.NoError(t, recipients[index].endpoint.Close())
		_, err = sender.sendData(t, chain, testHeader{Name: "second"}, makeData(40*blockBytes))
		require.Equal(t, chain[index], encodeReply(err).Unreachable, "%v", err)
	}
}

func TestSilentRecipientTimesOut(t *testing.T) {
	t.Parallel()
	sender, _, chain := startPeers(t)
	_, err := sender.sendData(t, chain[:1], testHeader{Name: "file", FailingAddress: chain[0], IsSilent: true}, makeData(10))
	require.ErrorContains(t, err, "silent")
	require.Equal(t, chain[0], encodeReply(err).Unreachable)
}

func TestEveryChainGetsACopy(t *testing.T) {
	sender, recipients, chain := startPeers(t)
	data := makeData(3*blockBytes + 1)
	_, err := sender.SendAlong(t.Context(), newUnpacedFlow(), [][]string{chain[:2], chain[2:]}, testHeader{Name: "file"}, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
	require.NoError(t, err)
	for _, recipient := range recipients {
		stored, err := os.ReadFile(filepath.Join(recipient.directory, "file"))
		require.NoError(t, err)
		require.Equal(t, data, stored)
	}
}

func TestProgressExtendsATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &connection{progress: &peerProgress{}} // A timeout would close its nil stream.
		require.NoError(t, c.runWithTimeout(linkTimeout, func() error {
			for range 10 {
				time.Sleep(linkTimeout * 3 / 4)
				c.progress.reportedAt.Store(new(time.Now()))
			}
			return nil
		}))
	})
}

// The first recipient gets one block, so it has at most one report of its own.
func TestReportOfASuccessorReachesTheSender(t *testing.T) {
	sender, recipients, chain := startPeers(t)
	recipients[1].endpoint.HandleMessageStream(sender.pool.streamName, func(stream *transport.MessageStream, _ string) {
		for successor := (&acceptedConnection{connection: connection{stream: stream}}); successor.writeReply(reply{IsProgress: true}) == nil; {
			time.Sleep(time.Millisecond)
		}
	})
	next, reports := sender.newLink(t.Context(), newUnpacedFlow(), chain[:2], request[testHeader]{Header: testHeader{Name: "file"}}), make(chan struct{}, 1)
	defer next.close()
	next.onProgress = func() { concurrent.Signal(reports) }
	next.sendData(makeData(blockBytes))
	for range 3 {
		<-reports
	}
}

func newUnpacedFlow() *Flow { return (*Regulator)(nil).NewFlow(FlowOptions{}) }
