package shardclient

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runOnSlowLink runs test with a leader that receives 2 MB a second.
func runOnSlowLink(t *testing.T, test func(f *fixture)) {
	runFixture(t, Config{}, func(f *fixture) {
		f.applyChange(func() { f.shard.leader.byteDuration = 500 * time.Nanosecond })
		defer func() {
			f.applyChange(func() { f.shard.leader.byteDuration = 0 })
			time.Sleep(DefaultTimeout) // The node reads its remaining input.
		}()
		test(f)
	})
}

func newUpload(byteCount int) Request {
	request := newRequest("INCR " + strings.Repeat("k", byteCount))
	request.ConnectionID = 0
	return request
}

func TestOnlyAnUploadThatIsLongByItselfOutlastsItsDeadline(t *testing.T) {
	const maxWriteCount = 1000
	for name, test := range map[string]struct {
		uploadBytes, writerCount, writeBytes int
		isLong                               bool
	}{
		"short beside shorter uploads": {uploadBytes: 1_000_000, writerCount: 6, writeBytes: 150_000},
		"short beside single frames":   {uploadBytes: 1_000_000, writerCount: 12, writeBytes: 60_000},
		"long and alone":               {uploadBytes: 5_000_000, isLong: true},
		"long beside shorter uploads":  {uploadBytes: 2_500_000, writerCount: 3, writeBytes: 150_000, isLong: true},
		"long beside late uploads":     {uploadBytes: 2_500_000, writerCount: 3, writeBytes: 1_200_000, isLong: true},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSlowLink(t, func(f *fixture) {
				ctx, cancel := context.WithCancel(f.Context())
				var writers sync.WaitGroup
				for range test.writerCount {
					writers.Go(func() {
						request := newUpload(test.writeBytes)
						for count := 0; count < maxWriteCount && ctx.Err() == nil; count++ {
							_, _ = f.client.Execute(ctx, request) // These writes are only the load.
						}
					})
				}
				result := <-f.startRequest(newUpload(test.uploadBytes))
				cancel()
				writers.Wait()
				require.Zero(f, result.Err)
				require.True(f, test.isLong || result.duration <= DefaultTimeout+tickInterval, "duration %v", result.duration)
			})
		})
	}
}

func TestUploadsThatExceedTheirLinkDoNotAllTimeOut(t *testing.T) {
	runOnSlowLink(t, func(f *fixture) {
		// The link carries 11 of them before their fences.
		const uploadCount, uploadBytes, minSuccessCount = 16, 300_000, 9
		var results []<-chan timedResult
		for range uploadCount {
			results = append(results, f.startRequest(newUpload(uploadBytes)))
		}
		successCount := 0
		for _, pending := range results {
			result := <-pending
			require.LessOrEqual(f, result.duration, DefaultTimeout+tickInterval)
			if result.Err.Kind == 0 {
				successCount++
			}
		}
		require.GreaterOrEqual(f, successCount, minSuccessCount)
	})
}
