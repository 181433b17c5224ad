package bench

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/tools/bench/migrator"
)

const (
	maxConcurrentProbes = 64
	probeTimeout        = 2 * time.Second
)

// identifyServer returns the product and its version. Every product also reports a redis_version.
func identifyServer(ctx context.Context, client *admin.Client, address string) (migrator.Product, string, error) {
	fields, err := client.ReadInfo(ctx, address, "server")
	if err != nil {
		return "", "", err
	}
	for _, product := range []migrator.Product{migrator.SlotKV, migrator.Kvrocks, migrator.Valkey} {
		if version, ok := fields[string(product)+"_version"]; ok || strings.EqualFold(fields["server_name"], string(product)) {
			return product, version, nil
		}
	}
	return migrator.Redis, fields["redis_version"], nil
}

func loadScripts(ctx context.Context, client *admin.Client, shards []*admin.Shard, scripts []string) error {
	var loads errgroup.Group
	loads.SetLimit(maxConcurrentProbes)
	for _, shard := range shards {
		for _, script := range scripts {
			loads.Go(func() error {
				// Valkey does not replicate SCRIPT LOAD, and a replica needs the script only after a failover.
				for _, replica := range shard.Replicas {
					replicaContext, cancel := context.WithTimeout(ctx, probeTimeout)
					_, _ = client.Do(replicaContext, replica, "SCRIPT", "LOAD", script)
					cancel()
				}
				if _, err := client.Do(ctx, shard.Primary, "SCRIPT", "LOAD", script); err != nil {
					return fmt.Errorf("SCRIPT LOAD on %s: %w", shard.Primary, err)
				}
				return nil
			})
		}
	}
	return loads.Wait()
}

// cpuSample holds the CPU seconds used so far by the benchmark and by each node that answered.
type cpuSample struct {
	client float64
	nodes  map[string]float64
}

func sampleCPU(ctx context.Context, client *admin.Client, shards []*admin.Shard, routers []string) cpuSample {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	sample := cpuSample{nodes: map[string]float64{}}
	var mutex sync.Mutex
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentProbes)
	addresses := slices.Clone(routers)
	for _, shard := range shards {
		addresses = append(append(addresses, shard.Primary), shard.Replicas...)
	}
	for _, address := range addresses {
		probes.Go(func() error {
			if fields, err := client.ReadInfo(ctx, address, "cpu"); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				sample.nodes[address] = sumCPUSeconds(fields)
			}
			return nil
		})
	}
	_ = probes.Wait()
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		sample.client = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	return sample
}

// sumCPUSeconds includes children, because Valkey and Redis fork to migrate.
func sumCPUSeconds(fields map[string]string) (total float64) {
	for _, name := range []string{"used_cpu_sys", "used_cpu_user", "used_cpu_sys_children", "used_cpu_user_children"} {
		seconds, _ := strconv.ParseFloat(fields[name], 64)
		total += seconds
	}
	return total
}

// subtractServerSeconds omits the nodes that were unreachable or have restarted.
func (s cpuSample) subtractServerSeconds(earlier cpuSample) map[string]float64 {
	used := map[string]float64{}
	for address, seconds := range s.nodes {
		if earlierSeconds, ok := earlier.nodes[address]; ok {
			used[address] = max(0, seconds-earlierSeconds)
		}
	}
	return used
}
