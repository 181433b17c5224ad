//go:build extended

package importexport

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestFunctionsAreImportedAndExported(t *testing.T) {
	t.Parallel()
	source, cluster := startServer(t, t.TempDir()), clustertest.Start(t, clustertest.Options{ShardCount: 2})
	loadLibrary := func(name string, result int) {
		source.run(t, "function", "load", "replace", fmt.Sprintf("#!lua name=%s\nredis.register_function('%[1]s', function() return %d end)", name, result))
	}
	requireResults := func(client redis.Cmdable) {
		for name, expected := range map[string]int{"kept": 1, "replaced": 2, "added": 3} {
			require.EqualValues(t, expected, client.FCall(t.Context(), name, []string{name}).Val(), name)
		}
		require.ErrorContains(t, client.FCall(t.Context(), "deleted", []string{"k"}).Err(), "not found")
	}
	for _, name := range []string{"kept", "replaced", "deleted"} {
		loadLibrary(name, 1)
	}
	live := startImport(t, cluster, source.address)
	live.waitForWrites(source.Client)
	loadLibrary("replaced", 2)
	loadLibrary("added", 3)
	source.run(t, "function", "delete", "deleted")
	source.run(t, "client", "pause", clustertest.WaitTimeout.Milliseconds(), "write")
	live.requireFinish()
	requireResults(live.destination)

	backupDirectory, directory := t.TempDir(), t.TempDir()
	cluster.RunCLI("backup", "--dir", backupDirectory)
	clustertest.RequireSuccess(t, "export", "backup", "--dir", backupDirectory, "--output", filepath.Join(directory, "dump.rdb"))
	requireResults(startServer(t, directory).Client)
}

func makeLibrary(name, functionName string, result int) string {
	return fmt.Sprintf("#!lua name=%s\nredis.register_function('%s', function() return %d end)", name, functionName, result)
}

func requireLibraries(t *testing.T, client redis.Cmdable, expectedCodes ...string) {
	t.Helper()
	libraries, err := client.FunctionList(t.Context(), redis.FunctionListQuery{WithCode: true}).Result()
	require.NoError(t, err)
	var codes []string
	for _, library := range libraries {
		codes = append(codes, library.Code)
	}
	require.ElementsMatch(t, expectedCodes, codes)
}

func TestLibrariesOfAllSourceShardsAreMerged(t *testing.T) {
	t.Parallel()
	primaries, source := startSourceCluster(t, 2)
	for _, primary := range primaries {
		for _, name := range []string{"shop", "partial", "obsolete"} {
			primary.run(t, "function", "load", makeLibrary(name, name, 1))
		}
	}
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), primaries[0].address)
	live.waitForWrites(source)
	for _, primary := range primaries {
		primary.run(t, "function", "load", "replace", makeLibrary("shop", "shop", 2))
		primary.run(t, "function", "delete", "shop")
		primary.run(t, "function", "load", makeLibrary("renamed", "shop", 3))
		live.waitForWrites(source)
	}
	live.kill()
	for index, primary := range primaries {
		primary.run(t, "flushall") // The importer takes a new snapshot, and never applies the deletion.
		primary.run(t, "function", "delete", "obsolete")
		primary.run(t, "function", "load", makeLibrary("versioned", "versioned", index))
	}
	primaries[1].run(t, "function", "delete", "partial")
	require.Regexp(t, `differs between the source's shards.*name=versioned`, live.finish().Stderr)
	primaries[0].run(t, "function", "load", "replace", makeLibrary("versioned", "versioned", 1))
	live.requireFinish()
	requireLibraries(t, live.destination, makeLibrary("renamed", "shop", 3), makeLibrary("partial", "partial", 1), makeLibrary("versioned", "versioned", 1))
}

func TestReleaseReplacesTheLibrariesOfAFailedFinish(t *testing.T) {
	t.Parallel()
	source, proxy := startServer(t, t.TempDir()), startRecordingProxy(t)
	source.run(t, "function", "load", makeLibrary("shop", "price", 1))
	live := startImport(t, proxy.cluster, source.address)
	live.waitForWrites(source.Client)
	requireLibraries(t, live.destination) // An abandoned import must leave none.
	live.kill()
	proxy.setFilter(func(args []string) bool { return isImportStep(args, "release") })
	clustertest.RequireFailure(t, "REJECTED", "import", "live", "--finish", "--seed", proxy.seed, "--source", source.address, "--dir", live.getDirectory())
	source.run(t, "function", "flush")
	source.run(t, "function", "load", makeLibrary("renamed", "price", 2))
	live.start()
	live.waitForWrites(source.Client)
	source.kill()
	proxy.cluster.RunCLI("import", "release", "--dir", live.getDirectory(), "--accept-data-loss")
	requireLibraries(t, live.destination, makeLibrary("renamed", "price", 2))
}

func TestFileReplacesALibraryOnlyOnRequest(t *testing.T) {
	t.Parallel()
	source, cluster := startServer(t, t.TempDir()), clustertest.Start(t, clustertest.Options{})
	source.run(t, "function", "load", makeLibrary("shop", "price", 1))
	destination := cluster.NewClient()
	require.NoError(t, destination.FunctionLoad(t.Context(), makeLibrary("shop", "price", 2)).Err())
	args := []string{"import", "files", "--seed", cluster.GetSeed(), source.saveFile(t)}
	clustertest.RequireFailure(t, "Library 'shop' already exists", args...)
	requireLibraries(t, destination, makeLibrary("shop", "price", 2))
	clustertest.RequireSuccess(t, append(slices.Clone(args), "--replace")...)
	requireLibraries(t, destination, makeLibrary("shop", "price", 1))
}

// The libraries are loaded after the last round of the comparison.
func TestFinishNoticesAWriteWhileItLoadsTheLibraries(t *testing.T) {
	t.Parallel()
	source, proxy := startServer(t, t.TempDir()), startRecordingProxy(t)
	source.run(t, "function", "load", makeLibrary("shop", "price", 1))
	source.run(t, "set", "voucher", "valid")
	args := []string{"import", "live", "--finish", "--seed", proxy.seed, "--source", source.address, "--dir", t.TempDir()}
	for _, write := range [][]any{{"set", "purchase", "paid"}, {"del", "voucher"}, {"function", "load", "replace", makeLibrary("shop", "price", 2)}} {
		proxy.setFilter(func(request []string) bool {
			return strings.EqualFold(request[0], "function") && source.Do(t.Context(), write...).Err() != nil
		})
		clustertest.RequireFailure(t, "the source accepted writes", args...)
	}
	proxy.setFilter(nil)
	clustertest.RequireSuccess(t, args...)
	destination := proxy.cluster.NewClient()
	requireSameContents(t, readContents(t, source.Client), destination)
	requireLibraries(t, destination, makeLibrary("shop", "price", 2))
}
