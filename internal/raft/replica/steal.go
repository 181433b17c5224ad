package replica

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/slotkv/slotkv/internal/raft/core"
)

const stealSampleInterval = time.Second

// measureSteal does nothing without /proc. The replica then neither starts nor receives a transfer for steal time.
func (m *maintainer) measureSteal() {
	if time.Since(m.cpuTimesReadAt) < stealSampleInterval {
		return
	}
	m.cpuTimesReadAt = time.Now()
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	if stat, err := proc.Stat(); err == nil {
		t := stat.CPUTotal
		m.runStep(func() {
			m.node.RecordCPUTimes(core.CPUTimes{Busy: t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ, Idle: t.Idle + t.Iowait, Stolen: t.Steal})
		})
	}
}
