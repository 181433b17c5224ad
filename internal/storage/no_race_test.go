//go:build !race

package storage

const isRaceDetectorEnabled = false
