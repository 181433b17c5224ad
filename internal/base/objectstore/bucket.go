package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/slotkv/slotkv/internal/base/clock"
)

const (
	// requestTimeout covers one operation with the retries of the library.
	requestTimeout = 5 * time.Minute
	retryInterval  = 200 * time.Millisecond
)

// S3Options has no defaults that name a host, and no credentials are looked up elsewhere.
type S3Options struct {
	// Endpoint is a URL such as https://s3.eu-west-1.amazonaws.com.
	Endpoint        string `json:"endpoint"`
	Region          string `json:"region,omitempty"`
	AccessKeyID     string `json:"access_key_id"`
	SecretAccessKey string `json:"secret_access_key"`
	SessionToken    string `json:"session_token,omitempty"`
}

type bucket struct {
	client       minio.Core
	name, prefix string
	retryTimeout time.Duration
	transport    *escalatingTransport
}

func openBucket(l Location) (Root, error) {
	b := bucket{retryTimeout: l.RetryTimeout}
	b.name, b.prefix, _ = strings.Cut(l.Path[len(s3Scheme):], "/")
	endpoint, err := url.Parse(l.S3.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil || len(endpoint.Path) > 1 {
		return nil, fmt.Errorf("%s needs --s3-endpoint with the URL of its server, such as https://HOST:PORT", l.Path)
	} else if l.S3.AccessKeyID == "" || l.S3.SecretAccessKey == "" {
		return nil, fmt.Errorf("%s needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", l.Path)
	}
	// A node needs no shorter silence timeout, because the command cancels a job without progress.
	timeouts, attemptCount := transportTimeouts{defaultResponseTimeout, requestTimeout}, minio.MaxRetry
	if l.RetryTimeout > 0 {
		// runWithRetries repeats the request. The library's second attempt follows a redirect to another region.
		timeouts, attemptCount = transportTimeouts{max(l.RetryTimeout/4, minResponseTimeout), max(l.RetryTimeout, minResponseTimeout)}, 2
	}
	b.transport = newEscalatingTransport(timeouts)
	b.client.Client, err = minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(l.S3.AccessKeyID, l.S3.SecretAccessKey, l.S3.SessionToken),
		Secure: endpoint.Scheme == "https", Region: l.S3.Region,
		Transport: b.transport, MaxRetries: attemptCount,
	})
	return b, err
}

// runWithRetries repeats an idempotent operation on the object name after a transient error.
func (b bucket) runWithRetries(ctx context.Context, name string, operation func(context.Context) error) error {
	for deadline := time.Now().Add(b.retryTimeout); ; {
		attemptContext, cancel := context.WithTimeout(ctx, requestTimeout)
		err := operation(attemptContext)
		cancel()
		response := minio.ToErrorResponse(err)
		isTransient := response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusTooManyRequests ||
			response.StatusCode == http.StatusRequestTimeout || response.Code == "RequestTimeout" || response.StatusCode == 0 && (isNetworkError(err) || b.transport.hasAnswered.Load())
		if err == nil || !isTransient || time.Now().After(deadline) || clock.Sleep(ctx, retryInterval) != nil {
			return b.describeError(name, err)
		}
	}
}

// listNames returns up to maxCount names. It skips the empty object with which a console creates a directory.
func (b bucket) listNames(ctx context.Context, maxCount int) (names []string, _ error) {
	prefix := strings.TrimPrefix(b.prefix+"/", "/")
	err := b.runWithRetries(ctx, "", func(ctx context.Context) error {
		names = nil
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
			if object.Err == nil && object.Key != prefix {
				names = append(names, strings.TrimPrefix(object.Key, prefix))
			}
			if object.Err != nil || len(names) == maxCount {
				return object.Err
			}
		}
		return ctx.Err()
	})
	return names, err
}

func (b bucket) Create(ctx context.Context) error {
	names, err := b.listNames(ctx, 1)
	if len(names) > 0 {
		return b.describeError("", errors.New("the location is not empty"))
	}
	return err
}

func (b bucket) List(ctx context.Context) ([]string, error) { return b.listNames(ctx, math.MaxInt) }

func (b bucket) OpenSubdirectory(name string) Root {
	b.prefix = path.Join(b.prefix, name)
	return b
}

func (b bucket) Delete(ctx context.Context, name string) error {
	// Google Cloud Storage answers 404 for a missing object, and Amazon S3 answers 204.
	return ignoreAbsence(b.runWithRetries(ctx, name, func(ctx context.Context) error {
		return b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, name), minio.RemoveObjectOptions{})
	}))
}

func (b bucket) Put(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	return b.runWithRetries(ctx, name, func(ctx context.Context) error {
		_, err := b.client.Client.PutObject(ctx, b.name, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)), options)
		return err
	})
}

func (b bucket) Read(ctx context.Context, name string, offset, length int64) (data []byte, _ error) {
	err := b.runWithRetries(ctx, name, func(ctx context.Context) (err error) {
		data, err = b.readOnce(ctx, name, offset, length)
		return err
	})
	return data, err
}

func (b bucket) readOnce(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if length != ToEnd {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	} else if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, info, _, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, name), options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	data := bytes.NewBuffer(make([]byte, 0, min(max(info.Size, 0), 16<<20)+bytes.MinRead))
	_, err = io.Copy(data, body)
	return data.Bytes(), err
}

func (b bucket) describeError(name string, err error) error {
	if err == nil {
		return nil
	} else if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s%s: %w", s3Scheme, path.Join(b.name, b.prefix, name), err)
}
