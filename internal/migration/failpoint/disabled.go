//go:build !failpoints

package failpoint

import "github.com/slotkv/slotkv/internal/rpc/transport"

// Reach does nothing in this build.
func Reach(_, _ string) {}

// HandleMethods does nothing in this build.
func HandleMethods(*transport.Endpoint) {}
