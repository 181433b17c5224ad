//go:build race

package simulator

const hasRaceDetector = true
