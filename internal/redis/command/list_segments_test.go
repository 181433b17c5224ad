package command_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func listElements(t *testing.T, executor *commandtest.Executor, arguments ...string) []string {
	reply := string(executor.DoRaw(arguments...))
	require.True(t, strings.HasPrefix(reply, "*"), reply)
	return slices.DeleteFunc(strings.Fields(reply), func(line string) bool { return line[0] == '*' || line[0] == '$' })
}

func TestListWithSegmentsMatchesAModel(t *testing.T) {
	for seed := range uint64(6) {
		random, executor := rand.New(rand.NewPCG(seed, 0)), commandtest.NewExecutor(t)
		model := makeMembers(0, 500<<seed)
		fill(executor, "rpush", "{t}list", model)
		for step := range 600 {
			index, added := random.IntN(len(model)), "added"+strconv.Itoa(step%50)
			switch element, count := model[index], 1+random.IntN(20); random.IntN(12) {
			case 0, 1, 2, 3:
				side := random.IntN(2)
				executor.Do("linsert", "{t}list", []string{"before", "after"}[side], element, added)
				model = slices.Insert(model, slices.Index(model, element)+side, added)
			case 4:
				executor.Do("lrem", "{t}list", "0", element)
				model = slices.DeleteFunc(model, func(other string) bool { return other == element })
			case 5:
				executor.Do("lpush", "{t}list", added, added)
				executor.Do("rpush", "{t}list", added, added)
				model = slices.Concat([]string{added, added}, model, []string{added, added})
			case 6:
				executor.Do("ltrim", "{t}list", strconv.Itoa(count%4), strconv.Itoa(-1-count%3))
				model = model[count%4 : len(model)-count%3]
			case 7:
				executor.Do("lset", "{t}list", strconv.Itoa(index), added)
				model[index] = added
			case 8:
				require.Equal(t, strconv.Itoa(slices.Index(model, element)), executor.Do("lpos", "{t}list", element))
				require.Equal(t, element, executor.Do("lindex", "{t}list", strconv.Itoa(index)))
			case 9:
				popped := listElements(t, executor, "rpop", "{t}list", strconv.Itoa(count))
				slices.Reverse(popped)
				require.Equal(t, model[len(model)-count:], popped)
				fill(executor, "rpush", "{t}list", popped)
			case 10:
				require.Equal(t, model[index:min(index+10*count+1, len(model))], listElements(t, executor, "lrange", "{t}list", strconv.Itoa(index), strconv.Itoa(index+10*count)))
			case 11:
				switch count {
				case 1:
					storagetest.Flush(t, executor.Store)
				case 2:
					executor.Require("copy {t}list {t}copy", "1")
					executor.Require("rename {t}copy {t}list", "OK")
				}
			}
		}
		require.Equal(t, model, listElements(t, executor, "lrange", "{t}list", "0", "-1"))
		require.Equal(t, len(model), executor.CountStorageKeys("{t}list")["m"])
		executor.Require("del {t}list", "1")
		require.Zero(t, executor.CountStorageKeys("{t}list")["m"])
	}
}

func TestEditOfALongListMovesElementsOnlyBeforeClusterVersion5(t *testing.T) {
	for version, isMoved := range map[clusterversion.Version]bool{clusterversion.Release040: true, clusterversion.Release050: false} {
		executor, members := commandtest.NewExecutor(t), makeMembers(0, 2000)
		executor.ClusterVersion = version
		fill(executor, "rpush", "list", members)
		executor.Require("linsert list after "+members[1000]+" added", "2001")
		require.Equal(t, isMoved, len(executor.LastEffects) > 200, "version %d has %d bytes of effects", version, len(executor.LastEffects))
	}
}

// BenchmarkScatteredInserts keeps a list at its limit of segments.
func BenchmarkScatteredInserts(b *testing.B) {
	for _, version := range []clusterversion.Version{clusterversion.Release040, clusterversion.Release050} {
		b.Run("version "+strconv.Itoa(int(version)), func(b *testing.B) {
			executor, members := commandtest.NewExecutor(b), makeMembers(0, largeCount)
			executor.ClusterVersion = version
			fill(executor, "rpush", "list", members)
			for b.Loop() {
				executor.Do("linsert", "list", "after", members[rand.IntN(len(members))], "added")
			}
		})
	}
}
