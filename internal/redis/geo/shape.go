package geo

import (
	"math"
	"slices"
)

// Shape is an area to search.
type Shape interface {
	// Contains reports whether point lies in the shape when its center is at center.
	Contains(center, point Point) bool
	// findBounds returns the corners of an enclosing rectangle, which may exceed the valid coordinates.
	findBounds(center Point) (lower, upper Point)
}

// Circle is a spherical cap.
type Circle struct{ RadiusMeters float64 }

// Contains implements Shape.
func (c Circle) Contains(center, point Point) bool {
	return MeasureDistance(center, point) <= c.RadiusMeters
}

func (c Circle) findBounds(center Point) (lower, upper Point) {
	angle, halfWidth := c.RadiusMeters/earthRadiusMeters, math.Pi
	if latitude := math.Abs(center.Latitude) * radiansPerDegree; latitude+angle < math.Pi/2 {
		halfWidth = math.Asin(min(math.Sin(angle)/math.Cos(latitude), 1))
	}
	return surroundPoint(center, halfWidth, angle)
}

// Box has its width at every latitude that it covers.
type Box struct{ WidthMeters, HeightMeters float64 }

// Contains implements Shape.
func (b Box) Contains(center, point Point) bool {
	return measureLatitudeDistance(center, point) <= b.HeightMeters/2 && MeasureDistance(point, Point{center.Longitude, point.Latitude}) <= b.WidthMeters/2
}

func (b Box) findBounds(center Point) (lower, upper Point) {
	halfHeight := b.HeightMeters / 2 / earthRadiusMeters
	widestLatitude := min(math.Abs(center.Latitude)*radiansPerDegree+halfHeight, maxLatitude*radiansPerDegree)
	halfChord := math.Sin(min(b.WidthMeters/4/earthRadiusMeters, math.Pi/2))
	return surroundPoint(center, 2*math.Asin(min(halfChord/math.Cos(widestLatitude), 1)), halfHeight)
}

func surroundPoint(center Point, halfWidthRadians, halfHeightRadians float64) (lower, upper Point) {
	// The margin exceeds the rounding errors, also that of Asin near 1.
	const marginFactor, marginDegrees = 1 + 1e-6, 1e-9
	width, height := halfWidthRadians/radiansPerDegree*marginFactor+marginDegrees, halfHeightRadians/radiansPerDegree*marginFactor+marginDegrees
	return Point{center.Longitude - width, center.Latitude - height}, Point{center.Longitude + width, center.Latitude + height}
}

// Polygon has edges that are straight in degrees, and that do not cross the antimeridian. It ignores the center.
type Polygon []Point

// Contains implements Shape by the even-odd rule, with a ray to the east.
func (p Polygon) Contains(_, point Point) (isInside bool) {
	end := p[len(p)-1]
	for _, start := range p {
		if start.Latitude > point.Latitude != (end.Latitude > point.Latitude) {
			crossing := start.Longitude + (end.Longitude-start.Longitude)*(point.Latitude-start.Latitude)/(end.Latitude-start.Latitude)
			isInside = isInside != (point.Longitude < crossing)
		}
		end = start
	}
	return isInside
}

func (p Polygon) findBounds(Point) (lower, upper Point) {
	lower, upper = p[0], p[0]
	for _, vertex := range p {
		lower = Point{min(lower.Longitude, vertex.Longitude), min(lower.Latitude, vertex.Latitude)}
		upper = Point{max(upper.Longitude, vertex.Longitude), max(upper.Latitude, vertex.Latitude)}
	}
	return lower, upper
}

// FindCentroid returns the point above the mean of the vertices in space.
func (p Polygon) FindCentroid() Point {
	var x, y, z float64
	for _, vertex := range p {
		latitudeSine, latitudeCosine := math.Sincos(vertex.Latitude * radiansPerDegree)
		longitudeSine, longitudeCosine := math.Sincos(vertex.Longitude * radiansPerDegree)
		x, y, z = x+latitudeCosine*longitudeCosine, y+latitudeCosine*longitudeSine, z+latitudeSine
	}
	return Point{math.Atan2(y, x) / radiansPerDegree, math.Atan2(z, math.Hypot(x, y)) / radiansPerDegree}
}

// ScoreRange is the scores from Start up to End, which it excludes.
type ScoreRange struct{ Start, End float64 }

// maxBlockCount trades the seeks of a search against the entries that it reads outside of its shape.
const maxBlockCount = 16

// ListScoreRanges returns disjoint ascending ranges that hold every point of shape. They are aligned square
// blocks of cells, because the scores of such a block are consecutive.
func ListScoreRanges(shape Shape, center Point) (ranges []ScoreRange) {
	lower, upper := shape.findBounds(center)
	firstRow, lastRow := findCell(max(lower.Latitude, -maxLatitude), maxLatitude), findCell(min(upper.Latitude, maxLatitude), maxLatitude)
	var columns [][2]uint32
	for _, turn := range []float64{-2 * maxLongitude, 0, 2 * maxLongitude} {
		if west, east := max(lower.Longitude+turn, -maxLongitude), min(upper.Longitude+turn, maxLongitude); west <= east {
			columns = append(columns, [2]uint32{findCell(west, maxLongitude), findCell(east, maxLongitude)})
		}
	}
	countBlocks := func(shift int) (count uint64) {
		for _, span := range columns {
			count += uint64(span[1]>>shift-span[0]>>shift+1) * uint64(lastRow>>shift-firstRow>>shift+1)
		}
		return count
	}
	shift := 1 // The scores of the eastern edge exceed 2^53, where a float64 cannot bound a single cell.
	for countBlocks(shift) > maxBlockCount {
		shift++
	}
	var blocks []uint64
	for _, span := range columns {
		for column := span[0] >> shift; column <= span[1]>>shift; column++ {
			for row := firstRow >> shift; row <= lastRow>>shift; row++ {
				blocks = append(blocks, interleaveCells(column, row))
			}
		}
	}
	slices.Sort(blocks)
	for _, block := range blocks {
		start, end := float64(block<<(2*shift)), float64((block+1)<<(2*shift))
		if last := len(ranges) - 1; last >= 0 && ranges[last].End >= start {
			ranges[last].End = end
		} else {
			ranges = append(ranges, ScoreRange{start, end})
		}
	}
	return ranges
}
