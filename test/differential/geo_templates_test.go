//go:build extended

package differential

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

// Only these keys get points. No two members share one, so the order by distance is unique.
var geoKeys = []string{keyPrefix + "zgeo0", keyPrefix + "zgeo1", keyPrefix + "zgeodistances"}

// addClusteredFloats defines a placeholder as a number near one of centers, at any scale up to spread, within ±limit.
func addClusteredFloats(name string, spread, limit float64, centers ...float64) {
	placeholders[name] = func(random *rand.Rand) string {
		offset := (2*random.Float64() - 1) * spread / math.Pow(10, 2*random.Float64())
		return fmt.Sprint(math.Remainder(pickOne(random, centers)+offset, 2*limit))
	}
}

func init() {
	const family = "geo"
	privateKeys = append(privateKeys, geoKeys...)
	addChoices("geo", geoKeys[:2]...)
	addChoices("distances", geoKeys[2])
	addClusteredFloats("longitude", 10, 180, 0, 13, 180)
	addClusteredFloats("latitude", 5, 85, 0, 38, -70)
	addClusteredFloats("polygonLongitude", 10, 180, 0, 13)
	addChoices("unit", "km", "KM", "km", "mi", "m", "ft")
	addChoices("length", "<digit>", "<wide>", "<wide>", "<medium>", "0.5")
	const add = "<longitude> <latitude> <medium>"
	addFixedTemplates(family, nil,
		"geoadd <geo> [ nx|xx|CH ]* "+add+" [ "+add+" ]*", "geoadd <geo> "+add+" [ "+add+" ]+", "geoadd <geo> 180.1|x|5 -85.06|90|x a [ 1 ]",
		"georadius <geo> <longitude> <latitude> <length> <unit> [ asc|desc ] [ count <count> ] store <geo> [ withdist ]",
		"geosearchstore <geo> <geo> frommember <medium> bybox <length> <length> <unit> [ count <count> ] [ withhash ]",
		"georadiusbymember <geo> <medium> <length> <unit> [ count <count> ] storedist <distances>",
		"geosearchstore <distances> <geo> fromlonlat <longitude> <latitude> byradius <length> <unit> [ desc count <count> ] storedist",
		"geosearch <hash>|<list> frommember a byradius 1 m", "geoadd <geo> nx ch ch", "zrange <geo> 0 -1 withscores",
	)
	addFixedTemplates(family, compareFloats, "zrange <distances> 0 -1 withscores")
	addTemplates(family, nil, "geopos|geohash <geo>|<zset> [ <medium> ]*", "geodist <geo> <medium> <medium> [ <unit> ]")
	for _, area := range []string{
		"georadius|georadius_ro <geo> <longitude> <latitude> <length> <unit>", "georadiusbymember|georadiusbymember_ro <geo> <medium> <length> <unit>",
		"geosearch <geo> fromlonlat <longitude> <latitude> byradius <length> <unit>", "geosearch <geo> bybox <length> <length> <unit> frommember <medium>",
		"geosearch <geo> bypolygon 4 <polygonLongitude> <latitude> <polygonLongitude> <latitude> <polygonLongitude> <latitude> <polygonLongitude> <latitude>",
	} {
		const details = " [ withdist|withhash|WITHCOORD ]*"
		addFixedTemplates(family, nil, area+" asc|desc [ count <count> ]"+details, area+" count <count>"+details,
			area+" any|store|storedist|frommember|byradius|bybox|fromlonlat|bypolygon [ 1 [ 1|m [ m ] ] ] asc any")
		addTemplates(family, compareUnordered(1), area+details)
		addFixedTemplates(family, compareShape, area+" count <count> any [ asc ]"+details)
	}
}

// compareFloats tolerates the last digits of distances, which depend on the library of sines.
func compareFloats(expected, actual resp.Value) bool {
	expectedNumber, _ := strconv.ParseFloat(string(expected.Bytes), 64)
	actualNumber, _ := strconv.ParseFloat(string(actual.Bytes), 64)
	return math.Abs(expectedNumber-actualNumber) <= 1e-9*math.Abs(expectedNumber) && slices.EqualFunc(expected.Elements, actual.Elements, compareFloats)
}
