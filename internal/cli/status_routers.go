package cli

import (
	"fmt"
	"io"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxListedRouters bounds the text of the status. Its JSON lists all.
const maxListedRouters = 5

func writeRouters(w io.Writer, routers []api.RouterReport) {
	if len(routers) > 0 {
		fmt.Fprintf(w, "routers:\t%d (%s)\n", len(routers), formatRouterLoad(api.SumRouters(routers)))
	}
	for _, router := range routers[:min(len(routers), maxListedRouters)] {
		name := router.Address + " on " + router.Host
		if router.Zone != "" {
			name += " in " + router.Zone
		}
		if router.IsReplaced {
			name += ", replaced"
		}
		fmt.Fprintf(w, "\t%s (%s, %s)%s\n", name, router.Version, formatRouterLoad(router), router.FormatReporter())
	}
	if len(routers) > maxListedRouters {
		fmt.Fprintf(w, "\tand %d more, which --json lists\n", len(routers)-maxListedRouters)
	}
}

func formatRouterLoad(r api.RouterReport) string {
	return fmt.Sprintf("connections %d, commands/s %.0f, errors/s %.1f", r.ConnectionCount, r.CommandsPerSecond, r.ErrorsPerSecond)
}
