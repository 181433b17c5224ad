package controller

import (
	"context"

	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

func (c *controller) registerMethods() {
	member := health.Member{Endpoint: c.config.Endpoint, GetStatus: c.replica.GetStatus, DescribeProcess: c.config.DescribeProcess}
	api.GetMemberHealth.Handle(c.config.Endpoint, member.DescribeHealth)
	api.TrustOwnDisk.Handle(c.config.Endpoint, func(_ context.Context, request api.TrustRequest) (bool, error) {
		return c.replica.TrustDisk(request.AcceptsTornLogs), nil
	})
	api.GetLeaderlessTime.Handle(c.config.Endpoint, c.machine.getLeaderlessTime)
	api.GetLocalState.Handle(c.config.Endpoint, c.getLocalState)
	handleOnJob(c, api.CheckStop, getStops, (*stopCoordinator).checkStop)
	handleOnJob(c, api.ReserveStop, getStops, (*stopCoordinator).reserveStop)
	handleOnJob(c, api.IssueStopToken, getStopTokens, (*stopTokenRegistry).issueToken)
	handleOnJob(c, api.ClaimStopToken, getStopTokens, (*stopTokenRegistry).claimToken)
	handleOnLeader(c, api.ReportBackup, (*leader).recordBackup)
	handleOnLeader(c, api.ListEvents, (*leader).listEvents)
	handleOnLeader(c, api.ReportRouters, (*leader).recordRouters)
	handleOnLeader(c, api.ReportAction, (*leader).recordAction)
	handleOnJob(c, api.RegisterNode, getNodes, (*nodeRegistry).registerNode)
	handleOnJob(c, api.SendHeartbeat, getNodes, (*nodeRegistry).receiveHeartbeat)
	handleOnLeader(c, api.GetClusterStatus, (*leader).getStatus)
	handleOnJob(c, api.AdmitMigrations, getMigrations, (*migrationCoordinator).admitWithinSpace)
	handleOnJob(c, api.PrepareMigrations, getMigrations, (*migrationCoordinator).admitWithinSpace)
	handleOnJob(c, api.ReleaseMigrations, getMigrations, (*migrationCoordinator).releaseMigrations)
	handleOnJob(c, api.ListMigrations, getMigrations, (*migrationCoordinator).listMigrations)
	handleOnJob(c, api.CancelMigration, getMigrations, (*migrationCoordinator).cancelMigration)
	handleOnJob(c, api.ReportMigration, getMigrations, (*migrationCoordinator).receiveMigrationReport)
	handleOnJob(c, api.ReportSlowestRequests, getMigrations, (*migrationCoordinator).receiveSlowestRequests)
	handleOnJob(c, api.GetClusterLoad, getPlans, (*planCoordinator).getLoad)
	handleOnJob(c, api.StartPlan, getPlans, (*planCoordinator).startPlan)
	handleOnJob(c, api.PreparePlan, getPlans, (*planCoordinator).startPlan)
	handleOnJob(c, api.ReleasePlan, getPlans, (*planCoordinator).releasePlan)
	handleOnJob(c, api.GetPlan, getPlans, (*planCoordinator).getPlan)
	handleOnJob(c, api.PausePlan, getPlans, newPlanStateSetter(api.PlanPaused))
	handleOnJob(c, api.ResumePlan, getPlans, newPlanStateSetter(api.PlanRunning))
	handleOnJob(c, api.CancelPlan, getPlans, newPlanStateSetter(api.PlanCancelled))
	handleOnJob(c, api.GetSettings, getPlans, (*planCoordinator).getSettings)
	handleOnJob(c, api.UpdateSettings, getPlans, (*planCoordinator).updateSettings)
	handleOnJob(c, api.SyncCatalog, getCatalog, (*catalogDistributor).syncCatalog)
	handleOnJob(c, api.ChangeCatalog, getCatalog, (*catalogDistributor).changeCatalog)
	handleOnJob(c, api.AddShard, getPlacer, (*replicaPlacer).addShard)
	handleOnJob(c, api.RemoveShard, getPlacer, (*replicaPlacer).removeShard)
	handleOnJob(c, api.UndrainShard, getPlacer, (*replicaPlacer).undrainShard)
	handleOnJob(c, api.ReplaceReplica, getPlacer, (*replicaPlacer).replaceReplica)
	handleOnJob(c, api.IsImportAbandoned, getPlacer, (*replicaPlacer).isImportAbandoned)
	handleOnJob(c, api.RequestRebuild, getRebuilder, (*stateRebuilder).serveRebuildRequest)
	handleOnJob(c, api.AdoptCluster, getRebuilder, (*stateRebuilder).adoptCluster)
	handleOnJob(c, api.ForgetNode, getPlacer, (*replicaPlacer).forgetNode)
	handleOnJob(c, api.AddShards, getPlacer, (*replicaPlacer).addShards)
	handleOnJob(c, api.GetPlacement, getMachines, (*machineOperator).getPlacement)
	handleOnJob(c, api.DrainMachines, getMachines, (*machineOperator).drainMachines)
	handleOnJob(c, api.UndrainMachines, getMachines, (*machineOperator).undrainMachines)
	handleOnJob(c, api.ForgetMachines, getMachines, (*machineOperator).forgetMachines)
	handleOnJob(c, api.BalanceReplicas, getMachines, (*machineOperator).balanceReplicas)
	handleOnJob(c, api.ReplaceController, getGroup, (*controllerGroup).replaceController)
	handleOnJob(c, api.ListControllers, getGroup, (*controllerGroup).listAddresses)
	handleOnJob(c, api.AnnounceStandby, getGroup, (*controllerGroup).receiveAnnouncement)
	handleOnJob(c, api.TransferLeadership, getLeaderships, (*leadershipMover).transferLeadership)
}

func handleOnLeader[Request, Response any](
	c *controller, method transport.Method[Request, Response], handler func(*leader, context.Context, Request) (Response, error),
) {
	method.Handle(c.config.Endpoint, func(ctx context.Context, request Request) (response Response, err error) {
		l, err := c.getLeader()
		if err != nil {
			return response, err
		}
		return handler(l, ctx, request)
	})
}

// handleOnJob is handleOnLeader for a method of the job that getJob selects.
func handleOnJob[Job, Request, Response any](
	c *controller, method transport.Method[Request, Response], getJob func(*leader) Job,
	handler func(Job, context.Context, Request) (Response, error),
) {
	handleOnLeader(c, method, func(l *leader, ctx context.Context, request Request) (Response, error) {
		return handler(getJob(l), ctx, request)
	})
}

func getNodes(l *leader) *nodeRegistry              { return l.nodes }
func getRebuilder(l *leader) *stateRebuilder        { return l.rebuilder }
func getMigrations(l *leader) *migrationCoordinator { return l.migrations }
func getPlacer(l *leader) *replicaPlacer            { return l.placer }
func getGroup(l *leader) *controllerGroup           { return l.group }
func getMachines(l *leader) *machineOperator        { return l.machines }
func getStops(l *leader) *stopCoordinator           { return l.stops }
func getCatalog(l *leader) *catalogDistributor      { return l.catalog }
func getStopTokens(l *leader) *stopTokenRegistry    { return l.stopTokens }
func getPlans(l *leader) *planCoordinator           { return l.plans }
func getLeaderships(l *leader) *leadershipMover     { return l.leaderships }
