package admission

import (
	"crypto/sha256"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkReadDuringBurst measures the wait of a goroutine whose descriptor becomes readable as 3,000 others wake. Use -cpu 1.
func BenchmarkReadDuringBurst(b *testing.B) {
	for _, isYielding := range []bool{false, true} {
		b.Run(fmt.Sprint("yielding=", isYielding), func(b *testing.B) {
			reader, writer, err := os.Pipe()
			require.NoError(b, err)
			defer reader.Close()
			defer writer.Close()
			var priority LowPriority
			var totalWait time.Duration
			for input := make([]byte, 64<<10); b.Loop(); {
				var burst sync.WaitGroup
				var writtenAt time.Time
				started := make(chan struct{})
				burst.Go(func() {
					_, _ = reader.Read(make([]byte, 1)) // The write is checked.
					totalWait += time.Since(writtenAt)
				})
				for range 3000 {
					burst.Go(func() {
						<-started
						if isYielding {
							priority.YieldProcessor()
						}
						sha256.Sum256(input)
					})
				}
				time.Sleep(20 * time.Millisecond)
				close(started)
				writtenAt = time.Now()
				_, err := writer.Write([]byte{0})
				require.NoError(b, err)
				burst.Wait()
			}
			b.ReportMetric(totalWait.Seconds()*1e3/float64(b.N), "wait-ms")
		})
	}
}
