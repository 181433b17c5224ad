package resp

import (
	"fmt"
	"net"
	"strings"
)

var bracketRemover = strings.NewReplacer("[", "", "]", "")

// FormatMoved returns the text of a redirect to address, which is in the form of net.JoinHostPort.
// Clients split at the last colon, so an IPv6 host has no brackets.
func FormatMoved(slotID int, address string) string {
	return fmt.Sprintf("MOVED %d %s", slotID, bracketRemover.Replace(address))
}

// ParseMoved returns the address that an error reply redirects to, in the form of net.JoinHostPort.
// The reply may include its type byte and its line ending.
func ParseMoved(reply string) (address string, isMoved bool) {
	fields := strings.Fields(strings.TrimPrefix(reply, "-"))
	if len(fields) != 3 || fields[0] != "MOVED" {
		return "", false
	}
	endpoint := bracketRemover.Replace(fields[2])
	index := strings.LastIndexByte(endpoint, ':')
	if index < 0 {
		return "", false
	}
	return net.JoinHostPort(endpoint[:index], endpoint[index+1:]), true
}
