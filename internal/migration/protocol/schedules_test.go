//go:build !extended

package protocol

const defaultScheduleCount = 400
