package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestReporterThatFillsTheRegistryHidesNoRouter(t *testing.T) {
	var reports []api.RouterReport
	for index := range api.MaxRouterCount + 1 {
		reports = append(reports, api.RouterReport{ID: fmt.Sprint(index), Reporter: "reader@192.0.2.1"})
	}
	l := new(leader)
	_, err := l.recordRouters(t.Context(), append(reports, api.RouterReport{ID: "real", Reporter: "game@192.0.2.2", Host: "real"}))
	require.NoError(t, err)
	routers := l.routers.listRouters(time.Time{})
	require.Len(t, routers, api.MaxRouterCount)
	require.True(t, slices.ContainsFunc(routers, func(router api.RouterReport) bool { return router.Host == "real" }))
}
