package libm

import "math"

// doubleDouble is the sum of two float64 values, and has about 106 bits. high is the sum rounded to nearest.
// Explicit conversions keep the compiler from fusing a product whose rounding error is computed separately.
type doubleDouble struct{ high, low float64 }

var one = doubleDouble{high: 1}

func widen(x float64) doubleDouble { return doubleDouble{high: x} }

func addExactly(x, y float64) doubleDouble {
	sum := x + y
	roundedY := sum - x
	return doubleDouble{sum, (x - (sum - roundedY)) + (y - roundedY)}
}

func multiplyExactly(x, y float64) doubleDouble {
	product := float64(x * y)
	return doubleDouble{product, math.FMA(x, y, -product)}
}

func (x doubleDouble) add(y doubleDouble) doubleDouble {
	high := addExactly(x.high, y.high)
	return addExactly(high.high, high.low+(x.low+y.low))
}

func (x doubleDouble) negate() doubleDouble { return doubleDouble{-x.high, -x.low} }

func (x doubleDouble) subtract(y doubleDouble) doubleDouble { return x.add(y.negate()) }

func (x doubleDouble) multiply(y doubleDouble) doubleDouble {
	product := multiplyExactly(x.high, y.high)
	return addExactly(product.high, product.low+(x.high*y.low+x.low*y.high))
}

func (x doubleDouble) divide(y doubleDouble) doubleDouble {
	quotient := x.high / y.high
	return addExactly(quotient, x.subtract(y.multiply(widen(quotient))).high/y.high)
}

func (x doubleDouble) computeSquareRoot() doubleDouble {
	root := math.Sqrt(x.high)
	if root == 0 {
		return doubleDouble{}
	}
	return addExactly(root, x.subtract(multiplyExactly(root, root)).high/(2*root))
}

// scale multiplies by 2^exponent.
func (x doubleDouble) scale(exponent int) doubleDouble {
	return doubleDouble{math.Ldexp(x.high, exponent), math.Ldexp(x.low, exponent)}
}

// evaluatePolynomial returns the sum of coefficients[index] * x^index.
func evaluatePolynomial(coefficients []doubleDouble, x doubleDouble) (sum doubleDouble) {
	for index := len(coefficients) - 1; index >= 0; index-- {
		sum = sum.multiply(x).add(coefficients[index])
	}
	return sum
}
