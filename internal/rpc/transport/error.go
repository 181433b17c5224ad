package transport

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// Code classifies an Error. Packages may define further codes.
type Code string

// Codes with a meaning in this package. CallLeader retries CodeNotLeader and CodeUnavailable.
const (
	CodeFailed       Code = "failed"
	CodeNotLeader    Code = "not_leader"
	CodeUnavailable  Code = "unavailable"
	CodeWrongCluster Code = "wrong_cluster"
	CodeWrongVersion Code = "wrong_version"
)

const maxErrorBytes = 1 << 20

// Error is a handler's error as the caller receives it. A handler error of another type has
// CodeFailed. Any other error from a call leaves its outcome unknown.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// Leader is the peer address of the leader, if Code is CodeNotLeader and a leader is known.
	Leader string `json:"leader,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewNotLeaderError returns the error that sends CallLeader on to leader, which may be empty.
func NewNotLeaderError(leader string) error {
	return &Error{Code: CodeNotLeader, Message: "the replica is not the leader", Leader: leader}
}

// HasCode reports whether err is an Error with the given code.
func HasCode(err error, code Code) bool {
	remote, isRemote := errors.AsType[*Error](err)
	return isRemote && remote.Code == code
}

func writeError(w http.ResponseWriter, err error) {
	body := Error{Code: CodeFailed, Message: err.Error()}
	if typed, isTyped := errors.AsType[*Error](err); isTyped {
		body.Code, body.Leader = typed.Code, typed.Leader
	}
	w.WriteHeader(http.StatusConflict)
	_ = json.NewEncoder(w).Encode(body) // The caller detects a broken connection.
}

func readError(address string, response *http.Response) error {
	var remote Error
	if err := json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(&remote); err != nil {
		return fmt.Errorf("peer %s answered with HTTP status %q", address, response.Status)
	}
	return &remote
}
