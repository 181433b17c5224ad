package wire

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"time"
)

const (
	// UpgradeCommand turns a client connection into a shard stream: SHARDSTREAM version router-id [RELAY].
	UpgradeCommand = "SHARDSTREAM"
	// RelayOption makes a follower pass the stream to its leader.
	RelayOption = "RELAY"
	// Version is the version of the protocol.
	Version = 1
	// AcknowledgementTimeout is the TCP_USER_TIMEOUT of both ends. Their retransmissions would otherwise back off during a
	// partition, and leave the stream silent afterwards for as long as the partition has lasted.
	AcknowledgementTimeout = 2 * time.Second
)

// RouterID identifies one run of a client. It is random and secret, because its holder can fence that client's writes.
type RouterID [16]byte

// String returns the ID in hexadecimal.
func (id RouterID) String() string { return hex.EncodeToString(id[:]) }

// AppendUpgrade appends the RESP command that opens a stream.
func AppendUpgrade(buffer []byte, id RouterID) []byte {
	return AppendCommand(buffer, UpgradeCommand, strconv.Itoa(Version), id.String())
}

// AppendRelayedUpgrade is AppendUpgrade with RelayOption.
func AppendRelayedUpgrade(buffer []byte, id RouterID) []byte {
	return AppendCommand(buffer, UpgradeCommand, strconv.Itoa(Version), id.String(), RelayOption)
}

// CutRelayOption returns the arguments for ParseUpgrade.
func CutRelayOption(args [][]byte) (_ [][]byte, isRelayed bool) {
	if len(args) == 4 && string(args[3]) == RelayOption {
		return args[:3], true
	}
	return args, false
}

// ParseUpgrade checks the arguments of UpgradeCommand, of which the first is its name.
func ParseUpgrade(args [][]byte) (id RouterID, _ error) {
	if len(args) < 2 || string(args[1]) != strconv.Itoa(Version) {
		return id, fmt.Errorf("this node supports only version %d of shard streams", Version)
	}
	if len(args) == 3 && len(args[2]) == hex.EncodedLen(len(id)) {
		_, err := hex.Decode(id[:], args[2])
		if err == nil {
			return id, nil
		}
	}
	return RouterID{}, fmt.Errorf("%s needs a router ID of %d hexadecimal digits", UpgradeCommand, hex.EncodedLen(len(id)))
}

// AppendCommand appends one command in the form of Request.Payload: a RESP array of bulk strings.
func AppendCommand[T string | []byte](buffer []byte, args ...T) []byte {
	buffer = append(strconv.AppendInt(append(buffer, '*'), int64(len(args)), 10), "\r\n"...)
	for _, arg := range args {
		buffer = append(strconv.AppendInt(append(buffer, '$'), int64(len(arg)), 10), "\r\n"...)
		buffer = append(append(buffer, arg...), "\r\n"...)
	}
	return buffer
}
