package controller

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestCatalogWarningNamesOnlyPatternsThatExist(t *testing.T) {
	state, distributor := clusterstate.New(), catalogDistributor{catalogExchanges: newCatalogExchanges()}
	state.Shards[0], state.Catalog = &clusterstate.Shard{}, catalog.Catalog{"archive": {Version: 1}}
	distributor.catalogExchanges.lastByShard.Store(api.ShardID(0), catalogExchange{err: errors.New("no leader")})
	var warnings warningList
	distributor.addCatalogWarning(&warnings, state)
	require.NotContains(t, warnings[0].text, "--require-watch")
	change := catalog.RequiredWatches.NewChange(state.Catalog, catalog.KeyPatterns{"{*}:wallet"})
	state.Catalog = state.Catalog.Merge(catalog.Catalog{change.Section: {Version: 2, Value: change.Value}})
	distributor.addCatalogWarning(&warnings, state)
	require.Contains(t, warnings[1].text, "--require-watch")
}
