package standby

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/node/logtail"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxSwitchLag is the time within which a switch must reach the primary's present before it refuses writes there.
const maxSwitchLag = 2 * time.Second

// Report describes a standby, or a cluster that has just been promoted.
type Report struct {
	PrimaryClusterID string `json:"primary_cluster_id"`
	// Cut is the primary's time up to which the cluster has every transaction, and after which it has none.
	Cut        time.Time `json:"cut,omitzero"`
	LagSeconds float64   `json:"lag_seconds"`
	IsSealed   bool      `json:"is_sealed"`
	// IsSwitching is set on the old primary until its switch has finished.
	IsSwitching bool `json:"is_switching"`
}

func newReport(state api.StandbyState) Report {
	report := Report{PrimaryClusterID: state.PrimaryClusterID, IsSealed: state.IsSealed, IsSwitching: state.IsSwitching}
	if state.Cut != 0 {
		report.Cut, report.LagSeconds = state.Cut.ToTime(), max(hlc.ReadWallClock().GetDurationSince(state.Cut), 0).Seconds()
	}
	return report
}

// Describe fails with ErrNoStandby for another cluster, or with ErrLostData.
func Describe(ctx context.Context, client *admin.Client) (Report, error) {
	c, state, err := connectStandby(ctx, client)
	if err == nil {
		err = c.probeForLoss(ctx, state)
	}
	return newReport(state), err
}

// Create loads the last time of the primary's archive in options.Directory into the cluster of client, and makes that a standby.
func Create(ctx context.Context, client *admin.Client, options backup.Options) (Report, error) {
	c, err := connectCluster(ctx, client)
	if err == nil {
		_, err = c.readState(ctx) // It fails during an upgrade.
	}
	if err != nil {
		return Report{}, err
	}
	archiveID, toTime, err := backup.FindLastRestorableTime(ctx, options)
	if err != nil {
		return Report{}, err
	}
	state := api.StandbyState{PrimaryClusterID: changelog.GetClusterID(archiveID), Cut: hlc.ConvertTime(toTime)}
	if state.PrimaryClusterID == c.getID() {
		return Report{}, fmt.Errorf("%s is the archive of this cluster; --seed must name the standby, and --dir the primary's archive", options.Directory)
	}
	if settings, err := client.SyncCatalog(ctx); err != nil {
		return Report{}, err
	} else if catalog.Archive.DecodeValue(settings.Catalog).RunID != "" {
		return Report{}, errors.New("the cluster is archiving, and a standby takes no bases; run 'slotkv archive stop' on it first")
	}
	options.ToTime, options.Reloads = &toTime, true
	options.AdoptSlots = func(restoreID uint64, sections catalog.Catalog) (err error) {
		// The slots that an earlier recovery has reverted are not loaded, and refuse the adoption.
		state.ID = restoreID
		if state.Generations, err = c.readGenerations(ctx); err != nil {
			return err
		} else if err := c.runStep(ctx, api.StandbyStepAdopt, state, slot.NewFullSet(), nil); err != nil {
			return err
		} else if err := c.reserveCatalog(ctx, state.ID); err != nil {
			return err
		} else if _, err := c.storeState(ctx, state, sections); err != nil {
			return err
		}
		return c.applyCatalog(ctx, state.ID)
	}
	_, err = backup.Restore(ctx, client, options)
	return newReport(state), err
}

// PromoteOptions overrides the refusals of Promote.
type PromoteOptions struct {
	// AbandonsSwitch promotes an old primary although its switch may promote the other cluster.
	AbandonsSwitch bool
	// AcceptsDataLoss ignores ErrLostData.
	AcceptsDataLoss bool
}

var errSwitchCommitted = errors.New("an unfinished switch has passed this cluster's role to the other one, which may accept writes at any time; " +
	"repeat that switch, or if the other cluster is lost, end the switch's process and run 'slotkv standby promote --abandon-switch'")

