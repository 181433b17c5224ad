package localcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyControllerOfAMachineStopsWithItsNodes(t *testing.T) {
	controllers := []*Process{{Name: "first"}, {Name: "second"}, {Name: "third"}}
	require.Empty(t, selectLastToStop(controllers[:1]))
	require.Equal(t, controllers, selectLastToStop(controllers))
}
