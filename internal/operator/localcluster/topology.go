package localcluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/controller/placement"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/auth"
)

const (
	topologyVersion = 1
	defaultBasePort = 7000
	maxMachineCount = 10_000
)

// Topology describes a cluster on several machines. Every machine derives the same placement from it.
type Topology struct {
	Version     int    `toml:"version"`
	ClusterName string `toml:"cluster_name"`
	ShardCount  int    `toml:"shards"`
	BasePort    int    `toml:"base_port"`
	// ListenHost is the address that processes bind, by default their machine's host.
	ListenHost string `toml:"listen_host"`
	Memory     string `toml:"memory"`
	// CertificateDirectory is the output of `slotkv certs`, with a subdirectory for each host.
	CertificateDirectory string         `toml:"certificate_dir"`
	UsersFile            string         `toml:"users_file"`
	PlaintextClients     bool           `toml:"plaintext_clients"`
	NodeArgs             []string       `toml:"node_args"`
	ControllerArgs       []string       `toml:"controller_args"`
	RouterArgs           []string       `toml:"router_args"`
	Machines             []MachineGroup `toml:"machines"`
	// AllowsUnsafePlacement turns CheckPlacement off.
	AllowsUnsafePlacement bool `toml:"unsafe_placement"`
}

// MachineGroup is a set of like machines. A host such as "db{0..9}" stands for ten.
type MachineGroup struct {
	Hosts         []string `toml:"hosts"`
	Zone          string   `toml:"zone"`
	NodeCount     int      `toml:"nodes"`
	HasController bool     `toml:"controller"`
	// RouterCount is by default DefaultRouterCount on a machine with nodes, and otherwise 0.
	RouterCount *int `toml:"routers"`
}

type machine struct {
	MachineGroup
	host string
	// shards holds the shard of each node placed so far.
	shards []int
}

// ReadTopology parses a TOML file, and resolves its relative paths against the file's directory.
func ReadTopology(path string) (*Topology, error) {
	content, err := fsutil.ReadTextFile(path)
	if err != nil {
		return nil, err
	}
	topology := &Topology{Version: topologyVersion, BasePort: defaultBasePort, ClusterName: "slotkv"}
	err = toml.NewDecoder(bytes.NewReader(normalizeKeys(content))).DisallowUnknownFields().Decode(topology)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return nil, fmt.Errorf("%s:%d: unknown key %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		return nil, fmt.Errorf("%s:%d: %w", path, line, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if topology.Version != topologyVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d", path, topology.Version, topologyVersion)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	for _, reference := range []*string{&topology.CertificateDirectory, &topology.UsersFile} {
		if *reference != "" && !filepath.IsAbs(*reference) {
			*reference = filepath.Join(directory, *reference)
		}
	}
	return topology, err
}

// normalizeKeys replaces - by _ in the top-level keys, because the files of nodes accept both. No
// other key has two words. The decoder reports syntax errors.
func normalizeKeys(content []byte) []byte {
	normalized := bytes.Clone(content)
	var parser unstable.Parser
	for parser.Reset(content); parser.NextExpression() && parser.Expression().Kind == unstable.KeyValue; {
		for key := parser.Expression().Key(); key.Next(); {
			position := key.Node().Raw
			copy(normalized[position.Offset:], bytes.ReplaceAll(parser.Raw(position), []byte("-"), []byte("_")))
		}
	}
	return normalized
}

var hostRangePattern = regexp.MustCompile(`^(.*)\{(\d{1,9})\.\.(\d{1,9})\}(.*)$`)

func expandHosts(pattern string) (hosts []string, err error) {
	parts, literalText := hostRangePattern.FindStringSubmatch(pattern), pattern
	if parts != nil {
		literalText = parts[1] + parts[4]
	}
	if pattern == "" || strings.ContainsAny(literalText, "{} ,;") {
		return nil, fmt.Errorf("host %q is neither a name nor a range such as db{0..9}", pattern)
	} else if parts == nil {
		return []string{pattern}, nil
	}
	// The pattern admits only numbers that fit.
	first, _ := strconv.Atoi(parts[2])
	last, _ := strconv.Atoi(parts[3])
	if last < first || last-first >= maxMachineCount {
		return nil, fmt.Errorf("host range %q must hold 1 to %d hosts", pattern, maxMachineCount)
	}
	for number := first; number <= last; number++ {
		hosts = append(hosts, fmt.Sprintf("%s%0*d%s", parts[1], len(parts[2]), number, parts[4]))
	}
	return hosts, nil
}

