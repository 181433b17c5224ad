package clock

import "time"

var processStart = time.Now()

// AlignPeriod returns the delay of the next run of a periodic task: period, or up to a tenth less. Within ten
// runs the task reaches the multiples of period since the start of the process, and then shares its wakeups with the others.
// A wakeup of an idle process costs more than most such tasks; see journal/many-nodes.md.
func AlignPeriod(period time.Duration) time.Duration {
	return alignPeriod(time.Since(processStart), period)
}

func alignPeriod(uptime, period time.Duration) time.Duration {
	return period - min(max(uptime, 0)%period, period/10)
}
