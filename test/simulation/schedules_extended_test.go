//go:build extended

package simulation

const defaultScheduleCount = 3000
