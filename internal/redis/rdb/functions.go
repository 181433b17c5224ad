package rdb

import (
	"encoding/binary"
	"errors"
)

// EncodeFunctions returns the reply to FUNCTION DUMP for the code of some libraries.
func EncodeFunctions(libraries [][]byte) []byte {
	var e Encoder
	for _, code := range libraries {
		e.appendFunctionLibrary(code)
	}
	e.payload = binary.LittleEndian.AppendUint16(e.payload, functionsVersion)
	return binary.LittleEndian.AppendUint64(e.payload, computeChecksum(e.payload))
}

// functionsVersion is that of Redis 7.0, the first with functions.
const functionsVersion = 10

func (e *Encoder) appendFunctionLibrary(code []byte) {
	e.payload = append(e.payload, opcodeFunction)
	e.appendString(code)
}

// AddFunctionLibrary adds the code of a library between two keys.
func (w *FileWriter) AddFunctionLibrary(code []byte) { w.encoder.appendFunctionLibrary(code) }

// DecodeFunctions is the inverse of EncodeFunctions. Compressed strings may expand to maxExpandedBytes in all.
func DecodeFunctions(payload []byte, maxExpandedBytes uint64) (libraries [][]byte, _ error) {
	body, _, err := verifyFooter(payload)
	if err != nil {
		return nil, err
	}
	in := &input{unread: body, expansionBudget: maxExpandedBytes}
	for len(in.unread) > 0 && in.err == nil {
		if in.readByte() != opcodeFunction {
			return nil, errors.New("given type is not a function")
		}
		libraries = append(libraries, in.readString())
	}
	return libraries, in.err
}
