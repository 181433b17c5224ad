package wire

import "time"

// ClientTimeout is the time for which a client waits, as it or its user has declared. The zero value declares none.
type ClientTimeout struct {
	Duration time.Duration
	// CoversPipeline is set if Duration is for all replies to a pipeline, and not for each.
	CoversPipeline bool
}

func (t *ClientTimeout) appendFields(buffer []byte) []byte {
	return appendBool(appendUint(buffer, 25, uint64(t.Duration.Milliseconds())), 26, t.CoversPipeline)
}

// decodeField ignores any other field.
func (t *ClientTimeout) decodeField(fields *fieldReader) {
	switch fields.number {
	case 25:
		t.Duration = time.Duration(fields.getBounded(uint64(MaxTimeout.Milliseconds()))) * time.Millisecond
	case 26:
		t.CoversPipeline = fields.getBool()
	}
}
