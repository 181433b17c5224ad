package objectstore

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/testutil/extended"
)

func TestFirstReadOutlastsAFault(t *testing.T) {
	for name, fault := range map[string]struct {
		requestCount int
		handle       http.HandlerFunc
	}{
		"404 of a proxy":     {3, http.NotFound},
		"no answer":          {1, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }},
		"closed connections": {minio.MaxRetry + 1, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if int(requestCount.Add(1)) <= fault.requestCount {
					fault.handle(w, r)
				} else {
					http.ServeContent(w, r, "", time.Now(), strings.NewReader("content"))
				}
			}))
			defer server.Close()
			root, err := Open(Location{
				Path: "s3://bucket/backup", RetryTimeout: 30 * time.Second,
				S3: S3Options{Endpoint: server.URL, Region: "mock", AccessKeyID: "mock", SecretAccessKey: "mock"},
			})
			require.NoError(t, err)
			content, err := root.Read(t.Context(), "object", 0, ToEnd)
			require.NoError(t, err)
			require.Equal(t, "content", string(content))
		})
	}
}

func TestPutOutlastsASlowServer(t *testing.T) {
	t.Parallel()
	// Each delay exceeds the initial response timeout.
	for name, test := range map[string]struct{ retryTimeout, delay time.Duration }{
		"command": {24 * time.Second, 7 * time.Second},
		"node":    {0, 32 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			if test.retryTimeout == 0 {
				extended.Require(t)
			}
			t.Parallel()
			server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				_ = clock.Sleep(r.Context(), test.delay)
			}))
			defer server.Close()
			root, err := Open(Location{
				Path: "s3://bucket/backup", RetryTimeout: test.retryTimeout,
				S3: S3Options{Endpoint: server.URL, Region: "mock", AccessKeyID: "mock", SecretAccessKey: "mock"},
			})
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
			defer cancel()
			require.NoError(t, root.Put(ctx, "object", []byte("content")))
		})
	}
}

func TestReadRetriesAResponseThatStallsInItsBody(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Length", "7")
		_, _ = io.WriteString(w, "con")
		if w.(http.Flusher).Flush(); requestCount.Add(1) == 1 {
			<-r.Context().Done()
		}
		_, _ = io.WriteString(w, "tent")
	}))
	defer server.Close()
	root, err := Open(Location{
		Path: "s3://bucket/backup", RetryTimeout: 24 * time.Second,
		S3: S3Options{Endpoint: server.URL, Region: "mock", AccessKeyID: "mock", SecretAccessKey: "mock"},
	})
	require.NoError(t, err)
	data, err := root.Read(t.Context(), "object", 0, ToEnd)
	require.NoError(t, err)
	require.Equal(t, "content", string(data))
}

func TestRegionLookupIsRetriedAfterATruncatedResponse(t *testing.T) {
	var lookupCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const region = "<LocationConstraint>mock</LocationConstraint>"
		if !r.URL.Query().Has("location") {
			http.ServeContent(w, r, "", time.Now(), strings.NewReader("content"))
		} else if w.Header().Set("Content-Length", strconv.Itoa(len(region))); lookupCount.Add(1) == 1 {
			_, _ = io.WriteString(w, region[:len(region)/2])
		} else {
			_, _ = io.WriteString(w, region)
		}
	}))
	defer server.Close()
	root, err := Open(Location{
		Path: "s3://bucket/backup", RetryTimeout: 30 * time.Second, S3: S3Options{Endpoint: server.URL, AccessKeyID: "mock", SecretAccessKey: "mock"},
	})
	require.NoError(t, err)
	content, err := root.Read(t.Context(), "object", 0, ToEnd)
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}

func TestDeleteIgnoresOnlyAMissingObject(t *testing.T) {
	for code, isIgnored := range map[string]bool{minio.NoSuchKey: true, minio.NoSuchBucket: false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "<Error><Code>"+code+"</Code></Error>", http.StatusNotFound)
		}))
		t.Cleanup(server.Close)
		options := S3Options{Endpoint: server.URL, Region: "mock", AccessKeyID: "mock", SecretAccessKey: "mock"}
		root, err := Open(Location{Path: "s3://bucket/backup", S3: options})
		require.NoError(t, err)
		require.Equal(t, isIgnored, root.Delete(t.Context(), "object") == nil, code)
	}
}
