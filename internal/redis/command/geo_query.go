package command

import (
	"math"

	"github.com/slotkv/slotkv/internal/redis/geo"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// geoSyntax is the form of a search command's arguments.
type geoSyntax uint8

const (
	syntaxRadius         geoSyntax = iota // key longitude latitude radius unit [option...]
	syntaxRadiusByMember                  // key member radius unit [option...]
	syntaxSearch                          // key option...
	syntaxSearchStore                     // destination key option...
)

// firstGeoOptionIndexes is indexed by geoSyntax.
var firstGeoOptionIndexes = [...]int{6, 5, 2, 3}

type geoOrigin uint8

const (
	originNone geoOrigin = iota
	originMember
	originCoordinates
	originCentroid
)

// geoQuery is a parsed command of the GEORADIUS and GEOSEARCH families.
type geoQuery struct {
	syntax       geoSyntax
	acceptsStore bool

	origin     geoOrigin
	center     geo.Point
	shape      geo.Shape
	unitMeters float64
	// direction is 1 for ASC, -1 for DESC and 0 for no order.
	direction float64
	// count is 0 for no limit. With acceptsAny, the search ends at that many matches.
	count                                    int64
	acceptsAny                               bool
	withDistance, withScore, withCoordinates bool
	destination                              []byte
	hasDestination, storesDistance           bool
}

// appendDestination tolerates invalid options, which the handler rejects.
func (s geoSyntax) appendDestination(dst, args [][]byte) [][]byte {
	keyCount := len(dst)
	for index := firstGeoOptionIndexes[s]; index+1 < len(args); index++ {
		if IsKeyword(args[index], "store") || IsKeyword(args[index], "storedist") {
			index++
			dst = append(dst[:keyCount], args[index])
		}
	}
	return dst
}

func (q *geoQuery) parse(set *keyspace.SortedSet, args [][]byte) (err error) {
	switch {
	case q.syntax == syntaxSearchStore:
		q.destination, q.hasDestination = args[1], true
	case q.syntax == syntaxRadius:
		if q.center, err = parsePoint(args[2:]); err == nil {
			err = q.parseCircle(args[4:])
		}
	case q.syntax == syntaxRadiusByMember && set.Exists():
		if err = q.centerOnMember(set, args[2]); err == nil {
			err = q.parseCircle(args[3:])
		}
	}
	isSearch := q.syntax >= syntaxSearch
	for options := args[firstGeoOptionIndexes[q.syntax]:]; len(options) > 0 && err == nil; {
		var valueCount int
		if valueCount, err = q.parseOutputOption(options[0], options[1:]); valueCount < 0 && isSearch {
			valueCount, err = q.parseAreaOption(set, options[0], options[1:])
		}
		options = options[1+valueCount:]
	}
	switch hasDetails := q.withDistance || q.withScore || q.withCoordinates; {
	case err != nil:
		return err
	case q.hasDestination && hasDetails && isSearch:
		return Error("ERR GEOSEARCHSTORE is not compatible with WITHDIST, WITHHASH and WITHCOORD options")
	case q.hasDestination && hasDetails:
		return Error("ERR STORE option in GEORADIUS is not compatible with WITHDIST, WITHHASH and WITHCOORD options")
	case isSearch && q.origin == originNone:
		return Errorf("ERR exactly one of FROMMEMBER or FROMLONLAT can be specified for %s", args[0])
	case isSearch && q.shape == nil:
		return Errorf("ERR exactly one of BYRADIUS, BYBOX and BYPOLYGON can be specified for %s", args[0])
	case q.acceptsAny && q.count == 0:
		return Error("ERR the ANY argument requires COUNT argument")
	case q.direction == 0 && q.count > 0 && !q.acceptsAny:
		q.direction = 1
	}
	return nil
}

// parseOutputOption returns the number of values that it has consumed, or -1 and ErrSyntax for another option.
func (q *geoQuery) parseOutputOption(name []byte, values [][]byte) (valueCount int, err error) {
	switch {
	case IsKeyword(name, "withdist"):
		q.withDistance = true
	case IsKeyword(name, "withhash"):
		q.withScore = true
	case IsKeyword(name, "withcoord"):
		q.withCoordinates = true
	case IsKeyword(name, "any"):
		q.acceptsAny = true
	case IsKeyword(name, "asc"):
		q.direction = 1
	case IsKeyword(name, "desc"):
		q.direction = -1
	case IsKeyword(name, "storedist") && q.syntax == syntaxSearchStore:
		q.storesDistance = true
	case IsKeyword(name, "count") && len(values) > 0:
		if q.count, err = ParseInt(values[0]); err == nil && q.count <= 0 {
			err = Error("ERR COUNT must be > 0")
		}
		return 1, err
	case (IsKeyword(name, "store") || IsKeyword(name, "storedist")) && len(values) > 0 && q.acceptsStore:
		q.destination, q.hasDestination, q.storesDistance = values[0], true, IsKeyword(name, "storedist")
		return 1, nil
	default:
		return -1, ErrSyntax
	}
	return 0, nil
}

// parseAreaOption accepts the repetition of an option, but not an alternative to an earlier one.
func (q *geoQuery) parseAreaOption(set *keyspace.SortedSet, name []byte, values [][]byte) (valueCount int, err error) {
	allowsOrigin := func(origin geoOrigin) bool { return q.origin == originNone || q.origin == origin }
	_, isCircle := q.shape.(geo.Circle)
	_, isBox := q.shape.(geo.Box)
	switch {
	case IsKeyword(name, "frommember") && len(values) >= 1 && allowsOrigin(originMember):
		q.origin = originMember
		return 1, q.centerOnMember(set, values[0])
	case IsKeyword(name, "fromlonlat") && len(values) >= 2 && allowsOrigin(originCoordinates):
		q.origin = originCoordinates
		q.center, err = parsePoint(values)
		return 2, err
	case IsKeyword(name, "byradius") && len(values) >= 2 && (q.shape == nil || isCircle):
		return 2, q.parseCircle(values)
	case IsKeyword(name, "bybox") && len(values) >= 3 && (q.shape == nil || isBox):
		return 3, q.parseBox(values)
	case IsKeyword(name, "bypolygon") && len(values) >= 2 && !isCircle && !isBox && allowsOrigin(originCentroid):
		return q.parsePolygon(values)
	}
	return 0, ErrSyntax
}

func (q *geoQuery) centerOnMember(set *keyspace.SortedSet, member []byte) error {
	score, exists := set.FindScore(member)
	if !exists && set.Exists() {
		return Errorf("ERR member %.1024s does not exist", member)
	}
	q.center = geo.DecodeScore(score)
	return nil
}

// parseCircle parses "radius unit".
func (q *geoQuery) parseCircle(values [][]byte) error {
	radius, err := ParseFloat(values[0])
	if err != nil {
		return Error("ERR need numeric radius")
	} else if radius < 0 {
		return Error("ERR radius cannot be negative")
	}
	q.unitMeters, err = parseDistanceUnit(values[1])
	q.shape = geo.Circle{RadiusMeters: radius * q.unitMeters}
	return err
}

// parseBox parses "width height unit".
func (q *geoQuery) parseBox(values [][]byte) (err error) {
	width, widthErr := ParseFloat(values[0])
	height, heightErr := ParseFloat(values[1])
	switch {
	case widthErr != nil:
		return Error("ERR need numeric width")
	case heightErr != nil:
		return Error("ERR need numeric height")
	case width < 0 || height < 0:
		return Error("ERR height or width cannot be negative")
	}
	q.unitMeters, err = parseDistanceUnit(values[2])
	q.shape = geo.Box{WidthMeters: width * q.unitMeters, HeightMeters: height * q.unitMeters}
	return err
}

// parsePolygon parses "vertex-count longitude latitude...".
func (q *geoQuery) parsePolygon(values [][]byte) (valueCount int, err error) {
	vertexCount, err := ParseInt(values[0])
	if err != nil || vertexCount < math.MinInt32 || vertexCount > math.MaxInt32 {
		return 0, Error("ERR invalid number of vertices")
	} else if vertexCount < 3 || vertexCount > int64(len(values)-1)/2 {
		return 0, Error("ERR GEOSEARCH BYPOLYGON must have at least 3 vertices")
	}
	polygon := make(geo.Polygon, vertexCount)
	for index := range polygon {
		if polygon[index], err = parsePoint(values[1+2*index:]); err != nil {
			return 0, err
		}
	}
	q.origin, q.center, q.shape, q.unitMeters = originCentroid, polygon.FindCentroid(), polygon, 1
	return 1 + 2*len(polygon), nil
}