// Promote makes a standby serve its cut. It needs no primary, and can be repeated after a failure.
func Promote(ctx context.Context, client *admin.Client, options PromoteOptions) (Report, error) {
	c, state, err := connectStandby(ctx, client)
	if err == nil && options.AcceptsDataLoss {
		state.Generations, err = c.readGenerations(ctx)
	} else if err == nil {
		err = c.requireNoLoss(ctx, state)
	}
	if err == nil && options.AbandonsSwitch {
		err = c.runStep(ctx, api.StandbyStepEndSwitch, state, cutSlots, nil)
	}
	if err == nil {
		state, err = c.sealCut(ctx, state)
	}
	if err == nil {
		err = c.promoteSlots(ctx, state)
	}
	return newReport(state), err
}

// sealCut returns state with the final cut.
func (c *cluster) sealCut(ctx context.Context, state api.StandbyState) (api.StandbyState, error) {
	state.IsSealed, state.IsSwitching = true, false
	stored, err := c.storeState(ctx, state, nil)
	if state.Cut = stored.Cut; err == nil && !stored.IsSealed {
		err = errSwitchCommitted
	}
	return state, err
}

// promoteSlots ends with the slot that holds the state, which a repetition needs.
func (c *cluster) promoteSlots(ctx context.Context, sealed api.StandbyState) error {
	if err := c.applyCatalog(ctx, sealed.ID); err != nil {
		return fmt.Errorf("apply the primary's settings and functions; repeat the command: %w", err)
	} else if err := c.client.EndStandbyRole(ctx, sealed.ID); err != nil {
		return fmt.Errorf("release the settings and functions; repeat the command: %w", err)
	}
	c.clock.ObserveTimestamp(sealed.Cut)
	for _, slots := range []slot.Set{slot.NewFullSet().Subtract(cutSlots), cutSlots} {
		if err := c.runStep(ctx, api.StandbyStepPromote, sealed, slots, nil); err != nil {
			return fmt.Errorf("some slots still refuse writes; repeat the command: %w", err)
		}
	}
	return nil
}

// SwitchOptions configures Switch.
type SwitchOptions struct {
	// Archive is the location to which the new primary archives.
	Archive backup.Options
	OnDelay func(error)
}

// Switch makes the standby the primary without losing a write, and the primary its standby. It can be repeated after a failure.
func Switch(ctx context.Context, standby, primary *admin.Client, options SwitchOptions) (Report, error) {
	f, err := newFollower(ctx, standby, primary, options.OnDelay)
	if errors.Is(err, ErrNoStandby) {
		return finishSwitch(ctx, standby, primary, options)
	} else if err != nil {
		return Report{}, err
	}
	demoted, err := f.primary.readState(ctx)
	if err != nil {
		return Report{}, fmt.Errorf("the primary: %w", err)
	} else if f.state.IsSwitching {
		return Report{}, errors.New("the switch in the other direction has not finished; repeat it first")
	} else if demoted.ID != 0 && (demoted.PrimaryClusterID != f.standby.getID() || demoted.IsSealed || !demoted.IsSwitching) {
		return Report{}, errors.New("--primary is the standby of another cluster, or is being promoted")
	} else if f.state.IsSealed && demoted.Cut == 0 {
		return Report{}, errors.New("the standby is being promoted without a switch; repeat 'slotkv standby promote'")
	} else if err := f.standby.requireNoLoss(ctx, f.state); err != nil {
		return Report{}, err
	}
	if demoted.ID == 0 {
		if err := f.prepareSwitch(ctx, options.Archive); err != nil {
			return Report{}, fmt.Errorf("the primary still serves: %w", err)
		}
		demoted = api.StandbyState{ID: rand.Uint64() | 1, PrimaryClusterID: f.standby.getID(), IsSwitching: true}
		if demoted.Generations, err = f.primary.readGenerations(ctx); err != nil {
			return Report{}, fmt.Errorf("the primary still serves: %w", err)
		}
	}
	if err := f.exchangeRoles(ctx, demoted); err != nil {
		return Report{}, fmt.Errorf("both clusters may refuse writes; repeat the command, or promote one of them: %w", err)
	}
	return newReport(f.state), f.primary.endSwitch(ctx, demoted, options)
}

// finishSwitch repeats a switch that was interrupted after the promotion. Its report has no cut.
func finishSwitch(ctx context.Context, promoted, demoted *admin.Client, options SwitchOptions) (Report, error) {
	newPrimary, err := connectCluster(ctx, promoted)
	if err != nil {
		return Report{}, err
	}
	oldPrimary, state, err := connectStandby(ctx, demoted)
	if err != nil {
		return Report{}, err
	} else if state.IsSealed || state.Cut == 0 || state.PrimaryClusterID != newPrimary.getID() {
		return Report{}, ErrNoStandby
	}
	return Report{PrimaryClusterID: oldPrimary.getID()}, oldPrimary.endSwitch(ctx, state, options)
}

