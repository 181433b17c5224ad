package clientconn

import (
	"bytes"
	"crypto/tls"
	"reflect"
)

// maxIdleTLSBufferBytes is the unused capacity up to which an idle connection keeps a buffer of package tls.
const maxIdleTLSBufferBytes = 2 << 10

// tlsBufferIndexes locate the buffers of a tls.Conn for records and for handshake messages. Package tls
// keeps them at the largest size that they have had, and has no call that releases them.
var tlsBufferIndexes = findTLSBuffers()

func findTLSBuffers() (indexes []int) {
	for field := range reflect.TypeFor[tls.Conn]().Fields() {
		if (field.Name == "rawInput" || field.Name == "hand") && field.Type == reflect.TypeFor[bytes.Buffer]() {
			indexes = append(indexes, field.Index[0])
		}
	}
	return indexes
}

// shrinkTLSBuffers keeps the unread contents of the buffers. No call of conn may be in progress.
func shrinkTLSBuffers(conn *tls.Conn) {
	for _, index := range tlsBufferIndexes {
		buffer := (*bytes.Buffer)(reflect.ValueOf(conn).Elem().Field(index).Addr().UnsafePointer())
		// A buffer that fits its incomplete record stays, because the next read would allocate it again.
		if buffer.Cap() > maxIdleTLSBufferBytes && (buffer.Len() == 0 || buffer.Cap() > maxUndecryptedBytes) {
			*buffer = *bytes.NewBuffer(append([]byte(nil), buffer.Bytes()...))
		}
	}
}
