package slot

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMakeKeyMapsToEverySlot(t *testing.T) {
	for id := range ID(Count) {
		require.Equal(t, id, ForKey([]byte(MakeKey(id, "{suffix}"))))
	}
}
