package server

import (
	"testing"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestMain(m *testing.M) { simulator.RunTests(m) }

func init() {
	// These need the buffers, options and resets of real TCP.
	simulator.UseRealTime(
		TestPipelineLargerThanSocketBuffersDoesNotDeadlock, TestDelegatedRepliesSurviveFullSockets, TestSlowReaderLeavesLittleInTheKernel,
		TestSlowReaderIsDisconnectedUnderMemoryPressure, TestSlowReadersOfSmallRepliesCountAgainstTheBudget,
		TestResetBehindAnIncompleteRequestClosesTheConnection, TestCloseDeliversTheReplyOfACommittedCommand,
		TestCloseAcceptsInputUntilIoredisCloses, TestWriteOfAClosedConnectionIsNotForwarded,
		TestConnectionAcceptedDuringShutdownIsClosedWithoutAnError, TestHalfClosedClientGetsRepliesAndEndOfFile,
	)
	// These need computation that takes time, or a child process.
	simulator.UseRealTime(
		TestCostlyPatternsAreRefused, TestSlowLogOmitsTheRequestOfAMethod, TestDelegatedRepliesAreExactThroughFailovers,
		TestPanicInACommandEndsTheProcess,
	)
}
