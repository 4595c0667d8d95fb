package archive

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// bucket is a store that speaks S3.
type bucket struct {
	core         *minio.Core
	name, prefix string
}

// openBucket gives the library fixed credentials, so it never looks for any at a cloud's metadata address.
func openBucket(c Config) (*bucket, error) {
	at, err := url.Parse(c.Location)
	if err != nil || at.Scheme != "https" && at.Scheme != "http" || at.Host == "" || at.User != nil || at.RawQuery != "" {
		return nil, errors.New("the archive's location must be a folder, or like https://HOST/BUCKET/PREFIX with no keys in it")
	}
	b := new(bucket)
	b.name, b.prefix, _ = strings.Cut(strings.Trim(at.Path, "/"), "/")
	if err := s3utils.CheckValidBucketName(b.name); err != nil {
		return nil, fmt.Errorf("the archive's location must be like https://HOST/BUCKET/PREFIX: %w", err)
	}
	var token string
	if c.AccessKey == "" && c.SecretKey == "" {
		c.AccessKey, c.SecretKey, token = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SESSION_TOKEN")
	}
	if (c.AccessKey == "") != (c.SecretKey == "") {
		return nil, errors.New("the archive needs both an access key and a secret key, or neither")
	}
	transport, err := minio.DefaultTransport(at.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = 0 // each call has its watchdog
	b.core, err = minio.NewCore(at.Host, &minio.Options{
		Creds: credentials.NewStaticV4(c.AccessKey, c.SecretKey, token), Secure: at.Scheme == "https", Region: c.Region,
		MaxRetries: 1, Transport: storeOnly{transport}, // the library would repeat neither an upload nor a body that is cut
	})
	if err != nil {
		return nil, fmt.Errorf("the archive's location: %w", err)
	}
	return b, nil
}

// put is one request, so that a crash leaves no parts behind. That limits a file to 5 GiB.
func (b *bucket) put(ctx context.Context, key string, content io.Reader, size int64, md5 []byte) error {
	// Signing the content would add nothing to reading it back.
	options := minio.PutObjectOptions{DisableContentSha256: true}
	_, err := b.core.PutObject(ctx, b.name, path.Join(b.prefix, key), content, size, base64.StdEncoding.EncodeToString(md5), "", options)
	return sorted(err)
}

func (b *bucket) get(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	body, _, header, err := b.core.GetObject(ctx, b.name, path.Join(b.prefix, key), options)
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.Code == minio.NoSuchKey:
		return nil, fs.ErrNotExist
	case refusal.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return nil, errShort
	case err != nil:
		return nil, sorted(err)
	}
	var first, last int64
	if _, err := fmt.Sscanf(header.Get("Content-Range"), "bytes %d-%d/", &first, &last); err == nil {
		size = last - first + 1
	}
	return &promised{body, size}, nil
}

// promised is the body of an answer. One that ends before the range that it has named was cut on its way, and shows no short file.
type promised struct {
	io.ReadCloser
	left int64
}

func (p *promised) Read(into []byte) (int, error) {
	n, err := p.ReadCloser.Read(into)
	if p.left -= int64(n); err == nil || errors.Is(err, io.EOF) && p.left <= 0 {
		return n, err
	}
	return n, passing{cause: fmt.Errorf("the answer broke off: %w", err)}
}

// sorted marks every failure as one that may pass, unless the store blames the request, or cannot be the one that was meant.
func sorted(err error) error {
	refusal := minio.ToErrorResponse(err)
	blamed := refusal.StatusCode >= http.StatusMultipleChoices && refusal.StatusCode < http.StatusInternalServerError &&
		refusal.StatusCode != http.StatusRequestTimeout && refusal.StatusCode != http.StatusTooManyRequests && !slices.Contains(passingCodes, refusal.Code)
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); err == nil || blamed || untrusted {
		return err
	}
	return passing{err, refusal.StatusCode == http.StatusInternalServerError && refusal.Code == minio.InternalError}
}

// passingCodes come with a status that blames the request. After the last two, the library has learnt the bucket's region.
var passingCodes = []string{
	"RequestTimeout", "IncompleteBody", "BadDigest", "OperationAborted", "ConditionalRequestConflict", "SlowDown", "Throttling", "ThrottlingException",
	"RequestLimitExceeded", "RequestThrottled", minio.AuthorizationHeaderMalformed, minio.InvalidRegion,
}

func (*bucket) sync(string) error { return nil }

func (b *bucket) remove(ctx context.Context, key string) error {
	return sorted(b.core.RemoveObject(ctx, b.name, path.Join(b.prefix, key), minio.RemoveObjectOptions{}))
}

func (b *bucket) list(ctx context.Context, dir string, found func(string, int64)) error {
	for object := range b.core.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: path.Join(b.prefix, dir) + "/"}) {
		if object.Err != nil {
			return sorted(object.Err)
		}
		found(path.Base(object.Key), object.Size)
	}
	return ctx.Err() // the library ends a cancelled listing as if it were whole
}
