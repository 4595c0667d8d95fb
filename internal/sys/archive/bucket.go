package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// tries of one read ride out a closed connection. More would make a store that is down pass for a slow one.
const tries = 2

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
		Creds: credentials.NewStaticV4(c.AccessKey, c.SecretKey, token), Secure: at.Scheme == "https", Region: c.Region, MaxRetries: tries,
		Transport: storeOnly{transport},
	})
	if err != nil {
		return nil, fmt.Errorf("the archive's location: %w", err)
	}
	return b, nil
}

// put is one request, so that a crash leaves no parts behind. That limits a file to 5 GiB.
func (b *bucket) put(ctx context.Context, key string, content io.Reader, size int64) error {
	// Signing the content would add nothing to reading it back.
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true}
	_, err := b.core.Client.PutObject(ctx, b.name, path.Join(b.prefix, key), content, size, options)
	return err
}

func (b *bucket) get(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	body, _, _, err := b.core.GetObject(ctx, b.name, path.Join(b.prefix, key), options)
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.Code == minio.NoSuchKey:
		return nil, fs.ErrNotExist
	case refusal.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return nil, errShort
	case refusal.StatusCode == http.StatusInternalServerError && refusal.Code == minio.InternalError: // as after it has lost a disk; storing it again does no harm
		return nil, fmt.Errorf("%w: the store cannot read it", disk.ErrDamaged)
	}
	return body, err
}

func (*bucket) sync(string) error { return nil }

func (b *bucket) list(ctx context.Context, dir string, found func(string, int64)) error {
	for object := range b.core.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: path.Join(b.prefix, dir) + "/"}) {
		if object.Err != nil {
			return object.Err
		}
		found(path.Base(object.Key), object.Size)
	}
	return ctx.Err() // the library ends a cancelled listing as if it were whole
}
