package script

import (
	"math"
	"math/rand/v2"

	lua "github.com/yuin/gopher-lua"

	"github.com/slotkv/slotkv/internal/redis/script/libm"
)

const (
	radiansPerDegree = float64(math.Pi) / 180
	// unseededRandomState is outside the 48 bits of a seeded state.
	unseededRandomState = math.MaxUint64
)

// invalidResult is the NaN of an invalid operation on x86-64, which prints as "-nan".
var invalidResult = math.Copysign(math.NaN(), -1)

func (in *interpreter) defineMathLibrary() library {
	return library{
		functions: map[string]lua.LGFunction{
			"abs":   wrapUnary(math.Abs, invalidResult),
			"acos":  wrapUnary(libm.Acos, math.NaN()),
			"asin":  wrapUnary(libm.Asin, math.NaN()),
			"atan":  wrapUnary(libm.Atan, invalidResult),
			"ceil":  wrapUnary(math.Ceil, invalidResult),
			"cos":   wrapUnary(libm.Cos, invalidResult),
			"cosh":  wrapUnary(libm.Cosh, invalidResult),
			"deg":   wrapUnary(func(x float64) float64 { return x / radiansPerDegree }, invalidResult),
			"exp":   wrapUnary(libm.Exp, invalidResult),
			"floor": wrapUnary(math.Floor, invalidResult),
			"log":   wrapUnary(libm.Log, math.NaN()),
			"log10": wrapUnary(libm.Log10, math.NaN()),
			"rad":   wrapUnary(func(x float64) float64 { return x * radiansPerDegree }, invalidResult),
			"sin":   wrapUnary(libm.Sin, invalidResult),
			"sinh":  wrapUnary(libm.Sinh, invalidResult),
			"sqrt":  wrapUnary(math.Sqrt, invalidResult),
			"tan":   wrapUnary(libm.Tan, invalidResult),
			"tanh":  wrapUnary(libm.Tanh, invalidResult),

			"atan2": wrapBinary(libm.Atan2),
			"fmod":  wrapBinary(math.Mod),
			"mod":   wrapBinary(math.Mod),
			"pow":   wrapBinary(libm.Pow),

			"frexp":  splitExponent,
			"ldexp":  scaleByExponent,
			"modf":   splitFraction,
			"max":    makeSelector(func(candidate, best float64) bool { return candidate > best }),
			"min":    makeSelector(func(candidate, best float64) bool { return candidate < best }),
			"random": in.drawRandom,
			"randomseed": func(state *lua.LState) int {
				in.randomState = uint64(uint32(truncateToInteger(checkNumber(state, 1))))<<16 | 0x330e
				return 0
			},
		},
		constants: map[string]lua.LValue{"pi": lua.LNumber(math.Pi), "huge": lua.LNumber(math.Inf(1))},
	}
}

// selectNaN gives a NaN result the sign that it has in C: that of a NaN argument, or else of domainError.
func selectNaN(result, x, y, domainError float64) float64 {
	switch {
	case !math.IsNaN(result):
		return result
	case math.IsNaN(x):
		return x
	case math.IsNaN(y):
		return y
	}
	return domainError
}

func wrapUnary(compute func(float64) float64, domainError float64) lua.LGFunction {
	return func(state *lua.LState) int {
		x := checkNumber(state, 1)
		return returnValues(state, lua.LNumber(selectNaN(compute(x), x, 0, domainError)))
	}
}

func wrapBinary(compute func(x, y float64) float64) lua.LGFunction {
	return func(state *lua.LState) int {
		x, y := checkNumber(state, 1), checkNumber(state, 2)
		return returnValues(state, lua.LNumber(selectNaN(compute(x, y), x, y, invalidResult)))
	}
}

func makeSelector(isBetter func(candidate, best float64) bool) lua.LGFunction {
	return func(state *lua.LState) int {
		best := checkNumber(state, 1)
		for index := 2; index <= state.GetTop(); index++ {
			if candidate := checkNumber(state, index); isBetter(candidate, best) {
				best = candidate
			}
		}
		return returnValues(state, lua.LNumber(best))
	}
}

func splitExponent(state *lua.LState) int {
	mantissa, exponent := math.Frexp(checkNumber(state, 1))
	return returnValues(state, lua.LNumber(mantissa), lua.LNumber(exponent))
}

func scaleByExponent(state *lua.LState) int {
	return returnValues(state, lua.LNumber(math.Ldexp(checkNumber(state, 1), checkInteger(state, 2))))
}

func splitFraction(state *lua.LState) int {
	integer, fraction := math.Modf(checkNumber(state, 1))
	if math.IsInf(integer, 0) {
		fraction = math.Copysign(0, integer)
	}
	return returnValues(state, lua.LNumber(integer), lua.LNumber(fraction))
}

// drawFraction follows POSIX's lrand48 after math.randomseed, as Valkey does.
func (in *interpreter) drawFraction() float64 {
	if in.randomState == unseededRandomState {
		return rand.Float64()
	}
	in.randomState = (0x5deece66d*in.randomState + 0xb) % (1 << 48)
	return float64(in.randomState>>17%math.MaxInt32) / math.MaxInt32
}

func (in *interpreter) drawRandom(state *lua.LState) int {
	fraction := in.drawFraction()
	if state.GetTop() == 0 {
		return returnValues(state, lua.LNumber(fraction))
	}
	lower, upper := 1, checkInteger(state, 1)
	if state.GetTop() > 2 {
		state.RaiseError("wrong number of arguments")
	} else if state.GetTop() == 2 {
		lower, upper = upper, checkInteger(state, 2)
	}
	if lower > upper {
		state.ArgError(state.GetTop(), "interval is empty")
	}
	return returnValues(state, lua.LNumber(lower+int(fraction*float64(upper-lower+1))))
}
