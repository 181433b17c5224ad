//go:build !extended

package migration

const defaultScheduleCount = 400
