package importer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha1"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/slotkv/slotkv/internal/operator/respclient"
)

const (
	// maxMonitorLineBytes holds a script of 1 MB, the largest that slotkv loads, with every byte escaped.
	maxMonitorLineBytes   = 4<<20 + 1<<10
	maxSampledScriptBytes = 32 << 20
)

// scriptUse is what a sample has shown of one script.
type scriptUse struct {
	// body is nil unless a client has sent it.
	body []byte
	// needsCopy is set if a client has called the script by its digest, or has loaded it to do so.
	needsCopy bool
}

// isPermanentRefusal distinguishes a missing permission or command from LOADING and BUSY.
func isPermanentRefusal(reply respclient.ReplyError) bool {
	return strings.HasPrefix(string(reply), "NOPERM") || strings.HasPrefix(string(reply), "ERR")
}

// monitorScripts returns the scripts that the node's clients use during scriptSampleDuration, by their digests.
func monitorScripts(ctx context.Context, pool *respclient.Pool, address string) (map[string]scriptUse, error) {
	connection, err := pool.DialNode(ctx, address)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, scriptSampleDuration)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	if _, err := connection.Write(newRequest(0, "MONITOR").encoded); err != nil {
		return nil, err
	}
	uses, lines := map[string]scriptUse{}, bufio.NewReaderSize(connection.Conn, maxMonitorLineBytes)
	for bodyBytes, isContinuation := 0, false; len(uses) < maxScriptCount && bodyBytes < maxSampledScriptBytes; {
		line, err := lines.ReadSlice('\n')
		isWhole := err == nil && !isContinuation
		if isContinuation = errors.Is(err, bufio.ErrBufferFull); err != nil && !isContinuation {
			break
		} else if isWhole && line[0] == '-' {
			return nil, respclient.ReplyError(bytes.TrimSpace(line[1:]))
		} else if digest, use := parseScriptUse(line); isWhole && digest != "" {
			if earlier := uses[digest]; earlier.body != nil {
				use.body = earlier.body
			} else {
				bodyBytes += len(use.body)
			}
			uses[digest] = scriptUse{use.body, use.needsCopy || uses[digest].needsCopy}
		}
	}
	return uses, nil
}

// parseScriptUse parses a line such as `+1.5 [0 10.0.0.1:4000] "evalsha" "04a7..." "0"`. digest is empty for other commands.
func parseScriptUse(line []byte) (digest string, use scriptUse) {
	_, arguments, _ := bytes.Cut(line, []byte(`] "`))
	name, arguments, _ := bytes.Cut(arguments, []byte(`" `))
	command := strings.ToLower(string(name))
	if command != "script" && !strings.HasPrefix(command, "eval") {
		return "", use
	}
	argument, rest := cutQuoted(string(arguments))
	switch {
	case strings.HasPrefix(command, "evalsha") && len(argument) == 2*sha1.Size:
		return strings.ToLower(argument), scriptUse{needsCopy: true}
	case command == "script" && strings.EqualFold(argument, "load"):
		argument, _ = cutQuoted(rest)
		use.needsCopy = true
	case command != "eval" && command != "eval_ro":
		return "", use
	}
	use.body = []byte(argument)
	return fmt.Sprintf("%x", sha1.Sum(use.body)), use
}

// cutQuoted returns an empty argument if text starts with none. The escapes of MONITOR are a subset of Go's.
func cutQuoted(text string) (argument, rest string) {
	quoted, _ := strconv.QuotedPrefix(text)
	argument, _ = strconv.Unquote(quoted)
	return argument, strings.TrimPrefix(text[len(quoted):], " ")
}
