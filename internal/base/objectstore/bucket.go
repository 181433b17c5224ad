package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// requestTimeout covers one operation with its retries.
const requestTimeout = 5 * time.Minute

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
}

func openBucket(l Location) (Root, error) {
	b := bucket{}
	b.name, b.prefix, _ = strings.Cut(l.Path[len(s3Scheme):], "/")
	endpoint, err := url.Parse(l.S3.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil || len(endpoint.Path) > 1 {
		return nil, fmt.Errorf("%s needs --s3-endpoint with the URL of its server, such as https://HOST:PORT", l.Path)
	} else if l.S3.AccessKeyID == "" || l.S3.SecretAccessKey == "" {
		return nil, fmt.Errorf("%s needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", l.Path)
	}
	b.client.Client, err = minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(l.S3.AccessKeyID, l.S3.SecretAccessKey, l.S3.SessionToken),
		Secure: endpoint.Scheme == "https", Region: l.S3.Region,
		Transport: http.DefaultTransport, // Successive Stores share its connections.
	})
	return b, err
}

func (b bucket) Create(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: strings.TrimPrefix(b.prefix+"/", "/"), MaxKeys: 1}) {
		return b.describeError("", cmp.Or(object.Err, errors.New("the location is not empty")))
	}
	return ctx.Err()
}

func (b bucket) Put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.Client.PutObject(ctx, b.name, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)), options)
	return b.describeError(name, err)
}

func (b bucket) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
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
		return nil, b.describeError(name, err)
	}
	defer body.Close()
	data := bytes.NewBuffer(make([]byte, 0, min(max(info.Size, 0), 16<<20)+bytes.MinRead))
	_, err = io.Copy(data, body)
	return data.Bytes(), b.describeError(name, err)
}

func (b bucket) describeError(name string, err error) error {
	if err == nil {
		return nil
	} else if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s%s: %w", s3Scheme, path.Join(b.name, b.prefix, name), err)
}
