package cli

import (
	"fmt"
	"io"
	"math"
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

// printLine prints text above the bars, which would otherwise overwrite it.
func (d *progressDisplay) printLine(text string) {
	if d.bars != nil {
		fmt.Fprintln(d.bars, text)
	} else {
		fmt.Fprintln(d.output, text)
	}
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
		d.showTask(fmt.Sprintf("migration %d", migration.ID), string(migration.State), migration.GetFraction(), describeProgress(migration))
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

// formatRemainingTime rounds up, so that it never shows 0s for unfinished work.
func formatRemainingTime(seconds float64) string {
	if seconds <= 0 {
		return "-"
	}
	return (time.Duration(math.Ceil(seconds)) * time.Second).String()
}

func describeProgress(migration api.Migration) (detail string) {
	progress := migration.Progress
	detail = fmt.Sprintf("%s of %s", formatBytes(migration.GetMovedBytes()), formatBytes(progress.EstimatedBytes))
	if migration.State.IsTerminal() {
		return detail
	}
	detail += fmt.Sprintf(", %s/s, lag %s", formatBytes(int64(progress.BytesPerSecond)), formatBytes(progress.LagBytes))
	if progress.RemainingSeconds > 0 {
		detail += ", " + formatRemainingTime(progress.RemainingSeconds) + " remaining"
	}
	if progress.ThrottlePerSecond > 0 {
		detail += fmt.Sprintf(", throttled to %.0f writes/s", progress.ThrottlePerSecond)
	}
	if progress.SlowestRequestMicros > 0 {
		detail += fmt.Sprintf(", slowest request %v", time.Duration(progress.SlowestRequestMicros)*time.Microsecond)
	}
	return detail
}