// endSwitch makes the old primary an ordinary standby. That takes no bases, so the log of its archive would never be pruned.
func (c *cluster) endSwitch(ctx context.Context, demoted api.StandbyState, options SwitchOptions) error {
	if _, err := backup.StopArchive(ctx, c.client, backup.Options{}); err != nil {
		options.OnDelay(fmt.Errorf("run 'slotkv archive stop' on the old primary: %w", err))
	}
	if err := c.runStep(ctx, api.StandbyStepEndSwitch, demoted, cutSlots, nil); err != nil {
		return fmt.Errorf("the new primary serves, but the old one has not recorded that; repeat the command: %w", err)
	}
	return nil
}

// prepareSwitch returns once the standby's log can be followed, and it has little left to copy.
func (f *follower) prepareSwitch(ctx context.Context, archive backup.Options) error {
	err := backup.EnableArchive(ctx, f.standby.client, archive)
	if err == nil {
		_, err = f.standby.findPresent(ctx)
	}
	for isClose := false; err == nil && !isClose; {
		var present hlc.Timestamp
		startedAt := time.Now()
		present, err = f.primary.findPresent(ctx)
		if err == nil {
			err = f.followUntil(ctx, func() bool { return f.state.Cut >= present })
		}
		isClose = time.Since(startedAt) < maxSwitchLag
	}
	return err
}

// findPresent returns a closed timestamp once every shard archives.
func (c *cluster) findPresent(ctx context.Context) (hlc.Timestamp, error) {
	tail := logtail.New(c, slot.NewFullSet(), 0, false)
	for deadline := time.Now().Add(stallTimeout); ; {
		_, err := tail.ReadChanges(ctx)
		if tail.GetThrough() != 0 {
			return tail.GetThrough(), nil
		} else if time.Now().After(deadline) {
			return 0, errors.Join(fmt.Errorf("cluster %s does not archive all slots", c.getID()), err)
		} else if err := clock.Sleep(ctx, retryInterval); err != nil {
			return 0, err
		}
	}
}

// exchangeRoles gives the old primary its cut once the standby has applied all of its writes, and before that accepts any.
// That cut commits the switch. The old primary's first slot accepts either it or the seal of a promotion, whichever comes first.
func (f *follower) exchangeRoles(ctx context.Context, demoted api.StandbyState) (err error) {
	if demoted.Cut == 0 {
		if err := f.drainPrimary(ctx, demoted); err != nil {
			return err
		}
		demoted.Cut = f.standby.clock.GetLatest()
		demoted, err = f.primary.storeState(ctx, demoted, nil)
		if err != nil {
			return err
		} else if demoted.IsSealed {
			return errors.New("the old primary is being promoted")
		} else if demoted.HasLostData {
			return fmt.Errorf("the old primary: %w", ErrLostData)
		}
	}
	f.state, err = f.standby.sealCut(ctx, f.state)
	if err != nil {
		return err
	}
	f.standby.clock.ObserveTimestamp(demoted.Cut)
	return f.standby.promoteSlots(ctx, f.state)
}

// drainPrimary makes the primary refuse writes, and the standby apply all earlier ones.
func (f *follower) drainPrimary(ctx context.Context, demoted api.StandbyState) error {
	// The first slot stores the state, with which a promotion can cancel the switch.
	if err := f.primary.runStep(ctx, api.StandbyStepDemote, demoted, cutSlots, nil); err != nil {
		return err
	} else if err := f.primary.reserveCatalog(ctx, demoted.ID); err != nil {
		return err
	} else if err := f.primary.runStep(ctx, api.StandbyStepDemote, demoted, slot.NewFullSet(), nil); err != nil {
		return err
	}
	lastWrite := f.primary.clock.GetLatest()
	if err := f.followUntil(ctx, func() bool { return f.state.Cut >= lastWrite }); err != nil {
		return err
	}
	return f.standby.runStep(ctx, api.StandbyStepCopy, f.state, slot.NewFullSet(), nil)
}
