package localcluster

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/slotkv/slotkv/internal/server/auth"
)

const (
	// DefaultRouterCount applies to each machine with nodes.
	DefaultRouterCount = 1
	// maxRoutersPerMachine keeps their ports inside the first block of a PortReservation.
	maxRoutersPerMachine = routerHTTPPortOffset - routerPortOffset
	// routerSeedCount is the number of nodes of each zone that a router is given.
	routerSeedCount = 3
)

// ListRouters returns the routers.
func (m *Manifest) ListRouters() []*Process {
	return m.selectProcesses(func(p *Process) bool { return p.Kind == KindRouter })
}

// ListRouterAddresses returns the client address of every router.
func (m *Manifest) ListRouterAddresses() (addresses []string) {
	for _, router := range m.ListRouters() {
		addresses = append(addresses, router.ClientAddress)
	}
	return addresses
}

// SetLoopbackRouters replaces the routers of a manifest that a Layout has built.
func (m *Manifest) SetLoopbackRouters(count int) error {
	routers, err := machinePorts{host: loopbackHost, listenHost: loopbackHost, basePort: m.BasePort}.describeRouters(count)
	if err != nil {
		return err
	}
	m.Processes = append(ExcludeProcesses(m.Processes, m.ListRouters()...), routers...)
	seeds := m.ListSeeds()
	m.RouterSeeds = seeds[:min(len(seeds), routerSeedCount*ReplicasPerShard)]
	return nil
}

func (m machinePorts) describeRouters(count int) (routers []*Process, _ error) {
	if count < 0 || count > maxRoutersPerMachine {
		return nil, fmt.Errorf("router count is %d, expected 0 to %d", count, maxRoutersPerMachine)
	}
	for index := range count {
		port := m.basePort + routerPortOffset + index
		routers = append(routers, &Process{
			Name: nameProcess(KindRouter, port), Kind: KindRouter, Shard: NoShard, ListenHost: m.listenHost,
			ClientAddress: joinHostPort(m.host, port), HTTPAddress: joinHostPort(m.host, m.basePort+routerHTTPPortOffset+index),
		})
	}
	return routers, nil
}

// buildRouterArgs gives a router the certificate and the users of the nodes beside it.
func (m *Manifest) buildRouterArgs(p *Process) []string {
	args := []string{
		string(p.Kind), "--seed", strings.Join(m.RouterSeeds, ","),
		"--listen", p.GetListenAddress(p.ClientAddress), "--http-listen", p.GetListenAddress(p.HTTPAddress),
	}
	if p.Zone != "" {
		args = append(args, "--zone", p.Zone)
	}
	flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	tlsDirectory, usersFile := flags.String("tls-dir", "", ""), flags.String("users-file", "", "")
	isPlaintext := flags.Bool("plaintext-clients", false, "")
	_ = flags.Parse(m.NodeArgs) // The nodes report invalid arguments.
	if *tlsDirectory != "" && !*isPlaintext {
		args = append(args, "--tls-dir", *tlsDirectory, "--tls-ca", filepath.Join(*tlsDirectory, auth.AuthorityFileName))
	}
	if *usersFile != "" {
		args = append(args, "--users-file", *usersFile)
	}
	return slices.Concat(args, m.RouterArgs)
}

// selectRouterSeeds takes the first machines with nodes of each zone, starting at host so that routers have different seeds.
func selectRouterSeeds(machines []*machine, host string, basePort int) (seeds []string) {
	start := max(0, slices.IndexFunc(machines, func(m *machine) bool { return m.host == host }))
	countsByZone := map[string]int{}
	for _, m := range slices.Concat(machines[start:], machines[:start]) {
		if m.NodeCount > 0 && countsByZone[m.Zone] < routerSeedCount {
			countsByZone[m.Zone]++
			seeds = append(seeds, joinHostPort(m.host, basePort))
		}
	}
	return seeds
}
