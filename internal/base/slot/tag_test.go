package slot

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMakeKeyMapsToEverySlot(t *testing.T) {
	for id := range ID(Count) {
		require.Equal(t, id, HashKey([]byte(MakeKey(id, "{suffix}"))))
	}
}
