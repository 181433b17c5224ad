package simulator

// This file is added to package simulator. It refers to what only the overlay declares.

import (
	"net"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"
)

func init() {
	hooks = &runtimeHooks{
		setSeed:         runtime.SimulationSetSeed,
		getProcess:      runtime.SimulationGetProcess,
		setProcess:      runtime.SimulationSetProcess,
		setStopped:      runtime.SimulationSetStopped,
		markEnded:       runtime.SimulationMarkEnded,
		maxBytes:        &runtime.SimulationMaxBytes,
		trackDescriptor: &syscall.SimulationTrackDescriptor,
		getenv:          &syscall.SimulationGetenv,
		kill:            &syscall.SimulationKill,
		exec:            &syscall.SimulationExec,
		notify:          &signal.SimulationNotify,
		newPair:         net.SimulationNewPair,
		pause:           &runtime.SimulationPauseHook,
		exit:            &os.SimulationExit,
		dial:            &net.SimulationDial,
		listen:          &net.SimulationListen,

		setDescheduled:      runtime.SimulationSetDescheduled,
		getRunnableDuration: func(process uint32) time.Duration { return time.Duration(runtime.SimulationGetRunnableNanos(process)) },
		setCoreCount:        runtime.SimulationSetCoreCount,
		openStatistics:      &os.SimulationOpenStatistics,
		getCPUTime:          &syscall.SimulationGetCPUTime,
		spendOnCommand:      &runtime.SimulationSpendOnCommand,
		spendOnApply:        &runtime.SimulationSpendOnApply,
		spendOnScript:       &runtime.SimulationSpendOnScript,
	}
}
