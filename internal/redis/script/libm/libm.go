// Package libm provides the transcendental functions of C's math library, rounded to nearest. Those of
// package math miss exact results such as 64^1.5, which a script then truncates to another integer.
// Each function computes about 80 correct bits and rounds once. See journal/lua-math-and-length.md.
package libm

import "math"

const (
	// Below tinyArgument, an odd function with slope 1 rounds to its argument.
	tinyArgument = 0x1p-27
	// Above maxExpArgument, every function of exp has overflowed or reached its limit.
	maxExpArgument = 750
)

var (
	ln2  = doubleDouble{math.Ln2, 0x1.abc9e3b39803fp-56}
	ln10 = computeLog(10)

	expSeries   = listInverseFactorials(0, 1, 19)
	sinSeries   = listInverseFactorials(1, 2, 12)
	cosSeries   = listInverseFactorials(0, 2, 12)
	atanhSeries = func() (series []doubleDouble) {
		for index := range 18 {
			series = append(series, one.divide(widen(float64(2*index+1))))
		}
		return series
	}()
)

// listInverseFactorials returns 1/first!, 1/(first+step)! and so on.
func listInverseFactorials(first, step, count int) (series []doubleDouble) {
	for n, term := 0, one; len(series) < count; n++ {
		if n == first+step*len(series) {
			series = append(series, term)
		}
		term = term.divide(widen(float64(n + 1)))
	}
	return series
}

func isFiniteNonzero(x float64) bool { return x != 0 && math.Abs(x) <= math.MaxFloat64 }

// computeExp returns e^x as mantissa * 2^exponent.
func computeExp(x doubleDouble) (mantissa doubleDouble, exponent int) {
	multiple := math.Round(x.high / math.Ln2)
	return evaluatePolynomial(expSeries, x.subtract(ln2.multiply(widen(multiple)))), int(multiple)
}

// computeLog requires a positive, finite x. It uses log(m) = 2 atanh((m-1) / (m+1)).
func computeLog(x float64) doubleDouble {
	mantissa, exponent := math.Frexp(x)
	if mantissa < math.Sqrt2/2 {
		mantissa, exponent = 2*mantissa, exponent-1
	}
	ratio := widen(mantissa - 1).divide(addExactly(mantissa, 1))
	atanh := evaluatePolynomial(atanhSeries, ratio.multiply(ratio)).multiply(ratio)
	return ln2.multiply(widen(float64(exponent))).add(atanh.scale(1))
}

// Exp returns e^x.
func Exp(x float64) float64 {
	if !(math.Abs(x) < maxExpArgument) {
		return math.Exp(x)
	}
	mantissa, exponent := computeExp(widen(x))
	return math.Ldexp(mantissa.high, exponent)
}

// Log returns the natural logarithm of x.
func Log(x float64) float64 {
	if x < 0 || !isFiniteNonzero(x) {
		return math.Log(x)
	}
	return computeLog(x).high
}

// Log10 returns the decimal logarithm of x.
func Log10(x float64) float64 {
	if x < 0 || !isFiniteNonzero(x) {
		return math.Log(x)
	}
	return computeLog(x).divide(ln10).high
}

// Pow returns x^y.
func Pow(x, y float64) float64 {
	const maxSquaredExponent = 64
	isInteger := y == math.Trunc(y)
	switch {
	case !isFiniteNonzero(x) || !isFiniteNonzero(y) || x < 0 && !isInteger:
		return math.Pow(x, y)
	case isInteger && math.Abs(y) <= maxSquaredExponent:
		return raiseToInteger(x, int(y))
	case x < 0 && math.Mod(y, 2) != 0:
		return -Pow(-x, y)
	}
	logarithm := computeLog(math.Abs(x))
	if estimate := logarithm.high * y; math.Abs(estimate) >= maxExpArgument {
		return math.Exp(estimate)
	}
	mantissa, exponent := computeExp(logarithm.multiply(widen(y)))
	return math.Ldexp(mantissa.high, exponent)
}

// raiseToInteger is faster than the series, and exact for a result halfway between two float64 values.
func raiseToInteger(x float64, power int) float64 {
	mantissa, exponent := math.Frexp(x)
	result, square := one, widen(mantissa)
	for bits := max(power, -power); bits > 0; bits, square = bits/2, square.multiply(square) {
		if bits%2 == 1 {
			result = result.multiply(square)
		}
	}
	if power < 0 {
		result = one.divide(result)
	}
	return math.Ldexp(result.high, exponent*power)
}

