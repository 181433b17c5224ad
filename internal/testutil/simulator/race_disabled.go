//go:build !race

package simulator

const hasRaceDetector = false
