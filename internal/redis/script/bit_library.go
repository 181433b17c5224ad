package script

import (
	"fmt"
	"math"
	"math/bits"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// defineBitLibrary implements LuaBitOp, which works on signed 32-bit integers.
func defineBitLibrary() library {
	const shiftMask = 31
	return library{functions: map[string]lua.LGFunction{
		"tobit":   makeUnaryBitFunction(func(value uint32) uint32 { return value }),
		"bnot":    makeUnaryBitFunction(func(value uint32) uint32 { return ^value }),
		"bswap":   makeUnaryBitFunction(bits.ReverseBytes32),
		"band":    makeFoldingBitFunction(func(left, right uint32) uint32 { return left & right }),
		"bor":     makeFoldingBitFunction(func(left, right uint32) uint32 { return left | right }),
		"bxor":    makeFoldingBitFunction(func(left, right uint32) uint32 { return left ^ right }),
		"lshift":  makeBinaryBitFunction(func(value, count uint32) uint32 { return value << (count & shiftMask) }),
		"rshift":  makeBinaryBitFunction(func(value, count uint32) uint32 { return value >> (count & shiftMask) }),
		"arshift": makeBinaryBitFunction(func(value, count uint32) uint32 { return uint32(int32(value) >> (count & shiftMask)) }),
		"rol":     makeBinaryBitFunction(func(value, count uint32) uint32 { return bits.RotateLeft32(value, int(count&shiftMask)) }),
		"ror":     makeBinaryBitFunction(func(value, count uint32) uint32 { return bits.RotateLeft32(value, -int(count&shiftMask)) }),
		"tohex":   formatHexadecimal,
	}}
}

// checkBits rounds to even and wraps: adding 2^52 + 2^51 moves the integer part
// into the low bits of the mantissa.
func checkBits(state *lua.LState, index int) uint32 {
	return uint32(math.Float64bits(checkNumber(state, index) + (1<<52 + 1<<51)))
}

func returnBits(state *lua.LState, value uint32) int {
	return returnValues(state, lua.LNumber(int32(value)))
}

func makeUnaryBitFunction(operation func(uint32) uint32) lua.LGFunction {
	return func(state *lua.LState) int { return returnBits(state, operation(checkBits(state, 1))) }
}

func makeBinaryBitFunction(operation func(left, right uint32) uint32) lua.LGFunction {
	return func(state *lua.LState) int {
		return returnBits(state, operation(checkBits(state, 1), checkBits(state, 2)))
	}
}

func makeFoldingBitFunction(operation func(left, right uint32) uint32) lua.LGFunction {
	return func(state *lua.LState) int {
		result := checkBits(state, 1)
		for index := 2; index <= state.GetTop(); index++ {
			result = operation(result, checkBits(state, index))
		}
		return returnBits(state, result)
	}
}

// formatHexadecimal is bit.tohex; a negative digit count selects upper case.
func formatHexadecimal(state *lua.LState) int {
	const maxDigitCount = 8
	digits, digitCount := fmt.Sprintf("%08x", checkBits(state, 1)), checkOptionalInteger(state, 2, maxDigitCount)
	if digitCount < 0 {
		digits, digitCount = strings.ToUpper(digits), -digitCount
	}
	return returnValues(state, lua.LString(digits[maxDigitCount-min(digitCount, maxDigitCount):]))
}
