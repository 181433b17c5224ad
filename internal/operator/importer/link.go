package importer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/operator/respclient"
)

const (
	// linkTimeout is the default repl-timeout of Redis. A primary sends something at least every 10 s.
	linkTimeout     = time.Minute
	linkBufferBytes = 256 << 10
	// declaredVersion makes Valkey send its newest RDB version, without which it cannot send hash field expiry.
	declaredVersion = "9.1.0"
)

var errForkFailed = errors.New("the source could not start a snapshot")

// linkError is a failure of the connection to a primary, after which the importer connects again.
type linkError struct{ error }

func (e linkError) Unwrap() error { return e.error }

// link is a replica's connection to a primary, or to one of its replicas.
type link struct {
	net.Conn
	linkTarget
	reader *bufio.Reader
	// replicationID names the primary's history, and offset counts the bytes of it that precede the stream.
	replicationID string
	offset        int64
	// hasSnapshot is set if a snapshot precedes the stream.
	hasSnapshot bool
	// isFullSync is set if the primary has forked for this link.
	isFullSync bool
	// streamStartedAt is zero while a snapshot precedes the stream.
	streamStartedAt   time.Time
	isVersionDeclared bool
	stopClose         func() bool
}

// openLink asks to continue after offset, or for a snapshot if replicationID is empty. The end of ctx closes the link.
// onConnect gets the link before PSYNC, which a primary answers only when it starts the snapshot.
func openLink(ctx context.Context, pool *respclient.Pool, target linkTarget, replicationID string, offset int64, onConnect func(*link)) (*link, error) {
	connection, err := pool.DialNode(ctx, target.address)
	if err != nil {
		return nil, linkError{err}
	}
	l := &link{Conn: connection.Conn, reader: bufio.NewReader(connection.Conn), linkTarget: target, replicationID: replicationID, offset: offset}
	l.stopClose = context.AfterFunc(ctx, func() { _ = connection.Close() })
	onConnect(l)
	if err = l.requestStream(); err == nil && target.primaryReplicationID != "" && l.replicationID != target.primaryReplicationID {
		err = linkError{fmt.Errorf("%s is no longer a replica of %s", target.address, target.primary)}
	}
	if err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

func (l *link) close() {
	l.stopClose()
	_ = l.Close()
}

func (l *link) send(args ...string) error {
	err := l.SetWriteDeadline(time.Now().Add(linkTimeout))
	if err == nil {
		_, err = l.Write(newRequest(0, args...).encoded)
	}
	if err != nil {
		return linkError{err}
	}
	return nil
}

// readLine skips the empty lines that a primary sends while it prepares a snapshot.
func (l *link) readLine() (string, error) {
	for {
		if err := l.SetReadDeadline(time.Now().Add(linkTimeout)); err != nil {
			return "", linkError{err}
		}
		line, err := l.reader.ReadSlice('\n')
		if err != nil {
			return "", linkError{err}
		} else if line = bytes.TrimSpace(line); len(line) > 0 {
			return string(line), nil
		}
	}
}

func (l *link) requestStream() (err error) {
	psync := []string{"PSYNC", l.replicationID, formatInt(l.offset + 1)}
	if l.replicationID == "" {
		psync = []string{"PSYNC", "?", "-1"}
	}
	var reply string
	// Redis refuses the version. Any refusal that matters recurs at PSYNC.
	for _, args := range [][]string{{"REPLCONF", "capa", "eof", "capa", "psync2"}, {"REPLCONF", "version", declaredVersion}, psync} {
		if err = l.send(args...); err != nil {
			return err
		} else if reply, err = l.readLine(); err != nil {
			return err
		}
		l.isVersionDeclared = l.isVersionDeclared || args[1] == "version" && reply == "+OK"
	}
	refusal := fmt.Errorf("source %s answered PSYNC with %.200q", l.address, reply)
	switch words := strings.Fields(reply); {
	case words[0] == "+CONTINUE" && len(words) == 2 && l.replicationID != "":
		l.replicationID, l.streamStartedAt = words[1], time.Now()
		return nil
	case words[0] == "+FULLRESYNC" && len(words) == 3:
		l.replicationID, l.hasSnapshot, l.isFullSync = words[1], true, true
		l.offset, err = strconv.ParseInt(words[2], 10, 64)
		return err
	case words[0] == "-LOADING" || words[0] == "-NOMASTERLINK" || words[0] == "-MASTERDOWN" || words[0] == "-BUSY":
		return linkError{refusal}
	case strings.HasPrefix(reply, "-ERR BGSAVE failed"):
		return linkError{fmt.Errorf("%w: %w", errForkFailed, refusal)}
	}
	return refusal
}

// copySnapshot writes the snapshot to output. onProgress gets a fraction of 0 if the size is unknown.
func (l *link) copySnapshot(output io.Writer, onProgress func(fraction float64)) error {
	header, err := l.readLine()
	if err != nil {
		return err
	}
	// A diskless snapshot ends with a delimiter, after which the primary waits for an acknowledgment.
	delimiter, isDiskless := strings.CutPrefix(header, "$EOF:")
	totalBytes, err := strconv.ParseInt(strings.TrimPrefix(header, "$"), 10, 64)
	if !isDiskless {
		delimiter = ""
	}
	if !isDiskless && (err != nil || totalBytes <= 0) || len(delimiter) > linkBufferBytes/2 {
		return linkError{fmt.Errorf("source %s sent %.200q, expected a snapshot", l.address, header)}
	}
	buffer := make([]byte, 0, linkBufferBytes)
	for copiedBytes := int64(0); ; {
		space := buffer[len(buffer):cap(buffer)]
		if !isDiskless {
			space = space[:min(int64(len(space)), totalBytes-copiedBytes)]
			onProgress(float64(copiedBytes) / float64(totalBytes))
		}
		deadlineErr := l.SetReadDeadline(time.Now().Add(linkTimeout))
		count, err := l.reader.Read(space)
		if err = errors.Join(err, deadlineErr); err != nil {
			return linkError{err}
		}
		buffer = buffer[:len(buffer)+count]
		data := buffer[:max(len(buffer)-len(delimiter), 0)]
		if _, err := output.Write(data); err != nil {
			return err
		}
		buffer, copiedBytes = buffer[:copy(buffer, buffer[len(data):])], copiedBytes+int64(len(data))
		if isDiskless && string(buffer) == delimiter || !isDiskless && copiedBytes == totalBytes {
			return nil
		}
	}
}