// computeSinhCosh returns both values of |x|, divided by 2^exponent.
func computeSinhCosh(x float64) (sinh, cosh doubleDouble, exponent int) {
	mantissa, exponent := computeExp(widen(math.Abs(x)))
	inverse := one.divide(mantissa).scale(-2 * exponent)
	return mantissa.subtract(inverse), mantissa.add(inverse), exponent - 1
}

func isWithin(x, minMagnitude, maxMagnitude float64) bool {
	return math.Abs(x) >= minMagnitude && math.Abs(x) < maxMagnitude
}

// Sinh returns the hyperbolic sine of x.
func Sinh(x float64) float64 {
	if !isWithin(x, tinyArgument, maxExpArgument) {
		return math.Sinh(x)
	}
	sinh, _, exponent := computeSinhCosh(x)
	return math.Copysign(math.Ldexp(sinh.high, exponent), x)
}

// Cosh returns the hyperbolic cosine of x.
func Cosh(x float64) float64 {
	if !isWithin(x, 0, maxExpArgument) {
		return math.Cosh(x)
	}
	_, cosh, exponent := computeSinhCosh(x)
	return math.Ldexp(cosh.high, exponent)
}

// Tanh returns the hyperbolic tangent of x.
func Tanh(x float64) float64 {
	if !isWithin(x, tinyArgument, maxExpArgument) {
		return math.Tanh(x)
	}
	sinh, cosh, _ := computeSinhCosh(x)
	return math.Copysign(sinh.divide(cosh).high, x)
}

func computeSinCos(x float64) (sin, cos doubleDouble) {
	if !isFiniteNonzero(x) {
		return widen(math.Sin(x)), widen(math.Cos(x))
	}
	angle, quadrant := reduceAngle(x)
	square := angle.multiply(angle).negate()
	sin, cos = evaluatePolynomial(sinSeries, square).multiply(angle), evaluatePolynomial(cosSeries, square)
	for range quadrant {
		sin, cos = cos, sin.negate()
	}
	return sin, cos
}

// Sin returns the sine of x.
func Sin(x float64) float64 {
	sin, _ := computeSinCos(x)
	return sin.high
}

// Cos returns the cosine of x.
func Cos(x float64) float64 {
	_, cos := computeSinCos(x)
	return cos.high
}

// Tan returns the tangent of x.
func Tan(x float64) float64 {
	if !isWithin(x, tinyArgument, math.Inf(1)) {
		return math.Tan(x)
	}
	sin, cos := computeSinCos(x)
	return sin.divide(cos).high
}

// computeAngle improves the result of math.Atan2 by one step of Newton's method.
func computeAngle(y, x doubleDouble) float64 {
	angle := math.Copysign(math.Atan2(y.high, x.high), y.high)
	// The correction of a smaller angle would underflow.
	if !isFiniteNonzero(x.high) || !isFiniteNonzero(y.high) || math.Abs(angle) < 0x1p-900 {
		return angle
	}
	_, exponent := math.Frexp(max(math.Abs(x.high), math.Abs(y.high)))
	x, y = x.scale(-exponent), y.scale(-exponent)
	sin, cos := computeSinCos(angle)
	return angle + y.multiply(cos).subtract(x.multiply(sin)).high/(x.high*cos.high+y.high*sin.high)
}

// computeOtherLeg returns sqrt(1 - x^2).
func computeOtherLeg(x float64) doubleDouble {
	return addExactly(1, -x).multiply(addExactly(1, x)).computeSquareRoot()
}

// Atan2 returns the angle of the point (x, y).
func Atan2(y, x float64) float64 { return computeAngle(widen(y), widen(x)) }

// Atan returns the arctangent of x.
func Atan(x float64) float64 { return Atan2(x, 1) }

// Asin returns the arcsine of x.
func Asin(x float64) float64 { return computeAngle(widen(x), computeOtherLeg(x)) }

// Acos returns the arccosine of x.
func Acos(x float64) float64 { return computeAngle(computeOtherLeg(x), widen(x)) }
