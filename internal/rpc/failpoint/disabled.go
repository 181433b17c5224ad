//go:build !failpoints

package failpoint

import "github.com/slotkv/slotkv/internal/rpc/transport"

// RunHook does nothing in this build.
func RunHook(_, _ string) {}

// HandleMethods does nothing in this build.
func HandleMethods(*transport.Endpoint) {}
