// Package localcluster starts, stops and signals the slotkv processes of one
// machine. A directory holds their manifest, data, logs and pid files, so that
// separate invocations of the CLI operate the same processes.
package localcluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

const (
	manifestFileName = "cluster.json"
	manifestVersion  = 1
)

// ReplicasPerShard is the number of nodes that a layout gives each shard.
const ReplicasPerShard = 3

// NoShard is Process.Shard of a spare node and of a controller.
const NoShard = -1

// Kind is the slotkv subcommand that a process runs.
type Kind string

// The kinds of process.
const (
	KindNode       Kind = "node"
	KindController Kind = "controller"
	KindRouter     Kind = "router"
)

// Process describes one node, controller or router. Its addresses are the advertised ones.
type Process struct {
	Name string `json:"name"`
	Kind Kind   `json:"kind"`
	// Shard is the shard that the node registers for. The controller may reassign it later.
	Shard         int    `json:"shard"`
	ClientAddress string `json:"client_address,omitempty"`
	PeerAddress   string `json:"peer_address"`
	HTTPAddress   string `json:"http_address"`
	// ListenHost replaces the host of each address when the process binds it.
	ListenHost string `json:"listen_host"`
	Machine    string `json:"machine,omitempty"`
	Zone       string `json:"zone,omitempty"`
	// IsSpareIfFormed limits Shard to the formation of the cluster.
	IsSpareIfFormed bool `json:"is_spare_if_formed,omitempty"`

	// Environment holds further NAME=value pairs for the next start of this process.
	Environment []string `json:"-"`
	// Controllers, if set, is the --controllers of the next start of this process.
	Controllers string `json:"-"`
}

// GetListenAddress returns the address that the process binds for the advertised one.
func (p *Process) GetListenAddress(advertised string) string {
	return net.JoinHostPort(p.ListenHost, advertised[strings.LastIndexByte(advertised, ':')+1:])
}

func (p *Process) listListenAddresses() (addresses []string) {
	for _, address := range []string{p.ClientAddress, p.PeerAddress, p.HTTPAddress} {
		if address != "" {
			addresses = append(addresses, p.GetListenAddress(address))
		}
	}
	return addresses
}

// Manifest describes the processes of one machine.
type Manifest struct {
	Version     int    `json:"version"`
	ClusterName string `json:"cluster_name"`
	ShardCount  int    `json:"shard_count"`
	BasePort    int    `json:"base_port"`
	// ControllerAddresses lists the controllers of all machines.
	ControllerAddresses []string `json:"controller_addresses"`
	// MemoryBytes is each node's memory budget, or 0 for the default.
	MemoryBytes    int64    `json:"memory_bytes,omitempty"`
	NodeArgs       []string `json:"node_args,omitempty"`
	ControllerArgs []string `json:"controller_args,omitempty"`
	RouterArgs     []string `json:"router_args,omitempty"`
	// RouterSeeds is empty only in a manifest of a release without routers.
	RouterSeeds []string   `json:"router_seeds,omitempty"`
	Processes   []*Process `json:"processes"`
}

// ListNodes returns the nodes in the order of their ports.
func (m *Manifest) ListNodes() []*Process {
	return m.selectProcesses(func(p *Process) bool { return p.Kind == KindNode })
}

// ListControllers returns the controllers.
func (m *Manifest) ListControllers() []*Process {
	return m.selectProcesses(func(p *Process) bool { return p.Kind == KindController })
}

// ListShardNodes returns the nodes that register for shard; NoShard selects the spares.
func (m *Manifest) ListShardNodes(shard int) []*Process {
	return m.selectProcesses(func(p *Process) bool { return p.Kind == KindNode && p.Shard == shard })
}

// ListSeeds returns the client address of every node.
func (m *Manifest) ListSeeds() (addresses []string) {
	for _, node := range m.ListNodes() {
		addresses = append(addresses, node.ClientAddress)
	}
	return addresses
}

// MapPeerAddresses maps each advertised peer address to the address that its process binds.
func (m *Manifest) MapPeerAddresses() map[string]string {
	addresses := map[string]string{}
	for _, process := range ExcludeProcesses(m.Processes, m.ListRouters()...) {
		addresses[process.PeerAddress] = process.GetListenAddress(process.PeerAddress)
	}
	return addresses
}

// FindProcess returns the process with the given client or peer address, or nil.
func (m *Manifest) FindProcess(address string) *Process {
	for _, process := range m.Processes {
		if address != "" && (process.ClientAddress == address || process.PeerAddress == address) {
			return process
		}
	}
	return nil
}

