package script

import (
	"fmt"
	"math"
	"slices"

	lua "github.com/yuin/gopher-lua"
)

// The values of a switch, by their index in jsonSwitchNames.
const (
	jsonOff = iota
	jsonOn
	jsonAsNull
)

var jsonSwitchNames = []string{"off", "on", "null"}

// jsonSettings belong to one cjson table. Those of the global one last for one run of a script.
type jsonSettings struct {
	numberPrecision, maxEncodeDepth, maxDecodeDepth int
	// An array is too sparse if it is longer than sparseLength and has more than sparseRatio
	// indexes per element. A ratio of 0 accepts every array.
	sparseRatio, sparseLength int
	// These are switches. keepsBuffer has no effect.
	convertsSparseArrays, encodesInvalidNumbers, decodesInvalidNumbers, keepsBuffer int
}

var defaultJSONSettings = jsonSettings{
	numberPrecision: 14, maxEncodeDepth: 1000, maxDecodeDepth: 1000, sparseRatio: 2, sparseLength: 10, decodesInvalidNumbers: jsonOn, keepsBuffer: jsonOn,
}

// jsonOption sets a setting to argument index unless that is nil, and returns the setting.
type jsonOption func(state *lua.LState, index int) lua.LValue

func (s *jsonSettings) defineFunctions() map[string]lua.LGFunction {
	const maxPrecision = 17
	return map[string]lua.LGFunction{
		"encode_number_precision": makeJSONSetter(makeIntegerOption(&s.numberPrecision, 1, maxPrecision)),
		"encode_max_depth":        makeJSONSetter(makeIntegerOption(&s.maxEncodeDepth, 1, math.MaxInt32)),
		"decode_max_depth":        makeJSONSetter(makeIntegerOption(&s.maxDecodeDepth, 1, math.MaxInt32)),
		"encode_invalid_numbers":  makeJSONSetter(makeSwitchOption(&s.encodesInvalidNumbers, jsonAsNull)),
		"decode_invalid_numbers":  makeJSONSetter(makeSwitchOption(&s.decodesInvalidNumbers, jsonOn)),
		"encode_keep_buffer":      makeJSONSetter(makeSwitchOption(&s.keepsBuffer, jsonOn)),
		"encode_sparse_array": makeJSONSetter(makeSwitchOption(&s.convertsSparseArrays, jsonOn),
			makeIntegerOption(&s.sparseRatio, 0, math.MaxInt32), makeIntegerOption(&s.sparseLength, 0, math.MaxInt32)),
	}
}

func makeJSONSetter(options ...jsonOption) lua.LGFunction {
	return func(state *lua.LState) int {
		if state.GetTop() > len(options) {
			state.ArgError(len(options)+1, "found too many arguments")
		}
		values := make([]lua.LValue, len(options))
		for index, option := range options {
			values[index] = option(state, index+1)
		}
		return returnValues(state, values...)
	}
}

func makeIntegerOption(setting *int, minimum, maximum int) jsonOption {
	return func(state *lua.LState, index int) lua.LValue {
		value := checkOptionalInteger(state, index, *setting)
		if value < minimum || value > maximum {
			state.ArgError(index, fmt.Sprintf("expected integer between %d and %d", minimum, maximum))
		}
		*setting = value
		return lua.LNumber(value)
	}
}

func makeSwitchOption(setting *int, maximum int) jsonOption {
	return func(state *lua.LState, index int) lua.LValue {
		switch state.Get(index) {
		case lua.LNil:
		case lua.LFalse:
			*setting = jsonOff
		case lua.LTrue:
			*setting = jsonOn
		default:
			name := checkString(state, index)
			if !slices.Contains(jsonSwitchNames[:maximum+1], name) {
				state.ArgError(index, fmt.Sprintf("invalid option '%.64s'", name))
			}
			*setting = slices.Index(jsonSwitchNames, name)
		}
		if *setting == jsonAsNull {
			return lua.LString(jsonSwitchNames[jsonAsNull])
		}
		return lua.LBool(*setting == jsonOn)
	}
}