func (t *Topology) listMachines() (machines []*machine, err error) {
	isListed := map[string]bool{}
	for _, group := range t.Machines {
		if group.NodeCount < 0 || group.NodeCount > maxNodesPerMachine {
			return nil, fmt.Errorf("hosts %q have %d nodes each, expected 0 to %d", group.Hosts, group.NodeCount, maxNodesPerMachine)
		}
		group.Zone = strings.ToLower(strings.TrimSpace(group.Zone))
		for _, pattern := range group.Hosts {
			hosts, err := expandHosts(strings.ToLower(strings.TrimSpace(pattern)))
			if err != nil {
				return nil, err
			}
			for _, host := range hosts {
				if isListed[host] {
					return nil, fmt.Errorf("host %s is listed twice", host)
				}
				isListed[host], machines = true, append(machines, &machine{MachineGroup: group, host: host})
			}
		}
	}
	return machines, nil
}

// zonePolicy selects how placeReplicas uses zones.
type zonePolicy int

const (
	// largestZoneFirst takes the unused zone with the most free nodes, which gives every shard three zones if any placement does.
	largestZoneFirst zonePolicy = iota
	anyUnusedZone
	ignoreZones
)

// placeReplicas gives each shard three machines, in different zones where there
// is a choice. Taking the machines with the most free nodes first never strands
// capacity on fewer than three, and ties scatter the shards. Nodes that are left over become spares.
func placeReplicas(machines []*machine, shardCount int, policy zonePolicy) bool {
	freeNodesByZone := map[string]int{}
	for _, m := range machines {
		m.shards = nil
		freeNodesByZone[m.Zone] += m.NodeCount
	}
	var sharing placement.Sharing
	for shard := range shardCount {
		var chosen []*machine
		var locations []placement.Location
		for range ReplicasPerShard {
			var best *machine
			bestScore := math.MinInt
			for _, m := range machines {
				score := m.NodeCount - len(m.shards)
				if score == 0 || slices.Contains(chosen, m) {
					continue
				}
				if policy != ignoreZones && slices.ContainsFunc(chosen, func(other *machine) bool { return other.Zone == m.Zone }) {
					score -= maxNodesPerMachine
				} else if policy == largestZoneFirst {
					score += freeNodesByZone[m.Zone] * maxNodesPerMachine
				}
				if score > bestScore || score == bestScore && sharing.RankMachine(locations, m.locate()) < sharing.RankMachine(locations, best.locate()) {
					best, bestScore = m, score
				}
			}
			if best == nil {
				return false
			}
			freeNodesByZone[best.Zone]--
			best.shards, chosen, locations = append(best.shards, shard), append(chosen, best), append(locations, best.locate())
		}
		sharing.AddShard(locations)
	}
	return true
}

func (m *machine) locate() placement.Location {
	return placement.Location{Machine: m.host, Zone: m.Zone}
}

func (t *Topology) placeShards() ([]*machine, error) {
	machines, err := t.listMachines()
	if err != nil {
		return nil, err
	}
	tryPolicy := func(policy zonePolicy) bool { return placeReplicas(machines, t.ShardCount, policy) }
	if !tryPolicy(largestZoneFirst) && !tryPolicy(anyUnusedZone) && !tryPolicy(ignoreZones) {
		return nil, fmt.Errorf("the machines have too few nodes to give each of %d shards three different machines", t.ShardCount)
	}
	return machines, nil
}

