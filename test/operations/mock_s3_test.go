package operations

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/operator/backup"
)

// mockS3 is a bucket in memory whose requests a test can delay or fail. s3_test.go uses a real server.
type mockS3 struct {
	options objectstore.S3Options
	objects sync.Map // path to []byte
	// interceptor reports whether it has answered the request.
	interceptor atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
}

func startMockS3(t *testing.T) *mockS3 {
	s := &mockS3{}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	s.options = objectstore.S3Options{Endpoint: server.URL, Region: "mock", AccessKeyID: "mock", SecretAccessKey: "mock"}
	return s
}

func writeS3Error(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

func (s *mockS3) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if intercept := s.interceptor.Load(); err != nil || intercept != nil && (*intercept)(w, r) {
		return
	}
	w.Header().Set("ETag", `"mock"`)
	switch content, isStored := s.objects.Load(r.URL.Path); {
	case r.Method == http.MethodPut:
		s.objects.Store(r.URL.Path, body)
	case r.URL.Query().Has("list-type"):
		fmt.Fprint(w, "<ListBucketResult>")
		for path := range s.objects.Range {
			if key := strings.TrimPrefix(path.(string), r.URL.Path); strings.HasPrefix(key, r.URL.Query().Get("prefix")) {
				fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
			}
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case isStored:
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(content.([]byte)))
	default:
		writeS3Error(w, http.StatusNotFound, "NoSuchKey")
	}
}

// interceptRequests passes the first count requests for paths with suffix to handle. The test fails if there are fewer.
func (s *mockS3) interceptRequests(t *testing.T, suffix string, count int32, handle func(http.ResponseWriter) (isAnswered bool)) {
	var requestCount atomic.Int32
	s.interceptor.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, suffix) && requestCount.Add(1) <= count && handle(w)
	}))
	t.Cleanup(func() { assert.GreaterOrEqual(t, requestCount.Load(), count, "requests for %s", suffix) })
}

// transferPath interrupts jobs whose data is either relayed, or moved directly by the nodes.
type transferPath struct {
	t *testing.T
	// bucket is nil for the relayed path.
	bucket  *mockS3
	options backup.Options
}

func forEachTransferPath(t *testing.T, test func(*testing.T, transferPath)) {
	t.Run("direct", func(t *testing.T) {
		bucket := startMockS3(t)
		test(t, transferPath{t, bucket, backup.Options{Directory: "s3://bucket/backup", S3: bucket.options}})
	})
	t.Run("relayed", func(t *testing.T) {
		test(t, transferPath{t, nil, backup.Options{Directory: t.TempDir(), IsRelayed: true}})
	})
}

// interruptPhase returns options with which action runs while a job of phase waits in the middle of a part.
// A relayed job waits for this process, and a direct one for the third pack of a part.
func (p transferPath) interruptPhase(phase string, action func()) backup.Options {
	options := p.options
	intercept := sync.OnceFunc(func() {
		p.bucket.interceptRequests(p.t, "-0002.pack", 1, func(http.ResponseWriter) bool { action(); return false })
	})
	switch {
	case p.bucket == nil:
		options.OnProgress = runOnce(phase, action)
	case phase == "copying":
		intercept()
	default:
		// A restore has read every pack once before it clears the slots.
		options.OnProgress = func(progress backup.Progress) {
			if progress.Phase == "clear" {
				intercept()
			}
		}
	}
	return options
}

func (p transferPath) requirePathTaken(summary backup.Summary) {
	require.Equal(p.t, p.bucket == nil, summary.RelayReason != "", summary.RelayReason)
}
