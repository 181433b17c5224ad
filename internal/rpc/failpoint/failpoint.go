// Package failpoint lets a test stop a process at a named step, inject a fault there, and let it
// continue. Without the build tag "failpoints", RunHook does nothing and no method is served.
package failpoint

import (
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// Name is the name of a failpoint: a step and the subject of that step, such as an entry's kind.
type Name struct {
	Step    string `json:"step"`
	Subject string `json:"subject"`
}

func (n Name) String() string { return n.Step + ":" + n.Subject }

// Methods of a process that was built with the tag.
const (
	// Enable makes every goroutine that reaches the failpoint block there.
	Enable = transport.Method[Name, api.Empty]("failpoint.enable")
	// IsReached reports whether a goroutine is blocked at the failpoint.
	IsReached = transport.Method[Name, bool]("failpoint.is_reached")
	// Disable lets the blocked goroutines continue.
	Disable = transport.Method[Name, api.Empty]("failpoint.disable")
)
