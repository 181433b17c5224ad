//go:build race

package storage

const isRaceDetectorEnabled = true
