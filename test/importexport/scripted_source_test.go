package importexport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const scriptedReplicationID = "0123456789012345678901234567890123456789"

type scriptedValue struct {
	text           string
	expireAtMillis int64
	// typeByte, unless 0, replaces that of the DUMP payload.
	typeByte byte
}

// scriptedSource is a primary with string keys that answers the commands of the importer. Its
// fields are accessed through runLocked.
type scriptedSource struct {
	address string
	port    int

	listener    net.Listener
	mutex       sync.Mutex
	connections []net.Conn
	replicas    []net.Conn
	values      map[string]scriptedValue
	// stream is the whole replication stream, so its length is the offset.
	stream []byte
	// clusterNodes is the reply to CLUSTER NODES, or empty for a standalone server. CLUSTER SLOTS gives every slot to this node, whose line is the first.
	clusterNodes string
	// rdbVersion is that of snapshots and DUMP payloads.
	rdbVersion uint16
	// extraInfo is appended to the reply to INFO.
	extraInfo string
	// failsSnapshots closes the connection after FULLRESYNC, as a primary does that cannot save.
	failsSnapshots bool
	// psyncReply, unless empty, is all that answers PSYNC.
	psyncReply string
	// onCommand runs under the mutex before each command.
	onCommand func(args []string)
}

func startScriptedSource(t *testing.T) *scriptedSource {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &scriptedSource{
		address: listener.Addr().String(), port: listener.Addr().(*net.TCPAddr).Port, listener: listener,
		values: map[string]scriptedValue{}, rdbVersion: 11, onCommand: func([]string) {},
	}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			s.runLocked(func() { s.connections = append(s.connections, connection) })
			go s.serveConnection(connection)
		}
	}()
	t.Cleanup(s.stop)
	return s
}

func (s *scriptedSource) runLocked(access func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	access()
}

func (s *scriptedSource) stop() {
	_ = s.listener.Close()
	s.runLocked(s.closeConnections)
}

// closeConnections needs the mutex.
func (s *scriptedSource) closeConnections() {
	for _, connection := range s.connections {
		_ = connection.Close()
	}
}

// setKey stores and replicates a string. An expireAtMillis of 0 means no expiry.
func (s *scriptedSource) setKey(key, text string, expireAtMillis int64) {
	args := []string{"SET", key, text}
	if expireAtMillis != 0 {
		args = append(args, "PXAT", fmt.Sprint(expireAtMillis))
	}
	s.runLocked(func() {
		s.values[key] = scriptedValue{text: text, expireAtMillis: expireAtMillis}
		s.replicateCommand(args...)
	})
}

func (s *scriptedSource) replicateCommand(args ...string) { s.replicateCommands(args) }

// replicateCommands sends commands in one write. It needs the mutex.
func (s *scriptedSource) replicateCommands(commands ...[]string) {
	var w resp.Writer
	for _, args := range commands {
		w.WriteCommand(args...)
	}
	s.stream = append(s.stream, w.Bytes()...)
	for _, replica := range s.replicas {
		_, _ = replica.Write(w.Bytes()) // serveConnection removes a closed one.
	}
}

func (s *scriptedSource) serveConnection(connection net.Conn) {
	reader := resp.NewReplyReader(connection)
	for request, err := reader.ReadValue(); err == nil; request, err = reader.ReadValue() {
		var args []string
		for _, element := range request.Elements {
			args = append(args, string(element.Bytes))
		}
		s.runLocked(func() {
			var w resp.Writer
			s.onCommand(args)
			s.executeCommand(connection, args, &w)
			_, _ = connection.Write(w.Bytes()) // The next read fails too.
		})
	}
	s.runLocked(func() {
		s.replicas = slices.DeleteFunc(s.replicas, func(replica net.Conn) bool { return replica == connection })
	})
}

