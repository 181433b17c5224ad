package command

import (
	"bytes"
	"math"
	"slices"
	"strconv"

	"github.com/slotkv/slotkv/internal/redis/geo"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const geoGroup = "geo"

func init() {
	const perMember = "O(1) per member given"
	RegisterGroup(geoGroup,
		&Command{Name: "geoadd", Arity: -5, Flags: Write, Keys: FirstKey, Handler: runGeoAdd, Complexity: "O(log N) per member given"},
		&Command{Name: "geodist", Arity: -4, Flags: ReadOnly, Keys: FirstKey, Handler: runGeoDist, Complexity: "O(1)"},
		&Command{Name: "geopos", Arity: -2, Flags: ReadOnly, Keys: FirstKey, Handler: newPointHandler(writeCoordinates, (*resp.Writer).WriteNullArray), Complexity: perMember},
		&Command{Name: "geohash", Arity: -2, Flags: ReadOnly, Keys: FirstKey, Handler: newPointHandler(writeGeohash, (*resp.Writer).WriteNull), Complexity: perMember},
	)
}

// parsePoint parses "longitude latitude".
func parsePoint(args [][]byte) (point geo.Point, err error) {
	if point.Longitude, err = ParseFloat(args[0]); err != nil {
		return point, err
	} else if point.Latitude, err = ParseFloat(args[1]); err == nil && !point.IsValid() {
		err = Errorf("ERR invalid longitude,latitude pair %f,%f", point.Longitude, point.Latitude)
	}
	return point, err
}

func parseDistanceUnit(argument []byte) (meters float64, err error) {
	switch {
	case IsKeyword(argument, "m"):
		return 1, nil
	case IsKeyword(argument, "km"):
		return 1000, nil
	case IsKeyword(argument, "ft"):
		return 0.3048, nil
	case IsKeyword(argument, "mi"):
		return 1609.34, nil
	}
	return 0, Error("ERR unsupported unit provided. please use M, KM, FT, MI")
}

// runGeoAdd is ZADD with each point replaced by its score.
func runGeoAdd(c *Context) error {
	var options addOptions
	triples := c.Args[2:]
	for len(triples) > 0 && (IsKeyword(triples[0], "nx") || IsKeyword(triples[0], "xx") || IsKeyword(triples[0], "ch")) {
		options.setFlag(triples[0])
		triples = triples[1:]
	}
	if len(triples) == 0 || len(triples)%3 != 0 || options.onlyAdds && options.onlyUpdates {
		return ErrSyntax
	}
	args := append([][]byte{[]byte("zadd")}, c.Args[1:len(c.Args)-len(triples)]...)
	for triple := range slices.Chunk(triples, 3) {
		point, err := parsePoint(triple)
		if err != nil {
			return err
		}
		args = append(args, strconv.AppendInt(nil, point.EncodeScore(), 10), triple[2])
	}
	return c.Run(findCommand(args[0]), args)
}

func runGeoDist(c *Context) (err error) {
	unitMeters := 1.0
	if len(c.Args) > 5 {
		return ErrSyntax
	} else if len(c.Args) == 5 {
		if unitMeters, err = parseDistanceUnit(c.Args[4]); err != nil {
			return err
		}
	}
	set, err := c.OpenSortedSet(c.Args[1])
	if err != nil {
		return err
	}
	defer set.Close()
	fromScore, hasFrom := set.FindScore(c.Args[2])
	if toScore, hasTo := set.FindScore(c.Args[3]); hasFrom && hasTo {
		writeDistance(c.Reply, geo.MeasureDistance(geo.DecodeScore(fromScore), geo.DecodeScore(toScore))/unitMeters)
	} else {
		c.Reply.WriteNull()
	}
	return nil
}

func newPointHandler(writePoint func(*resp.Writer, geo.Point), writeMissing func(*resp.Writer)) func(*Context) error {
	return func(c *Context) error {
		set, err := c.OpenSortedSet(c.Args[1])
		if err != nil {
			return err
		}
		defer set.Close()
		set.LoadNames(c.Args[2:], 1)
		c.Reply.WriteArrayHeader(len(c.Args) - 2)
		for _, member := range c.Args[2:] {
			c.CountSteps(4)
			if score, exists := set.FindScore(member); exists {
				writePoint(c.Reply, geo.DecodeScore(score))
			} else {
				writeMissing(c.Reply)
			}
		}
		return nil
	}
}

func writeGeohash(w *resp.Writer, point geo.Point) { w.WriteBulkString(point.FormatGeohash()) }

func writeDistance(w *resp.Writer, distance float64) {
	var buffer [32]byte
	w.WriteBulk(strconv.AppendFloat(buffer[:0], math.RoundToEven(distance*1e4)/1e4, 'f', 4, 64))
}

// writeCoordinates writes up to 17 decimals, where WriteDouble would write the shortest form.
func writeCoordinates(w *resp.Writer, point geo.Point) {
	w.WriteArrayHeader(2)
	for _, degrees := range []float64{point.Longitude, point.Latitude} {
		line := strconv.AppendFloat(append(make([]byte, 0, 32), ','), degrees, 'f', extendedDecimals, 64)
		if line = bytes.TrimSuffix(bytes.TrimRight(line, "0"), []byte(".")); w.IsRESP3() {
			w.WriteRaw(append(line, '\r', '\n'))
		} else {
			w.WriteBulk(line[1:])
		}
	}
}
