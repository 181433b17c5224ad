package wire

import (
	"fmt"
	"time"
)

const (
	// OverloadReportInterval separates the requests of ModeOverloadReport from a router while it is overloaded.
	OverloadReportInterval = 500 * time.Millisecond
	// OverloadReportLifetime allows for a router that is too starved to keep that interval.
	OverloadReportLifetime = 5 * time.Second
)

// RouterCounts is the Reply.Detail of ModeOverloadReport.
type RouterCounts struct{ Overloaded, Total int }

// AppendDetail appends the encoded counts.
func (c RouterCounts) AppendDetail(buffer []byte) []byte {
	return fmt.Append(buffer, c.Overloaded, c.Total)
}

// ParseRouterCounts undoes AppendDetail.
func ParseRouterCounts(detail []byte) (counts RouterCounts, err error) {
	_, err = fmt.Sscan(string(detail), &counts.Overloaded, &counts.Total)
	return counts, err
}
