package cli

import (
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	progressBarWidth = 24
	progressBarSteps = 1000
	// progressLineInterval spaces the lines that replace a bar when the output is not a terminal.
	progressLineInterval = time.Second
)

// progressDisplay shows named tasks: as bars on a terminal, and otherwise as occasional lines.
type progressDisplay struct {
	output io.Writer
	// bars is nil unless output is a terminal.
	bars  *mpb.Progress
	tasks map[string]*progressTask
}

type progressTask struct {
	bar       *mpb.Bar
	detail    atomic.Value
	phase     string
	printedAt time.Time
}

func newProgressDisplay(output io.Writer) *progressDisplay {
	display := &progressDisplay{output: output, tasks: map[string]*progressTask{}}
	if file, ok := output.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			display.bars = mpb.New(mpb.WithOutput(output), mpb.WithWidth(progressBarWidth))
		}
	}
	return display
}

// showTask updates the task called name. fraction runs from 0 to 1.
func (d *progressDisplay) showTask(name, phase string, fraction float64, detail string) {
	task := d.tasks[name]
	if task == nil {
		task = &progressTask{}
		d.tasks[name] = task
	}
	text := fmt.Sprintf("%3.0f%% %s  %s", 100*fraction, phase, detail)
	if d.bars == nil {
		if phase != task.phase || fraction < 1 && time.Since(task.printedAt) >= progressLineInterval {
			task.phase, task.printedAt = phase, time.Now()
			fmt.Fprintln(d.output, name+":", text)
		}
		return
	}
	task.detail.Store(text)
	if task.bar == nil {
		// A total of 0 keeps the bar from completing by itself.
		task.bar = d.bars.AddBar(0, mpb.PrependDecorators(decor.Name(name)),
			mpb.AppendDecorators(decor.Any(func(decor.Statistics) string { return task.detail.Load().(string) })))
		task.bar.SetTotal(progressBarSteps, false)
	}
	task.bar.SetCurrent(int64(fraction * progressBarSteps))
}

func (d *progressDisplay) showMigrations(migrations []api.Migration) {
	for _, migration := range migrations {
		fraction, detail := describeProgress(migration)
		d.showTask(fmt.Sprintf("migration %d", migration.ID), string(migration.State), fraction, detail)
	}
}

func (d *progressDisplay) close() {
	if d.bars == nil {
		return
	}
	for _, task := range d.tasks {
		task.bar.Abort(false)
	}
	d.bars.Wait()
}

func describeProgress(migration api.Migration) (fraction float64, detail string) {
	progress := migration.Progress
	movedBytes := progress.SnapshotBytes + progress.ChangeBytes
	if migration.State == api.MigrationSucceeded {
		return 1, formatBytes(movedBytes)
	}
	remainingBytes := progress.LagBytes
	if migration.State == api.MigrationConnecting || migration.State == api.MigrationSnapshotting {
		remainingBytes += max(0, progress.EstimatedBytes-progress.SnapshotBytes)
	}
	eta := "unknown"
	if progress.BytesPerSecond > 0 && !migration.State.IsTerminal() {
		eta = time.Duration(float64(remainingBytes) / progress.BytesPerSecond * float64(time.Second)).Round(time.Second).String()
	}
	detail = fmt.Sprintf("%s of %s, %s/s, lag %s, ETA %s", formatBytes(movedBytes), formatBytes(movedBytes+remainingBytes),
		formatBytes(int64(progress.BytesPerSecond)), formatBytes(progress.LagBytes), eta)
	if progress.ThrottlePerSecond > 0 {
		detail += fmt.Sprintf(", throttled to %.0f writes/s", progress.ThrottlePerSecond)
	}
	if progress.SlowestRequestMicros > 0 {
		detail += fmt.Sprintf(", slowest request %v", time.Duration(progress.SlowestRequestMicros)*time.Microsecond)
	}
	// EstimatedBytes is only an estimate, so 100% is reserved for success.
	return min(0.99, float64(movedBytes)/float64(max(1, movedBytes+remainingBytes))), detail
}