// CheckPlacement refuses to form a cluster whose shards would break the rule of package placement.
// A cluster cannot form without its controllers. Any other share may be a later machine, whose nodes become spares.
func (t *Topology) CheckPlacement(share *Manifest) error {
	machines, err := t.placeShards()
	if err != nil || t.AllowsUnsafePlacement || len(share.ListControllers()) == 0 {
		return err
	}
	var nodes []api.NodeIdentity
	replicas := make([][]api.NodeIdentity, t.ShardCount)
	for _, m := range machines {
		node := api.NodeIdentity{Machine: m.host, Zone: m.Zone}
		if m.NodeCount > 0 {
			nodes = append(nodes, node)
		}
		for _, shard := range m.shards {
			replicas[shard] = append(replicas[shard], node)
		}
	}
	domains := placement.NewDomains(nodes)
	for shard := range replicas {
		if risk := domains.AssessRisk(domains.LocateAll(replicas[shard])); !risk.IsSafe() {
			return fmt.Errorf("shard %d would have %s; add nodes elsewhere, lower shards, or set unsafe_placement = true",
				shard, risk.Describe("replicas"))
		}
	}
	return nil
}

// BuildManifest returns the share of the machine called host.
func (t *Topology) BuildManifest(host string) (*Manifest, error) {
	if t.ShardCount < 1 {
		return nil, fmt.Errorf("shards is %d, expected at least 1", t.ShardCount)
	}
	if err := validateBasePort(t.BasePort); err != nil {
		return nil, err
	}
	memoryBytes, err := fsutil.ParseSize(cmp.Or(t.Memory, "0"))
	if err != nil {
		return nil, fmt.Errorf("memory is invalid: %w", err)
	}
	machines, err := t.placeShards()
	if err != nil {
		return nil, err
	}
	host = strings.ToLower(host)
	manifest := &Manifest{
		Version: manifestVersion, ClusterName: t.ClusterName, ShardCount: t.ShardCount, BasePort: t.BasePort,
		MemoryBytes: memoryBytes, RouterArgs: t.RouterArgs, RouterSeeds: selectRouterSeeds(machines, host, t.BasePort),
		NodeArgs: append(t.listCredentialArgs(host), t.NodeArgs...), ControllerArgs: append(t.listCredentialArgs(host), t.ControllerArgs...),
	}
	for _, m := range machines {
		ports := machinePorts{host: m.host, peerHost: m.host, listenHost: cmp.Or(t.ListenHost, m.host), basePort: t.BasePort}
		if m.HasController {
			manifest.ControllerAddresses = append(manifest.ControllerAddresses, ports.describeController(0).PeerAddress)
		}
		if m.host == host {
			manifest.Processes, err = m.listProcesses(ports)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("host %s: %w", host, err)
	}
	if count := len(manifest.ControllerAddresses); count != 3 && count != 5 {
		return nil, fmt.Errorf("%d machines have controller = true, expected 3 or 5", count)
	}
	if len(manifest.Processes) == 0 {
		return nil, fmt.Errorf("the topology places no process on host %q", host)
	}
	return manifest, nil
}

func (t *Topology) listCredentialArgs(host string) (args []string) {
	if t.CertificateDirectory != "" {
		args = append(args, "--tls-dir", auth.GetHostDirectory(t.CertificateDirectory, host))
	}
	if t.UsersFile != "" {
		args = append(args, "--users-file", t.UsersFile)
	}
	if t.PlaintextClients {
		args = append(args, "--plaintext-clients")
	}
	return args
}

func (m *machine) listProcesses(ports machinePorts) (processes []*Process, _ error) {
	if m.HasController {
		processes = append(processes, ports.describeController(0))
	}
	for index := range m.NodeCount {
		node := ports.describeNode(index, NoShard)
		if index < len(m.shards) {
			node.Shard, node.IsSpareIfFormed = m.shards[index], true
		}
		processes = append(processes, node)
	}
	routers, err := ports.describeRouters(*cmp.Or(m.RouterCount, new(min(m.NodeCount, DefaultRouterCount))))
	processes = append(processes, routers...)
	for _, process := range processes {
		process.Machine, process.Zone = m.host, m.Zone
	}
	return processes, err
}
