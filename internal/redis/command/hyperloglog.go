package command

import (
	"slices"

	"github.com/slotkv/slotkv/internal/redis/hyperloglog"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

func init() {
	const inKeys = "O(N) in the number of keys"
	RegisterGroup("hyperloglog",
		&Command{Name: "pfadd", Arity: -2, Flags: Write | Fast, Keys: FirstKey, Handler: runPFAdd, Complexity: "O(1) per element"},
		&Command{Name: "pfcount", Arity: -2, Flags: ReadOnly, Keys: AllKeys, Handler: runPFCount, Complexity: inKeys,
			Note: "Never writes, so it does not cache the count in the string's header."},
		&Command{Name: "pfmerge", Arity: -2, Flags: Write, Keys: destinationAndSources, Handler: runPFMerge, Complexity: inKeys},
	)
}

// sketchBytesPerStep converts the bytes of a sketch or an element into the unit of CountSteps.
const sketchBytesPerStep = 128

// lookupSketch returns a nil sketch for a missing key. The sketch must not be modified.
func (c *Context) lookupSketch(key []byte) (keyspace.Record, hyperloglog.Sketch, error) {
	record, err := c.LookupTyped(key, keyspace.TypeString)
	if err != nil || !record.Exists() {
		return record, nil, err
	}
	sketch, err := hyperloglog.Parse(c.ReadStringRange(&record, 0, min(record.Count, hyperloglog.MaxBytes+1)))
	return record, sketch, err
}

// openSketch returns the sketch at the first key with a copy of it, or nil with an empty one.
func (c *Context) openSketch() (record keyspace.Record, stored, sketch hyperloglog.Sketch, err error) {
	if record, stored, err = c.lookupSketch(c.Args[1]); stored == nil {
		return record, nil, hyperloglog.New(), err
	}
	return record, stored, slices.Clone(stored), err
}

func (c *Context) saveSketch(record *keyspace.Record, stored, sketch hyperloglog.Sketch) {
	sketch.InvalidateCache()
	c.UpdateString(record, stored, sketch)
}

// countUpdateSteps covers the search for one register, which is linear in a sparse sketch.
func (c *Context) countUpdateSteps(sketch hyperloglog.Sketch, elementBytes int) {
	if !sketch.IsDense() {
		elementBytes += len(sketch)
	}
	c.CountSteps(1 + elementBytes/sketchBytesPerStep)
}

func runPFAdd(c *Context) error {
	record, stored, sketch, err := c.openSketch()
	if err != nil {
		return err
	}
	isChanged := !record.Exists()
	for _, element := range c.Args[2:] {
		c.countUpdateSteps(sketch, len(element))
		isRaised, err := sketch.Add(element)
		if err != nil {
			return err
		}
		isChanged = isChanged || isRaised
	}
	if isChanged {
		c.saveSketch(&record, stored, sketch)
	}
	c.WriteFlag(isChanged)
	return nil
}

// mergeSketches merges the sketches of all keys into registers.
func (c *Context) mergeSketches(registers *hyperloglog.Registers) (isAnyDense bool, err error) {
	for _, key := range c.Args[1:] {
		_, sketch, err := c.lookupSketch(key)
		if err != nil {
			return false, err
		} else if sketch == nil {
			continue
		} else if err := registers.Merge(sketch); err != nil {
			return false, err
		}
		isAnyDense = isAnyDense || sketch.IsDense()
		c.CountSteps(len(sketch) / sketchBytesPerStep)
	}
	return isAnyDense, nil
}

func runPFCount(c *Context) error {
	if _, sketch, _ := c.lookupSketch(c.Args[1]); sketch != nil && len(c.Args) == 2 {
		if count, isValid := sketch.GetCachedCount(); isValid {
			c.Reply.WriteInt(count)
			return nil
		} else if sketch.IsDense() {
			c.Reply.WriteInt(sketch.EstimateDenseCount())
			return nil
		}
	}
	var registers hyperloglog.Registers
	if _, err := c.mergeSketches(&registers); err != nil {
		return err
	}
	c.Reply.WriteInt(registers.EstimateCount())
	return nil
}

func runPFMerge(c *Context) error {
	var registers hyperloglog.Registers
	isAnyDense, err := c.mergeSketches(&registers)
	if err != nil {
		return err
	}
	record, stored, sketch, err := c.openSketch()
	if err == nil && isAnyDense {
		err = sketch.ConvertToDense()
	}
	for index := 0; index < len(registers) && err == nil; index++ {
		if registers[index] > 0 {
			c.countUpdateSteps(sketch, 0)
			_, err = sketch.Raise(index, registers[index])
		}
	}
	if err == nil {
		c.saveSketch(&record, stored, sketch)
		c.Reply.WriteOK()
	}
	return err
}
