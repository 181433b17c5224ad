package session

import (
	"fmt"
	"syscall"
)

// DescribeCPU returns the CPU section of INFO.
func DescribeCPU() []Field {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return nil
	}
	formatSeconds := func(value syscall.Timeval) string { return fmt.Sprintf("%d.%06d", value.Sec, value.Usec) }
	return []Field{
		{"used_cpu_sys", formatSeconds(usage.Stime)}, {"used_cpu_user", formatSeconds(usage.Utime)},
		{"used_cpu_sys_children", "0.000000"}, {"used_cpu_user_children", "0.000000"},
	}
}
