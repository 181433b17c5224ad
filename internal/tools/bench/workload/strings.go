package workload

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
)

// stringField is one string key of every record, checked as a register.
type stringField struct {
	records *population
	suffix  string
	salt    uint64
	sizes   sizeDistribution
	// zeroBytes pad each value.
	zeroBytes int
	// ttlSeconds, if not empty, makes the key expire, and absent until its first write.
	ttlSeconds string
	// versions is nil for a field that is only loaded and read back.
	versions *registerTable
}

func newStringField(records *population, suffix string, sizes sizeDistribution) *stringField {
	return &stringField{records: records, suffix: suffix, salt: xxh3.HashString(suffix), sizes: sizes}
}

func (f *stringField) identify(record uint32) uint64 { return f.records.identify(record) ^ f.salt }

func (f *stringField) encodeSet(e *Encoder, o *Operation) {
	identity, moreCount := f.identify(o.record), 1
	if f.ttlSeconds != "" {
		moreCount = 3
	}
	e.beginKeyCommand("SET", f.records, o.record, f.suffix, moreCount)
	e.writeValue(identity, o.startState, f.sizes.pickSize(identity, o.startState.sequence), f.zeroBytes)
	if f.ttlSeconds != "" {
		e.writeStrings("EX", f.ttlSeconds)
	}
}

func (f *stringField) encodeGet(e *Encoder, o *Operation) {
	e.beginKeyCommand("GET", f.records, o.record, f.suffix, 0)
}

// readVersion consumes the reply to a GET and returns the write that it shows.
func (f *stringField) readVersion(record uint32, replies *replyCursor) (startState, error) {
	if replies.skipNull() {
		if f.ttlSeconds == "" {
			return startState{}, errors.New("the key is missing")
		}
		return startState{}, nil
	}
	value, identity := replies.readBulk(), f.identify(record)
	if f.zeroBytes > 0 {
		end := max(len(value)-f.zeroBytes, 0)
		if bytes.Count(value[end:], []byte{0}) != f.zeroBytes {
			return startState{}, fmt.Errorf("the value does not end in %d zero bytes", f.zeroBytes)
		}
		value = value[:end]
	}
	write, err := parseValue(value, identity)
	if size := f.sizes.pickSize(identity, write.sequence); err == nil && len(value) != size {
		err = fmt.Errorf("version %d has %d bytes, expected %d", write.sequence, len(value), size)
	}
	return write, err
}

func (f *stringField) checkGet(o *Operation, replies *replyCursor) error {
	write, err := f.readVersion(o.record, replies)
	if err != nil || f.versions == nil {
		return err
	}
	return f.versions.checkRead(o, write)
}

// newKinds makes the field writable and returns its SET and GET operations.
func (f *stringField) newKinds(setName, getName string) (set, get *Kind) {
	f.versions = newRegisterTable(f.records.count)
	set = &Kind{
		Name: setName, IsWrite: true, records: f.records,
		begin: f.versions.beginWrite, encode: f.encodeSet, abandon: f.versions.abandonWrite,
		check: func(o *Operation, replies *replyCursor) error {
			if replies.expectStatus("OK"); replies.err == nil {
				f.versions.acknowledgeWrite(o)
			}
			return nil
		},
	}
	get = &Kind{Name: getName, records: f.records, begin: f.versions.beginRead, encode: f.encodeGet, check: f.checkGet}
	return set, get
}

func (f *stringField) newLoadKind() *Kind {
	return newLoadKind(f.records, f.encodeSet, func(replies *replyCursor) { replies.expectStatus("OK") })
}

func newLoadKind(records *population, encode func(*Encoder, *Operation), expect func(*replyCursor)) *Kind {
	return &Kind{
		Name: "load", IsWrite: true, IsIdempotent: true, records: records, encode: encode,
		check: func(_ *Operation, replies *replyCursor) error {
			expect(replies)
			return nil
		},
	}
}

func buildStrings(w *Workload) {
	field := newStringField(w.records, "", sizeDistribution{w.Config.ValueBytes})
	set, get := field.newKinds("set", "get")
	w.addKinds(set, get)
	w.datasets = append(w.datasets, dataset{load: field.newLoadKind(), readBack: get})
}

func buildBulk(w *Workload) {
	config := w.Config
	keyCount := (config.BulkBytes + int64(config.BulkValueBytes) - 1) / int64(config.BulkValueBytes)
	records := newPopulation(config, "bulk", int(keyCount), config.BulkSlots)
	zeroBytes := 0
	if config.IsBulkCompressible {
		zeroBytes = min(config.BulkValueBytes/2, config.BulkValueBytes-MinValueBytes)
	}
	field := newStringField(records, "", sizeDistribution{config.BulkValueBytes - zeroBytes})
	field.zeroBytes = zeroBytes
	w.datasets = append(w.datasets, dataset{
		load:     field.newLoadKind(),
		readBack: &Kind{Name: "read-back", records: records, encode: field.encodeGet, check: field.checkGet},
	})
}
