package command

import (
	"strconv"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	defaultScanCount = 10
	// maxScanCount bounds the work of one call; COUNT is only a hint.
	maxScanCount = 100_000
)

// ScanOptions are the options of the SCAN family.
type ScanOptions struct {
	Count int64
	// OmitsValues is set by NOVALUES or NOSCORES.
	OmitsValues bool

	pattern    []byte
	hasPattern bool
	valueType  keyspace.Type // TypeNone accepts every type
}

// ParseCursor parses the cursor argument of the SCAN family.
func ParseCursor(argument []byte) (uint64, error) {
	cursor, err := strconv.ParseUint(string(argument), 10, 64)
	if err != nil {
		return 0, ErrInvalidCursor
	}
	return cursor, nil
}

// ParseScanOptions parses the arguments after the cursor, for a scan of a
// collection of scannedType, or of the keyspace if that is TypeNone.
func ParseScanOptions(args [][]byte, scannedType keyspace.Type) (options ScanOptions, err error) {
	options.Count = defaultScanCount
	for ; len(args) > 0; args = args[1:] {
		name, hasValue := args[0], len(args) > 1
		switch {
		case IsKeyword(name, "count") && hasValue:
			args = args[1:]
			if options.Count, err = ParseInt(args[0]); err == nil && options.Count < 1 {
				err = ErrSyntax
			}
		case IsKeyword(name, "match") && hasValue:
			args = args[1:]
			options.setPattern(args[0])
		case IsKeyword(name, "type") && hasValue && scannedType == keyspace.TypeNone:
			args = args[1:]
			options.valueType, err = parseTypeName(args[0])
		case IsKeyword(name, "novalues"):
			if options.OmitsValues = true; scannedType != keyspace.TypeHash {
				err = Error("ERR NOVALUES option can only be used in HSCAN")
			}
		case IsKeyword(name, "noscores"):
			if options.OmitsValues = true; scannedType != keyspace.TypeSortedSet {
				err = Error("ERR NOSCORES option can only be used in ZSCAN")
			}
		default:
			err = ErrSyntax
		}
		if err != nil {
			return options, err
		}
	}
	options.Count = min(options.Count, maxScanCount)
	return options, nil
}

func parseTypeName(name []byte) (keyspace.Type, error) {
	for valueType := keyspace.TypeString; valueType <= keyspace.TypeStream; valueType++ {
		if IsKeyword(name, valueType.String()) {
			return valueType, nil
		}
	}
	return keyspace.TypeNone, Errorf("ERR unknown type name '%.128s'", name)
}

func (o *ScanOptions) setPattern(pattern []byte) {
	o.pattern, o.hasPattern = pattern, string(pattern) != "*"
}

// Matches applies the MATCH option. As in Valkey, the empty name matches only
// the patterns "" and "*".
func (o *ScanOptions) Matches(c *Context, name []byte) bool {
	if o.hasPattern {
		c.CountSteps((len(o.pattern) + len(name)) / patternBytesPerStep)
	}
	return !o.hasPattern || matchGlob(o.pattern, name, c.CountSteps) && (len(name) > 0 || len(o.pattern) == 0)
}

// ScanPage collects the elements of one reply of the SCAN family.
type ScanPage struct {
	elements     resp.Writer
	elementCount int
}

// Add appends a copy of element.
func (p *ScanPage) Add(element []byte) {
	p.elements.WriteBulk(element)
	p.elementCount++
}

// startArray appends an element that is an array. The caller writes its length elements.
func (p *ScanPage) startArray(length int) *resp.Writer {
	p.elements.WriteArrayHeader(length)
	p.elementCount++
	return &p.elements
}

// hasCapacity reports whether CheckReplySize may still accept the page.
func (p *ScanPage) hasCapacity() bool {
	return p.elements.Len() <= maxBufferedReplyBytes && p.elements.Meter.GetError() == nil
}

// WriteReply writes the next cursor and the elements.
func (p *ScanPage) WriteReply(w *resp.Writer, nextCursor uint64) {
	w.WriteArrayHeader(2)
	w.WriteBulkString(strconv.FormatUint(nextCursor, 10))
	p.writeElements(w)
}

func (p *ScanPage) writeElements(w *resp.Writer) {
	w.WriteArrayHeader(p.elementCount)
	w.WriteRaw(p.elements.Bytes())
}
