package controllerclient

import (
	"context"
	"fmt"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

func (a *agent) buildNodeReport(ctx context.Context, request api.NodeReportRequest) (api.NodeReport, error) {
	report := api.NodeReport{NodeIdentity: a.config.View.GetSelf().NodeIdentity, RetiredShards: a.listRetiredShards()}
	if a.config.View.GetVersion() > request.MapVersion {
		report.Map = new(a.config.View.Export())
	}
	a.useShard(func(shard *openShard) {
		report.Replica = new(shard.assignment)
		if shard.ConfirmLeadership(ctx) != nil {
			return
		}
		status := shard.GetReplica().GetStatus()
		report.Leadership = new(shard.GetOwnership().BuildOwnershipReport())
		report.Leadership.Term, report.Leadership.IsRecovered = status.Term, status.IsRecovered
		for _, member := range status.Members {
			report.Leadership.Members = append(report.Leadership.Members, member.Address)
		}
	})
	return report, nil
}

// callAnonymously calls the leader of controllers that may have another cluster ID than this node.
func callAnonymously[Request, Response any](ctx context.Context, a *agent, method transport.Method[Request, Response], request Request) (Response, error) {
	endpoint := a.config.Endpoint.NewAnonymousClient()
	defer endpoint.Close()
	ctx, cancel := context.WithTimeout(ctx, 4*callTimeout)
	defer cancel()
	return method.CallLeader(ctx, endpoint.NewGroup(a.config.Controllers.GetAddresses()), request)
}

func (a *agent) recoverControllers(ctx context.Context, _ api.Empty) (api.Empty, error) {
	if a.config.View.GetVersion() == 0 {
		return api.Empty{}, fmt.Errorf("node %s has no cluster map; use a node that was a member of the cluster", a.config.Endpoint.GetAddress())
	}
	return callAnonymously(ctx, a, api.AdoptCluster, api.ClusterAdoption{ClusterID: a.clusterID, Node: a.config.Endpoint.GetAddress()})
}

// mayControllersAdopt reports whether controllers that refuse this node's cluster ID may have lost
// their directories. Only a formed cluster proves that the node's directory is the misplaced one.
func (a *agent) mayControllersAdopt(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := callAnonymously(ctx, a, api.GetClusterStatus, api.Empty{})
	if err != nil {
		return !transport.HasCode(err, transport.CodeWrongCluster)
	}
	return !status.IsFormed || status.ClusterID == a.clusterID
}
