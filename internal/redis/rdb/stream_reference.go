package rdb

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"io"

	"github.com/slotkv/slotkv/internal/redis/stream"
)

// listpackRun is a sequence of strings in the listpack of a stream.
type listpackRun struct {
	// texts is incomplete if the input uses references and encodedBytes has reached minReferencedBytes.
	texts [][]byte
	// encodedBytes is the length of the strings in stream.Fields.
	offset, count, encodedBytes int64
}

// readRun replaces run by the next count strings.
func (in *input) readRun(run *listpackRun, count int64) {
	const maxCount = 1 << 21 // It bounds the memory of texts, which can be 12 times that of the input.
	*run = listpackRun{texts: run.texts[:0], offset: in.getOffset(), count: count}
	var header [binary.MaxVarintLen64]byte
	for in.require(count <= maxCount); count > 0 && in.err == nil; count-- {
		text := in.readListpackEntry()
		if in.makeReference != nil {
			length := MeasureResolved(text)
			run.encodedBytes += int64(binary.PutUvarint(header[:], uint64(length)) + length)
		}
		if run.encodedBytes < minReferencedBytes {
			run.texts = append(run.texts, text)
		}
	}
}

// encodeFields returns the fields of an entry, or a reference to them. If names is nil, values alternates names and values.
func (in *input) encodeFields(names, values *listpackRun) stream.Fields {
	texts, textCount, encodedBytes, namesOffset := values.texts, values.count, values.encodedBytes, int64(0)
	if names != nil {
		textCount, encodedBytes, namesOffset = 2*textCount, encodedBytes+names.encodedBytes, names.offset
	}
	if encodedBytes >= minReferencedBytes {
		r := in.makeReference(values.offset, encodedBytes)
		r.textCount, r.namesStart = textCount, namesOffset
		return append(binary.AppendUvarint(nil, uint64(textCount)), r.encode()...)
	}
	if names != nil {
		texts = make([][]byte, 0, textCount)
		for index, name := range names.texts {
			texts = append(texts, name, values.texts[index])
		}
	}
	return stream.AppendMeasuredFields(make([]byte, 0, measureFields(texts)), texts, MeasureResolved)
}

// copyFields resolves a reference to the fields of a stream entry.
func (r reference) copyFields(w io.Writer, file *io.SectionReader) error {
	output := bufio.NewWriter(w)
	copyTexts := func(sources ...*input) (err error) {
		for index := 0; int64(index) < r.textCount && err == nil; index++ {
			source := sources[index%len(sources)]
			text := source.readListpackEntry()
			_, err = output.Write(binary.AppendUvarint(output.AvailableBuffer(), uint64(MeasureResolved(text))))
			err = cmp.Or(source.err, err, WriteResolved(output, text, file))
		}
		return cmp.Or(err, output.Flush())
	}
	return r.readListpackFrom(r.start, file, func(values *input) error {
		if r.namesStart == 0 {
			return copyTexts(values)
		}
		return r.readListpackFrom(r.namesStart, file, func(names *input) error { return copyTexts(names, values) })
	})
}

func (r reference) readListpackFrom(offset int64, file *io.SectionReader, read func(*input) error) (err error) {
	in := newSourceInput(io.NewSectionReader(file, r.stringOffset, file.Size()-r.stringOffset))
	in.makeReference = func(int64, int64) reference { return reference{stringOffset: r.stringOffset} }
	in.visitListpack(func(listpack *input) {
		listpack.skipBytes(uint64(offset))
		err = read(listpack)
	})
	return cmp.Or(in.err, err)
}
