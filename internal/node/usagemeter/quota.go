package usagemeter

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"
)

const cgroupRoot = "/sys/fs/cgroup"

// quota is the CPU limit of a cgroup. The zero value is none.
type quota struct {
	// group is the inode of the cgroup. Its path is "/" in each container.
	group uint64
	cores float64
	// usedTime is the total of all processes in the cgroup.
	usedTime time.Duration
}

// readQuota returns the lowest quota of the process's cgroup and its ancestors. membership is the content of /proc/self/cgroup.
func readQuota(root, membership string) (lowest quota) {
	for line := range strings.Lines(membership) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 {
			continue
		}
		readGroup := readGroupOfVersion2
		if slices.Contains(strings.Split(fields[1], ","), "cpu") {
			readGroup = readGroupOfVersion1
		} else if fields[1] != "" {
			continue
		}
		for group := path.Clean("/" + fields[2]); ; group = path.Dir(group) {
			if found := readGroup(root, group); found.cores > 0 && (lowest.cores == 0 || found.cores < lowest.cores) {
				lowest = found
			}
			if group == "/" {
				break
			}
		}
	}
	return lowest
}

func readGroupOfVersion2(root, group string) quota {
	var limitMicros, periodMicros, usedMicros int64
	directory := path.Join(root, group)
	if _, err := fmt.Sscan(readFile(directory+"/cpu.max"), &limitMicros, &periodMicros); err != nil {
		return quota{} // The limit is "max", or the group has no CPU controller.
	}
	_, _ = fmt.Sscanf(readFile(directory+"/cpu.stat"), "usage_usec %d", &usedMicros)
	return newQuota(directory, limitMicros, periodMicros, time.Duration(usedMicros)*time.Microsecond)
}

func readGroupOfVersion1(root, group string) quota {
	var limitMicros, periodMicros, usedNanos int64
	directory := path.Join(root, "cpu", group)
	if _, err := fmt.Sscan(readFile(directory+"/cpu.cfs_quota_us"), &limitMicros); err != nil || limitMicros < 0 {
		return quota{}
	}
	_, _ = fmt.Sscan(readFile(directory+"/cpu.cfs_period_us"), &periodMicros)
	_, _ = fmt.Sscan(readFile(path.Join(root, "cpuacct", group, "cpuacct.usage")), &usedNanos)
	return newQuota(directory, limitMicros, periodMicros, time.Duration(usedNanos))
}

func newQuota(directory string, limitMicros, periodMicros int64, usedTime time.Duration) quota {
	var info syscall.Stat_t
	_ = syscall.Stat(directory, &info) // Without the inode, the nodes of a machine count as one group.
	return quota{group: info.Ino, cores: divide(float64(limitMicros), float64(periodMicros)), usedTime: usedTime}
}
