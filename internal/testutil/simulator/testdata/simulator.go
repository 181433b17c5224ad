package simulator

// This file is added to package simulator. It refers to what only the overlay declares.

import (
	"net"
	"os"
	"runtime"
)

func init() {
	hooks = &runtimeHooks{
		setSeed:    runtime.SimulationSetSeed,
		getProcess: runtime.SimulationGetProcess,
		setProcess: runtime.SimulationSetProcess,
		setStopped: runtime.SimulationSetStopped,
		newPair:    net.SimulationNewPair,
		pause:      &runtime.SimulationPauseHook,
		exit:       &os.SimulationExit,
		dial:       &net.SimulationDial,
		listen:     &net.SimulationListen,
	}
}
