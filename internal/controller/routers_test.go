package controller

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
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

func TestRestartedRouterIsListedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(leader)
		sendReport := func(version, address string) (listed []string) {
			time.Sleep(time.Second)
			_, err := l.recordRouters(t.Context(), []api.RouterReport{{ID: version, Version: version, Host: "host", Address: address}})
			require.NoError(t, err)
			for _, router := range l.routers.listRouters(time.Now()) {
				listed = append(listed, router.Version)
			}
			return listed
		}
		sendReport("other", ":2")
		sendReport("former", ":1")
		require.ElementsMatch(t, []string{"other", "restarted"}, sendReport("restarted", ":1"))
		require.Len(t, sendReport("former", ":1"), 3, "a process that still reports is listed")
	})
}
