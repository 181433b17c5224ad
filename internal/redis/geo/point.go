// Package geo maps points on the Earth to the scores of a sorted set as Valkey and Redis do,
// and shapes to the ranges of scores that can hold their points.
//
// A score interleaves the point's column and row in a grid of 2^26 by 2^26 cells, with the row in the lowest bit.
package geo

import (
	"math"

	"github.com/slotkv/slotkv/internal/redis/script/libm"
)

const (
	maxLongitude = 180
	// maxLatitude is the limit of the Web Mercator projection.
	maxLatitude = 85.05112878
	gridBits    = 26

	earthRadiusMeters = 6372797.560856
	radiansPerDegree  = math.Pi / 180
)

// Point is a position in degrees.
type Point struct{ Longitude, Latitude float64 }

// IsValid reports whether the point has a score.
func (p Point) IsValid() bool {
	return math.Abs(p.Longitude) <= maxLongitude && math.Abs(p.Latitude) <= maxLatitude
}

// findCell returns the column or row of degrees on an axis from -limit to limit. That of limit itself is 2^gridBits.
func findCell(degrees, limit float64) uint32 {
	return uint32((degrees + limit) / (2 * limit) * (1 << gridBits))
}

// findCellCenter is the inverse of findCell. The conversions prevent fused operations, which round differently.
func findCellCenter(cell uint32, limit float64) float64 {
	lower := float64(float64(cell)/(1<<gridBits)*(2*limit)) - limit
	upper := float64((float64(cell)+1)/(1<<gridBits)*(2*limit)) - limit
	return min((lower+upper)/2, limit)
}

var interleaveMasks = [...]uint64{0x5555555555555555, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f, 0x00ff00ff00ff00ff, 0x0000ffff0000ffff, 0x00000000ffffffff}

// spreadBits moves bit i to bit 2i.
func spreadBits(value uint32) uint64 {
	bits := uint64(value)
	for level := len(interleaveMasks) - 2; level >= 0; level-- {
		bits = (bits | bits<<(1<<level)) & interleaveMasks[level]
	}
	return bits
}

// gatherBits moves bit 2i to bit i.
func gatherBits(bits uint64) uint32 {
	bits &= interleaveMasks[0]
	for level, mask := range interleaveMasks[1:] {
		bits = (bits | bits>>(1<<level)) & mask
	}
	return uint32(bits)
}

func interleaveCells(column, row uint32) uint64 { return spreadBits(column)<<1 | spreadBits(row) }

// EncodeScore returns the score of a valid point.
func (p Point) EncodeScore() int64 {
	return int64(interleaveCells(findCell(p.Longitude, maxLongitude), findCell(p.Latitude, maxLatitude)))
}

// DecodeScore returns the center of the cell of score. Every score yields a valid point.
func DecodeScore(score float64) Point {
	bits := libm.TruncateToUnsigned(score)
	return Point{findCellCenter(gatherBits(bits>>1), maxLongitude), findCellCenter(gatherBits(bits), maxLatitude)}
}

// FormatGeohash returns the standard geohash, whose latitudes reach the poles. Of its 11 characters the last is always 0.
func (p Point) FormatGeohash() string {
	const alphabet, bitsPerCharacter = "0123456789bcdefghjkmnpqrstuvwxyz", 5
	bits, text := interleaveCells(findCell(p.Longitude, maxLongitude), findCell(p.Latitude, 90)), make([]byte, 0, 11)
	for shift := 2*gridBits - bitsPerCharacter; shift > 0; shift -= bitsPerCharacter {
		text = append(text, alphabet[bits>>shift%uint64(len(alphabet))])
	}
	return string(append(text, '0'))
}

// MeasureDistance returns the great-circle distance in meters, by the haversine formula.
func MeasureDistance(from, to Point) float64 {
	if from.Longitude == to.Longitude {
		return measureLatitudeDistance(from, to)
	}
	fromLatitude, toLatitude := from.Latitude*radiansPerDegree, to.Latitude*radiansPerDegree
	north, east := math.Sin((toLatitude-fromLatitude)/2), math.Sin((to.Longitude*radiansPerDegree-from.Longitude*radiansPerDegree)/2)
	// Rounding can exceed 1 for antipodes.
	return 2 * earthRadiusMeters * math.Asin(math.Sqrt(min(north*north+math.Cos(fromLatitude)*math.Cos(toLatitude)*east*east, 1)))
}

func measureLatitudeDistance(from, to Point) float64 {
	return earthRadiusMeters * math.Abs(to.Latitude*radiansPerDegree-from.Latitude*radiansPerDegree)
}
