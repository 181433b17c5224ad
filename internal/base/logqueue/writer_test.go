package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledOutputDelaysOneWriteAndLosesOnlyReportedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keptCount, droppedCount = 1 + maxQueuedLineCount, 100
		reader, output := io.Pipe()
		w := NewWriter()
		defer close(w.lines)
		go w.Run(output, func(lineCount int64) { fmt.Fprintln(w, "dropped", lineCount) })

		startedAt := time.Now()
		for index := range keptCount + droppedCount {
			fmt.Fprintln(w, index)
		}
		require.Equal(t, writeTimeout, time.Since(startedAt))
		w.Flush(time.Second)
		require.Equal(t, writeTimeout+time.Second, time.Since(startedAt))

		lines := bufio.NewScanner(reader)
		for index := range keptCount {
			require.True(t, lines.Scan())
			require.Equal(t, strconv.Itoa(index), lines.Text())
		}
		require.True(t, lines.Scan())
		require.Equal(t, "dropped 100", lines.Text())
	})
}