func (s *scriptedSource) executeCommand(connection net.Conn, args []string, w *resp.Writer) {
	switch args[0] {
	case "INFO":
		w.WriteBulkString(fmt.Sprintf("redis_version:7.2.4\r\ncluster_enabled:%d\r\nrole:master\r\nmaster_replid:%s\r\nmaster_repl_offset:%d\r\n%s",
			min(len(s.clusterNodes), 1), scriptedReplicationID, len(s.stream), s.extraInfo))
	case "REPLCONF":
		if !slices.Contains(args, "ACK") {
			w.WriteOK()
		}
	case "PSYNC":
		s.startReplication(connection, args, w)
	case "CLUSTER":
		if args[1] == "NODES" {
			w.WriteBulkString(s.clusterNodes)
		} else {
			w.WriteRaw(fmt.Appendf(nil, "*1\r\n*3\r\n:0\r\n:%d\r\n*3\r\n+127.0.0.1\r\n:%d\r\n+%s\r\n", slot.Count-1, s.port, strings.Fields(s.clusterNodes)[0]))
		}
	case "TIME":
		w.WriteCommand(fmt.Sprint(time.Now().Unix()), "0")
	case "DBSIZE":
		w.WriteInt(int64(len(s.values)))
	case "SCAN":
		w.WriteArrayHeader(2)
		w.WriteBulkString("0")
		w.WriteCommand(slices.Collect(maps.Keys(s.values))...)
	case "MEMORY":
		w.WriteInt(int64(len(s.values[args[2]].text)))
	default:
		s.readKey(args, w)
	}
}

func (s *scriptedSource) readKey(args []string, w *resp.Writer) {
	value, exists := s.values[args[len(args)-1]]
	switch name := args[0]; {
	case name == "EXISTS":
		w.WriteBool(exists)
	case name == "TYPE" && exists:
		w.WriteSimple("string")
	case name == "TYPE":
		w.WriteSimple("none")
	case name == "PEXPIRETIME" && !exists:
		w.WriteInt(-2)
	case name == "PEXPIRETIME" && value.expireAtMillis == 0:
		w.WriteInt(-1)
	case name == "PEXPIRETIME":
		w.WriteInt(value.expireAtMillis)
	case name == "DUMP" && exists:
		encoder := rdb.NewEncoder(rdb.String, int64(len(value.text)))
		encoder.Add(rdb.Element{Member: []byte(value.text)})
		payload := encoder.Finish()
		body := payload[:len(payload)-10]
		if value.typeByte != 0 {
			body[0] = value.typeByte
		}
		w.WriteBulk(appendChecksum(binary.LittleEndian.AppendUint16(body, s.rdbVersion)))
	case name == "DUMP":
		w.WriteNull()
	default:
		w.WriteError("ERR unknown command " + strings.Join(args, " "))
	}
}

func (s *scriptedSource) startReplication(connection net.Conn, args []string, w *resp.Writer) {
	s.replicas = append(s.replicas, connection)
	if s.psyncReply != "" {
		w.WriteRaw([]byte(s.psyncReply))
		return
	} else if offset, _ := strconv.Atoi(args[2]); args[1] == scriptedReplicationID {
		w.WriteSimple("CONTINUE " + scriptedReplicationID)
		w.WriteRaw(s.stream[offset-1:])
		return
	} else if s.failsSnapshots {
		_, _ = fmt.Fprintf(connection, "+FULLRESYNC %s %d\r\n", scriptedReplicationID, len(s.stream))
		_ = connection.Close()
		return
	}
	snapshot := s.encodeSnapshot()
	w.WriteRaw(fmt.Appendf(nil, "+FULLRESYNC %s %d\r\n$%d\r\n%s", scriptedReplicationID, len(s.stream), len(snapshot), snapshot))
}

func (s *scriptedSource) encodeSnapshot() []byte {
	var snapshot bytes.Buffer
	file := rdb.NewFileWriter(&snapshot, rdb.Portable)
	for key, value := range s.values {
		file.StartKey(rdb.Entry{Key: []byte(key), ExpireAtMillis: value.expireAtMillis}, rdb.String, int64(len(value.text)))
		file.AddElement(rdb.Element{Member: []byte(value.text)})
	}
	_ = file.Finish() // A buffer never fails.
	header := fmt.Appendf(nil, "REDIS%04d", s.rdbVersion)
	if s.rdbVersion >= 80 {
		header = fmt.Appendf(nil, "VALKEY%03d", s.rdbVersion)
	}
	return appendChecksum(append(header, snapshot.Bytes()[len(header):snapshot.Len()-8]...))
}

// appendChecksum appends the CRC-64/Jones of data.
func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint64(data, ^crc64.Update(^uint64(0), crc64.MakeTable(0x95ac9329ac4bc9b5), data))
}
