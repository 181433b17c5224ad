package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/auth"
)

const (
	defaultReadyTimeout = 3 * time.Minute
	exitPollInterval    = 500 * time.Millisecond
)

func newClusterCommand() *cobra.Command {
	return newGroupCommand("cluster", "Start and stop the processes of a cluster on this machine",
		newClusterUpCommand(), newClusterDownCommand(), newStartNodeCommand())
}

type clusterUpOptions struct {
	directory    string
	layout       localcluster.Layout
	memoryBytes  int64
	nodeArgs     []string
	routerArgs   []string
	topologyPath string
	machine      string
	credentials  auth.ClientOptions
	cpus         string
	isDetached   bool
	readyTimeout time.Duration
}

// clusterReport is the output of the cluster subcommands.
type clusterReport struct {
	Directory string          `json:"directory"`
	Seed      string          `json:"seed,omitempty"`
	Routers   []string        `json:"routers,omitempty"`
	Shards    int             `json:"shards"`
	Processes []processReport `json:"processes"`
}

type processReport struct {
	*localcluster.Process
	// PID is 0 for a stopped process.
	PID int    `json:"pid"`
	Log string `json:"log"`
}

func newClusterUpCommand() *cobra.Command {
	var options clusterUpOptions
	cmd := &cobra.Command{
		Use:   "up --shards N --dir DIR --base-port P [--detach]",
		Short: "Start three controllers, three nodes per shard and a router on loopback",
		Long: `Start three controllers, three nodes per shard and a router on loopback, and report ready once every slot is served.
Nodes take the client ports P, P+1, ..., and routers P+3020, P+3021, ...; all other ports lie below P+4000.
If DIR already holds a cluster, its stopped processes are started with their data.
With --topology, start this machine's share of a larger cluster; run it on all machines at the same time.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runClusterUp(cmd, options) },
	}
	flags := cmd.Flags()
	flags.StringVar(&options.directory, "dir", "", "directory for data, logs and pid files")
	flags.IntVar(&options.layout.ShardCount, "shards", 3, "number of shards")
	flags.IntVar(&options.layout.SpareCount, "spares", 0, "number of spare nodes")
	flags.IntVar(&options.layout.RouterCount, "routers", localcluster.DefaultRouterCount, "number of routers")
	flags.IntVar(&options.layout.BasePort, "base-port", 7000, "client port of the first node")
	flags.Var((*byteSize)(&options.memoryBytes), "memory", "memory budget of each node (default: that of 'slotkv node')")
	flags.StringArrayVar(&options.nodeArgs, "node-arg", nil, "further argument of every 'slotkv node'; may be repeated")
	flags.StringArrayVar(&options.routerArgs, "router-arg", nil, "further argument of every 'slotkv router'; may be repeated")
	flags.StringVar(&options.cpus, "cpus", "", "pin the processes to these cores with taskset, for example 0-5")
	flags.StringVar(&options.topologyPath, "topology", "", "TOML file that describes a cluster on several machines")
	flags.StringVar(&options.machine, "machine", "", "this machine's host in --topology (default: the host name)")
	for _, name := range []string{"shards", "spares", "base-port", "memory", "node-arg", "routers", "router-arg"} {
		cmd.MarkFlagsMutuallyExclusive("topology", name)
	}
	addClientCredentialFlags(cmd, &options.credentials)
	flags.BoolVar(&options.isDetached, "detach", false, "return once ready, and leave the cluster running")
	flags.DurationVar(&options.readyTimeout, "timeout", defaultReadyTimeout, "longest wait until every slot is served")
	addJSONFlag(cmd)
	requireFlags(cmd, "dir")
	return cmd
}

func runClusterUp(cmd *cobra.Command, options clusterUpOptions) error {
	credentials, err := options.credentials.Load()
	if err != nil {
		return err
	}
	isRestart := localcluster.Exists(options.directory)
	cluster, err := prepareCluster(cmd, options)
	if err != nil {
		return err
	}
	cluster.IsDetached, cluster.CPUs, cluster.Credentials = options.isDetached, options.cpus, credentials
	cluster.WaitForKilled()
	stopped := cluster.ListStopped()
	if len(stopped) == 0 {
		return fmt.Errorf("the cluster in %s is already running; stop it with 'slotkv cluster down'", cluster.Directory)
	}
	if err := cluster.Start(stopped...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), options.readyTimeout)
	defer cancel()
	if err := cluster.WaitUntilReady(ctx, cluster.Processes); err != nil {
		if isRestart && options.isDetached && errors.Is(err, context.DeadlineExceeded) && ctx.Err() != nil {
			// An outage elsewhere must not take this machine's replicas from the shards that serve.
			return errors.Join(fmt.Errorf("%w; its processes keep running", err), cluster.SaveManifest())
		}
		return errors.Join(err, cluster.Stop(stopped...))
	}
	if err := cluster.SaveManifest(); err != nil {
		return err
	}
	report := describeCluster(cluster)
	err = printReport(cmd, report, func(w io.Writer) {
		fmt.Fprintf(w, "ready: %d shards, %d local nodes, --seed %s\n", report.Shards, len(cluster.ListNodes()), cmp.Or(report.Seed, "any node"))
		for _, address := range report.Routers {
			fmt.Fprintln(w, "router:", address)
		}
		if controllers := cluster.ListControllers(); len(controllers) > 0 && controllers[0].HTTPAddress != "" {
			fmt.Fprintln(w, "status page:", api.FormatStatusPageURL(controllers[0].HTTPAddress, cluster.UsesClientTLS()))
		}
	})
	if err != nil || options.isDetached {
		return err
	}
	for slices.ContainsFunc(cluster.Processes, cluster.IsRunning) {
		select {
		case <-cmd.Context().Done():
			return cluster.StopAll()
		case <-time.After(exitPollInterval):
		}
	}
	return nil
}

// prepareCluster creates the cluster, or opens it and rejects flags that contradict its manifest.
func prepareCluster(cmd *cobra.Command, options clusterUpOptions) (*localcluster.Cluster, error) {
	if options.topologyPath != "" {
		return prepareMachine(options)
	}
	if !localcluster.Exists(options.directory) {
		manifest, err := options.layout.BuildManifest()
		if err != nil {
			return nil, err
		}
		manifest.MemoryBytes, manifest.NodeArgs, manifest.RouterArgs = options.memoryBytes, options.nodeArgs, options.routerArgs
		return localcluster.Create(options.directory, manifest)
	}
	cluster, err := localcluster.Open(options.directory)
	if err != nil {
		return nil, err
	}
	flags := cmd.Flags()
	for _, setting := range []struct {
		flag                string
		requested, recorded int
	}{
		{"shards", options.layout.ShardCount, cluster.ShardCount},
		{"spares", options.layout.SpareCount, len(cluster.ListShardNodes(localcluster.NoShard))},
		{"base-port", options.layout.BasePort, cluster.BasePort},
	} {
		if flags.Changed(setting.flag) && setting.requested != setting.recorded {
			return nil, fmt.Errorf("--%s is %d, but the cluster in %s was created with %d",
				setting.flag, setting.requested, cluster.Directory, setting.recorded)
		}
	}
	if flags.Changed("memory") {
		cluster.MemoryBytes = options.memoryBytes
	}
	if flags.Changed("node-arg") {
		cluster.NodeArgs = options.nodeArgs
	}
	if flags.Changed("router-arg") {
		cluster.RouterArgs = options.routerArgs
	}
	return cluster, updateRouterCount(cluster, options.layout.RouterCount, flags.Changed("routers"))
}

// updateRouterCount applies --routers to an existing cluster. Without the flag, only a cluster of an earlier release changes.
func updateRouterCount(cluster *localcluster.Cluster, count int, isExplicit bool) error {
	routers := cluster.ListRouters()
	switch hasTopology := cluster.Processes[0].Machine != ""; {
	case hasTopology && isExplicit:
		return fmt.Errorf("the cluster in %s has a topology file; set routers there instead of --routers", cluster.Directory)
	case hasTopology, !isExplicit && len(cluster.RouterSeeds) > 0:
		return nil
	case count >= 0 && count < len(routers) && slices.ContainsFunc(routers[count:], cluster.IsRunning):
		return fmt.Errorf("--routers %d would drop a running router; stop it first", count)
	default:
		return cluster.SetLoopbackRouters(count)
	}
}

// prepareMachine creates this machine's share of a topology, or opens it if the topology still places the same processes here.
func prepareMachine(options clusterUpOptions) (*localcluster.Cluster, error) {
	topology, err := localcluster.ReadTopology(options.topologyPath)
	if err != nil {
		return nil, err
	}
	if options.machine == "" {
		if options.machine, err = os.Hostname(); err != nil {
			return nil, err
		}
	}
	manifest, err := topology.BuildManifest(options.machine)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", options.topologyPath, err)
	}
	if !localcluster.Exists(options.directory) {
		if err := topology.CheckPlacement(manifest); err != nil {
			return nil, fmt.Errorf("%s: %w", options.topologyPath, err)
		}
		return localcluster.Create(options.directory, manifest)
	}
	cluster, err := localcluster.Open(options.directory)
	if err != nil {
		return nil, err
	}
	// A machine may gain any process, and may lose a controller or router that has stopped.
	isLost := func(p *localcluster.Process) bool {
		return manifest.FindProcess(cmp.Or(p.PeerAddress, p.ClientAddress)) == nil &&
			(p.Kind == localcluster.KindNode || p.Machine != manifest.Processes[0].Machine || cluster.IsRunning(p))
	}
	if cluster.ClusterName != manifest.ClusterName || cluster.BasePort != manifest.BasePort || slices.ContainsFunc(cluster.Processes, isLost) {
		return nil, fmt.Errorf("the cluster in %s has another name or other addresses than %s gives host %s",
			cluster.Directory, options.topologyPath, options.machine)
	}
	cluster.Manifest = manifest
	return cluster, nil
}

func describeCluster(cluster *localcluster.Cluster) clusterReport {
	report := clusterReport{Directory: cluster.Directory, Shards: cluster.ShardCount, Routers: cluster.ListRouterAddresses()}
	for _, process := range cluster.Processes {
		described := processReport{Process: process, Log: cluster.GetLogPath(process)}
		if handle := cluster.GetHandle(process); handle.IsRunning() {
			described.PID = handle.PID
			report.Seed = cmp.Or(report.Seed, process.ClientAddress)
		}
		report.Processes = append(report.Processes, described)
	}
	return report
}

// bindDirectoryAction gives cmd the --dir and --json flags, runs action on the
// cluster in that directory, and prints the summary that action returns.
func bindDirectoryAction(
	cmd *cobra.Command, action func(context.Context, *localcluster.Cluster) (summary string, err error),
) *cobra.Command {
	directory := cmd.Flags().String("dir", "", "directory given to 'slotkv cluster up'")
	requireFlags(cmd, "dir")
	addJSONFlag(cmd)
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cluster, err := localcluster.Open(*directory)
		if err != nil {
			return err
		}
		summary, err := action(cmd.Context(), cluster)
		if err != nil {
			return err
		}
		return printReport(cmd, describeCluster(cluster), func(w io.Writer) { fmt.Fprintln(w, summary) })
	}
	return cmd
}

func newClusterDownCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "down --dir DIR", Short: "Stop every process and keep the data"}
	return bindDirectoryAction(cmd, func(_ context.Context, cluster *localcluster.Cluster) (string, error) {
		running := cluster.ListRunning()
		return fmt.Sprintf("stopped %d processes", len(running)), cluster.StopAll()
	})
}

func newStartNodeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "start-node --dir DIR --port PORT", Short: "Start a stopped node again"}
	port := cmd.Flags().Int("port", 0, "client port of the node or router, or peer port of a controller")
	requireFlags(cmd, "port")
	return bindDirectoryAction(cmd, func(ctx context.Context, cluster *localcluster.Cluster) (string, error) {
		process, err := cluster.FindProcessByPort(*port)
		if err != nil {
			return "", err
		}
		cluster.WaitForKilled()
		cluster.IsDetached = true
		if err := cluster.Start(process); err != nil {
			return "", err
		}
		ctx, cancel := context.WithTimeout(ctx, defaultReadyTimeout)
		defer cancel()
		err = cluster.WaitUntilListening(ctx, process)
		return fmt.Sprintf("started %s with pid %d", process.Name, cluster.GetHandle(process).PID), err
	})
}
