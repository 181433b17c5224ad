package geo

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScoreRangesHoldEveryPointOfAShape(t *testing.T) {
	random, containedCount := rand.New(rand.NewPCG(1, 1)), 0
	// Coordinates beyond a limit are clamped, so that the edges are frequent.
	pickNear := func(center Point, degrees float64) Point {
		longitude := center.Longitude + degrees*random.NormFloat64()
		if random.IntN(2) == 0 {
			longitude = math.Remainder(longitude, 2*maxLongitude)
		}
		return Point{max(min(longitude, maxLongitude), -maxLongitude), max(min(center.Latitude+degrees*random.NormFloat64(), maxLatitude), -maxLatitude)}
	}
	for range 5000 {
		center, meters := pickNear(Point{}, 100), math.Pow(10, 9*random.Float64()-1)
		degrees := min(meters/1e5, 100)
		for _, shape := range []Shape{
			Circle{meters}, Circle{math.Inf(1)}, Box{meters, meters * 4 * random.Float64()}, Box{math.Inf(1), meters},
			Polygon{pickNear(center, degrees), pickNear(center, degrees), pickNear(center, degrees), pickNear(center, degrees)},
		} {
			ranges := ListScoreRanges(shape, center)
			require.LessOrEqual(t, len(ranges), maxBlockCount)
			for range 20 {
				score := float64(pickNear(center, degrees*math.Pow(10, 2*random.Float64()-1)).EncodeScore())
				if point := DecodeScore(score); shape.Contains(center, point) {
					if containedCount++; !slices.ContainsFunc(ranges, func(r ScoreRange) bool { return r.Start <= score && score < r.End }) {
						t.Fatalf("the ranges of %#v at %v omit %v", shape, center, point)
					}
				}
			}
		}
	}
	require.Greater(t, containedCount, 200_000)
}
