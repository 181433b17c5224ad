package injector

import (
	"context"
	"errors"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
)

const (
	maxClockJump = time.Hour
	// maxDriftDivisor makes the fastest drift a little faster than the default slew of chrony.
	maxDriftDivisor = 10
	// zoneClockOffset is how far the wall clocks of one zone are ahead or behind.
	zoneClockOffset = 60 * 24 * time.Hour
)

// jumpClock leaves the offset in force until the next jump of the same process.
func (f *fault) jumpClock(context.Context) (err error) {
	for _, target := range f.targets {
		limit := PickRandom(f.random, []time.Duration{time.Second, maxClockJump})
		offset := PickDuration(f.random, -limit, limit).Round(time.Millisecond)
		f.addNote("%s", offset)
		err = errors.Join(err, faulthook.ShiftClock(f.getHookDirectory(target), offset))
	}
	return err
}

// stopClock pauses the targets together with their clocks, as a hypervisor does.
func (f *fault) stopClock(ctx context.Context) error {
	return f.skewClocks(ctx, -f.duration, func() {
		f.Cluster.Pause(f.targets...)
		f.hold(ctx)
		f.Cluster.Resume(f.targets...)
	})
}

func (f *fault) driftClock(ctx context.Context) error {
	amount := PickDuration(f.random, -f.duration/maxDriftDivisor, f.duration/maxDriftDivisor)
	return f.skewClocks(ctx, amount, func() { f.hold(ctx) })
}

// skewClocks makes both clocks of the targets gain amount during wait, which takes f.duration. After as long again, they jump back.
func (f *fault) skewClocks(ctx context.Context, amount time.Duration, wait func()) (err error) {
	f.addNote("%s", amount.Round(time.Millisecond))
	addSkew := func(skew clock.Skew) {
		skew.Start = time.Now().Add(faulthook.SkewDelay)
		for _, target := range f.targets {
			err = errors.Join(err, faulthook.SkewClock(f.getHookDirectory(target), skew))
		}
		time.Sleep(time.Until(skew.Start))
	}
	defer f.ProbeNodes(ctx, f.targets, ProbeAll)()
	addSkew(clock.Skew{Duration: f.duration, Amount: amount})
	wait()
	f.hold(ctx)
	addSkew(clock.Skew{Amount: -amount})
	return err
}

// shiftZoneClocks gives the targets one wrong time while they reach only each other, and for as long again afterwards.
func (f *fault) shiftZoneClocks(ctx context.Context) (err error) {
	shiftClocks := func(offset time.Duration) {
		for _, target := range f.targets {
			err = errors.Join(err, faulthook.ShiftClock(f.getHookDirectory(target), offset))
		}
	}
	offset := PickRandom(f.random, []time.Duration{zoneClockOffset, -zoneClockOffset})
	f.addNote("%s", offset)
	unblock := f.Network.Partition(f.Cluster.SplitPeerAddresses(f.targets...))
	shiftClocks(offset)
	holdErr := f.holdBlock(ctx, unblock)
	f.hold(ctx)
	shiftClocks(0)
	return errors.Join(err, holdErr)
}
