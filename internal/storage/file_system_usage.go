package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// GetFileSystemID identifies the Store's file system, or its storage pool, across machines and containers. It is empty if that is unknown.
func (s *Store) GetFileSystemID() string {
	directory := s.disk.options.Directory
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if info, err := s.disk.options.FS.Stat(directory); err == nil && bootErr == nil {
		if status, hasDevice := info.Sys().(*syscall.Stat_t); hasDevice {
			return fmt.Sprintf("%s/%s", bytes.TrimSpace(bootID), cmp.Or(getPoolID(findMount(directory)), fmt.Sprint(status.Dev)))
		}
	}
	return ""
}

// findMount returns a zero MountInfo if the mount of directory is unknown.
func findMount(directory string) procfs.MountInfo {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, directory, 0, unix.STATX_MNT_ID, &status); err == nil && status.Mask&unix.STATX_MNT_ID != 0 {
		mounts, _ := procfs.GetMounts()
		if index := slices.IndexFunc(mounts, func(mount *procfs.MountInfo) bool { return uint64(mount.MountID) == status.Mnt_id }); index >= 0 {
			return *mounts[index]
		}
	}
	return procfs.MountInfo{}
}

// getPoolID is empty unless the file system's subvolumes share their free space. Each has its own device number in stat.
func getPoolID(mount procfs.MountInfo) string {
	switch mount.FSType {
	case "btrfs":
		return "btrfs:" + mount.MajorMinorVer // The number of the superblock.
	case "zfs":
		pool, _, _ := strings.Cut(mount.Source, "/")
		return "zfs:" + pool
	}
	return ""
}
