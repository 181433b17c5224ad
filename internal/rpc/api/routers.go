package api

import (
	"strings"
	"time"
	"unicode"

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// RouterReportInterval separates the reports of a router.
	RouterReportInterval = 10 * time.Second
	// MaxRouterCount bounds the reports that a node or a controller keeps.
	MaxRouterCount     = 8192
	maxRouterTextBytes = 1 << 10
)

// RouterReport describes one process of a router.
type RouterReport struct {
	// ID is the secret wire.RouterID on the way to the controllers, which keep and publish only its hash.
	ID string `json:"id"`
	// Reporter is "user@host" as the receiving node has verified it. The router is the only source of the other fields.
	Reporter string `json:"reporter,omitempty"`
	// Host is the name of its machine, and Address its --listen.
	Host              string  `json:"host"`
	Address           string  `json:"address"`
	Zone              string  `json:"zone,omitempty"`
	Version           string  `json:"version"`
	ConnectionCount   int64   `json:"connection_count"`
	CommandsPerSecond float64 `json:"commands_per_second"`
	// ErrorsPerSecond counts refusals and unknown outcomes.
	ErrorsPerSecond float64 `json:"errors_per_second"`
	// IsReplaced is true while a process that has a successor still serves connections.
	IsReplaced bool `json:"is_replaced,omitempty"`
	// Warning describes a failed reload of the credentials, or a certificate that expires soon.
	Warning string `json:"warning,omitempty"`
	// IsFinal announces that the process exits.
	IsFinal bool `json:"is_final,omitempty"`
}

// IsValid reports whether the texts of r are short and printable.
func (r *RouterReport) IsValid() bool {
	text := r.ID + r.Reporter + r.Host + r.Address + r.Zone + r.Version
	return r.ID != "" && max(len(text), len(r.Warning)) <= maxRouterTextBytes && !strings.ContainsFunc(text+r.Warning, unicode.IsControl)
}

// SetWarnings joins warnings to a valid Warning.
func (r *RouterReport) SetWarnings(warnings []string) {
	text := strings.Join(strings.FieldsFunc(strings.Join(warnings, "; "), unicode.IsControl), " ")
	r.Warning = strings.ToValidUTF8(text[:min(len(text), maxRouterTextBytes)], "")
}

// FormatReporter returns the words that follow the name of the router, or "" if a node of release 0.5.0 has passed on the report.
func (r *RouterReport) FormatReporter() string {
	if r.Reporter == "" {
		return ""
	}
	return " (reported by " + r.Reporter + ")"
}

// SumRouters returns the total connections and rates of routers.
func SumRouters(routers []RouterReport) (total RouterReport) {
	for _, router := range routers {
		total.ConnectionCount += router.ConnectionCount
		total.CommandsPerSecond += router.CommandsPerSecond
		total.ErrorsPerSecond += router.ErrorsPerSecond
	}
	return total
}

// ReportRouters is served by the controller's leader. A node calls it with the reports that it has received.
const ReportRouters = transport.Method[[]RouterReport, Empty]("cluster.report_routers")
