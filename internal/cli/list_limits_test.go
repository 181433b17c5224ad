package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestTruncatedListsSaySo(t *testing.T) {
	var text strings.Builder
	writeRouters(&text, make([]api.RouterReport, maxListedRouters))
	writeLoad(&text, api.LoadReport{Slots: make([]api.SlotLoad, 2)}, 0)
	require.NotContains(t, text.String(), "--")
	writeRouters(&text, make([]api.RouterReport, maxListedRouters+3))
	writeLoad(&text, api.LoadReport{Slots: make([]api.SlotLoad, 2)}, 2)
	require.Contains(t, text.String(), "and 3 more")
	require.Contains(t, text.String(), "ends after 2 rows")
}
