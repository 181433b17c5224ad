package resp

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFloatsHaveTheDigitsOfValkeyAndParseBack(t *testing.T) {
	require.Equal(t, "-2416523473655951300000", string(AppendFloat(nil, -2416523473655951000000)))
	random, values := rand.New(rand.NewPCG(1, 1)), []float64{math.MaxFloat64}
	for exponent := -1074; exponent <= 1023; exponent++ {
		power := math.Ldexp(1, exponent)
		values = append(values, power, math.Nextafter(power, 0), math.Nextafter(power, math.Inf(1)), math.Pow10(exponent%324))
	}
	for range 500_000 {
		values = append(values, math.Float64frombits(random.Uint64()), float64(random.IntN(1e9))/1000)
	}
	for _, value := range values {
		text := string(AppendFloat(nil, value))
		if parsed, err := strconv.ParseFloat(text, 64); err != nil || parsed != value && !math.IsNaN(value) {
			t.Fatalf("%v is formatted as %s", value, text)
		}
	}
}