// FindProcessByPort returns the node or router with that client port or the controller with that peer port.
func (m *Manifest) FindProcessByPort(port int) (*Process, error) {
	for _, process := range m.Processes {
		if process.Name == nameProcess(process.Kind, port) {
			return process, nil
		}
	}
	return nil, fmt.Errorf("no node of this cluster has client port %d", port)
}

func (m *Manifest) selectProcesses(isSelected func(*Process) bool) (selected []*Process) {
	for _, process := range m.Processes {
		if isSelected(process) {
			selected = append(selected, process)
		}
	}
	return selected
}

func (m *Manifest) buildArgs(p *Process, dataDirectory string) []string {
	if p.Kind == KindRouter {
		return m.buildRouterArgs(p)
	}
	args := []string{
		string(p.Kind), "--dir", dataDirectory, "--cluster-name", m.ClusterName,
		"--controllers", cmp.Or(p.Controllers, strings.Join(m.ControllerAddresses, ",")), "--http-listen", p.GetListenAddress(p.HTTPAddress),
	}
	if p.Machine != "" {
		args = append(args, "--machine", p.Machine)
	}
	if p.Zone != "" {
		args = append(args, "--zone", p.Zone)
	}
	if p.Kind == KindController {
		args = append(args, "--listen", p.GetListenAddress(p.PeerAddress), "--advertise", p.PeerAddress,
			"--shards", strconv.Itoa(m.ShardCount))
		return append(args, m.ControllerArgs...)
	}
	args = append(args, "--listen", p.GetListenAddress(p.ClientAddress), "--advertise", p.ClientAddress,
		"--peer-listen", p.GetListenAddress(p.PeerAddress), "--peer-advertise", p.PeerAddress)
	if p.Shard != NoShard {
		args = append(args, "--shard", strconv.Itoa(p.Shard))
	}
	if p.IsSpareIfFormed {
		args = append(args, "--spare-if-formed")
	}
	if m.MemoryBytes != 0 {
		args = append(args, "--memory", strconv.FormatInt(m.MemoryBytes, 10))
	}
	return append(args, m.NodeArgs...)
}

func nameProcess(kind Kind, port int) string { return fmt.Sprintf("%s-%d", kind, port) }

// storedManifest keeps the routers out of Manifest, because release 0.4.0 refuses a directory that lists any.
// Release 0.5.0 stored them in Manifest, and adds its default routers to one without seeds.
type storedManifest struct {
	Manifest
	Routers struct {
		Seeds     []string   `json:"seeds,omitempty"`
		Processes []*Process `json:"processes,omitempty"`
	} `json:"routers"`
}

func readManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, manifestFileName)
	content, err := fsutil.ReadTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("directory %s holds no cluster: %w", directory, err)
	}
	var manifest storedManifest
	if err := json.Unmarshal(content, &manifest); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if manifest.Version != manifestVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d", path, manifest.Version, manifestVersion)
	}
	manifest.Processes = append(manifest.Processes, manifest.Routers.Processes...)
	manifest.RouterSeeds = append(manifest.RouterSeeds, manifest.Routers.Seeds...)
	return &manifest.Manifest, nil
}

func writeManifest(directory string, manifest *Manifest) error {
	stored := storedManifest{Manifest: *manifest}
	stored.Routers.Seeds, stored.Routers.Processes = manifest.RouterSeeds, manifest.ListRouters()
	stored.RouterSeeds, stored.Processes = nil, ExcludeProcesses(manifest.Processes, stored.Routers.Processes...)
	content, err := json.MarshalIndent(stored, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, manifestFileName), append(content, '\n'), 0o644)
}

// ListPeerAddresses returns the advertised peer addresses of processes.
func ListPeerAddresses(processes ...*Process) (addresses []string) {
	for _, process := range processes {
		if process.Kind != KindRouter {
			addresses = append(addresses, process.PeerAddress)
		}
	}
	return addresses
}

// ExcludeProcesses returns a copy of processes without excluded.
func ExcludeProcesses(processes []*Process, excluded ...*Process) []*Process {
	return slices.DeleteFunc(slices.Clone(processes), func(p *Process) bool { return slices.Contains(excluded, p) })
}

// SplitPeerAddresses returns the two sides of a partition that isolates targets from all other processes.
func (m *Manifest) SplitPeerAddresses(targets ...*Process) (inside, outside []string) {
	return ListPeerAddresses(targets...), ListPeerAddresses(ExcludeProcesses(m.Processes, targets...)...)
}
