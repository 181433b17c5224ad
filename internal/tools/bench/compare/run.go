package compare

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/operator/process"
	"github.com/slotkv/slotkv/internal/tools/bench"
	"github.com/slotkv/slotkv/internal/tools/bench/migrator"
)

// Config selects what to compare.
type Config struct {
	// Targets holds benchmark names such as set-p16, or the targets of their metrics. Empty selects all.
	Targets []string
	// Systems replaces slotkv and each benchmark's default peers.
	Systems     []string
	RepeatCount int
	// ServerCPUs and ClientCPUs are taskset lists, or empty for no pinning.
	ServerCPUs, ClientCPUs string
	// Binary runs the benchmarks and the slotkv clusters. BaselineBinary, if set, is an earlier slotkv.
	Binary, BaselineBinary string
	// PeerDirectories are searched for the peers' executables before PATH.
	PeerDirectories []string
	// DataDirectory holds the clusters' data. ReportDirectory, if set, receives each run's report.
	DataDirectory, ReportDirectory string

	Duration                    time.Duration
	CutoverCount                int
	CutoverBulkBytes, BulkBytes int64
	RunTimeout                  time.Duration
	ReportProgress              func(message string)
}

func (c Config) findPeerExecutable(s system) (string, error) {
	name := s.getExecutableName()
	for _, directory := range c.PeerDirectories {
		for _, candidate := range []string{filepath.Join(directory, name), filepath.Join(directory, string(s.product), "bin", name)} {
			if path, err := exec.LookPath(candidate); err == nil {
				return path, nil
			}
		}
	}
	path, err := exec.LookPath(name)
	if err != nil {
		return "", fmt.Errorf("system %s needs %s in a peer directory or on PATH", s.name, name)
	}
	return path, nil
}

func (c Config) selectBenchmarks() (selected []benchmark, err error) {
	isMatch := func(b benchmark, name string) bool {
		return strings.EqualFold(b.name, name) || slices.ContainsFunc(b.metrics, func(m metric) bool { return strings.EqualFold(m.target, name) })
	}
	all := listBenchmarks(c)
	for _, b := range all {
		if len(c.Targets) == 0 || slices.ContainsFunc(c.Targets, func(name string) bool { return isMatch(b, name) }) {
			selected = append(selected, b)
		}
	}
	for _, name := range c.Targets {
		if !slices.ContainsFunc(all, func(b benchmark) bool { return isMatch(b, name) }) {
			return nil, fmt.Errorf("unknown target %q, expected one of %s", name, strings.Join(ListBenchmarkNames(), ", "))
		}
	}
	return selected, nil
}

func (c Config) selectSystems(b benchmark) (selected []system, err error) {
	names := c.Systems
	if len(names) == 0 {
		names = append([]string{currentSystem}, b.peers...)
		if c.BaselineBinary != "" {
			names = append(names, baselineSystem)
		}
	}
	for _, name := range names {
		index := slices.IndexFunc(systems, func(s system) bool { return strings.EqualFold(s.name, name) })
		switch {
		case index < 0:
			return nil, fmt.Errorf("unknown system %q, expected one of %s", name, strings.Join(ListSystemNames(), ", "))
		case systems[index].name == baselineSystem && c.BaselineBinary == "":
			return nil, errors.New("system baseline needs the path of a baseline binary")
		case systems[index].product != migrator.SlotKV:
			if _, err := c.findPeerExecutable(systems[index]); err != nil {
				return nil, err
			}
		}
		selected = append(selected, systems[index])
	}
	return selected, nil
}

// Run runs each benchmark on each of its systems in turn, RepeatCount times. The
// systems of one repeat share a random seed. A failed run is listed in the table's Failures.
func Run(ctx context.Context, config Config) (*Table, error) {
	if config.RepeatCount < 1 || config.CutoverCount < 1 || config.Duration <= 0 {
		return nil, fmt.Errorf("repeats are %d, cutovers %d and the duration %s, expected all to be positive",
			config.RepeatCount, config.CutoverCount, config.Duration)
	}
	benchmarks, err := config.selectBenchmarks()
	if err != nil {
		return nil, err
	}
	selectedSystems := make([][]system, len(benchmarks))
	for index, b := range benchmarks {
		if selectedSystems[index], err = config.selectSystems(b); err != nil {
			return nil, err
		}
	}
	table := &Table{Guarantees: map[string]string{}}
	for index, b := range benchmarks {
		rows := table.addRows(b)
		for repeat := range config.RepeatCount {
			seed := rand.Uint32()
			for _, s := range selectedSystems[index] {
				runName := fmt.Sprintf("%s.%s.%d", b.name, s.name, repeat+1)
				report, err := runOnce(ctx, config, s, b, seed, runName)
				if ctx.Err() != nil {
					return table, context.Cause(ctx)
				}
				config.ReportProgress(runName + ": " + table.addRun(rows, s, runName, report, err))
			}
		}
	}
	return table, nil
}

func startCluster(ctx context.Context, config Config, s system, b benchmark) (seed string, destroy func() error, err error) {
	if s.product != migrator.SlotKV {
		cluster, err := startPeerCluster(ctx, config, s, b)
		if err != nil {
			return "", nil, err
		}
		return cluster.getAddress(0), cluster.destroy, nil
	}
	cluster, err := localcluster.CreateTemporary(config.DataDirectory, localcluster.Layout{ShardCount: b.shardCount})
	if err != nil {
		return "", nil, err
	}
	cluster.Binary, cluster.CPUs = config.Binary, config.ServerCPUs
	if s.name == baselineSystem {
		cluster.Binary = config.BaselineBinary
	}
	client, err := cluster.Launch(ctx)
	if err != nil {
		return "", nil, errors.Join(err, cluster.Destroy())
	}
	client.Close()
	return cluster.ListSeeds()[0], cluster.Destroy, nil
}

func runOnce(ctx context.Context, config Config, s system, b benchmark, seed uint32, runName string) (_ *bench.Report, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, config.RunTimeout, fmt.Errorf("the run exceeded %s", config.RunTimeout))
	defer cancel()
	address, destroy, err := startCluster(ctx, config, s, b)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, destroy()) }()

	args := process.PinArgs(config.ClientCPUs, append([]string{
		config.Binary, "bench", "--json", "--seed", address, "--random-seed", fmt.Sprint(seed), "--timeline-interval", "100ms",
		"--workload", b.workload, "--pipeline", strconv.Itoa(b.pipelineDepth), "--durability-command", s.durabilityCommand,
	}, strings.Fields(b.flags)...))
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, args[0], args[1:]...)
	command.Stderr = &stderr
	output, runErr := command.Output()
	if config.ReportDirectory != "" && len(output) > 0 {
		if err := os.WriteFile(filepath.Join(config.ReportDirectory, runName+".json"), output, 0o644); err != nil {
			return nil, err
		}
	}
	var report bench.Report
	if json.Unmarshal(output, &report) != nil {
		lines := strings.Split(strings.TrimSpace(stderr.String()), "\n")
		return nil, errors.Join(context.Cause(ctx), runErr, errors.New(lines[len(lines)-1]))
	}
	if err := report.Check(); err != nil {
		return nil, fmt.Errorf("%w %q", err, slices.Concat(report.WrongAnswers, report.Failures))
	}
	return &report, nil
}
