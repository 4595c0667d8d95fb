package archive

import (
	"cmp"
	"errors"
	"path/filepath"
	"strings"
)

// DefaultDir is the archive of a node whose settings name none. It lies beside data/, so that it outlasts that.
const DefaultDir = "archive"

// Config is the [archive] table of a node.toml.
type Config struct {
	Location  string `toml:"location,omitempty" comment:"A folder, or https://HOST/BUCKET/PREFIX of an S3-compatible store."`
	Region    string `toml:"region,omitempty" comment:"The store's region, if it cannot be asked for it."`
	AccessKey string `toml:"access_key,omitempty" comment:"With none, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY are used."`
	SecretKey string `toml:"secret_key,omitempty"`
}

// Open checks the settings, and does no I/O. A relative folder is in home.
func Open(c Config, home string) (*Archive, error) {
	if strings.Contains(c.Location, "://") {
		b, err := openBucket(c)
		if err != nil {
			return nil, err
		}
		return newArchive(b, c.Location), nil
	}
	if c != (Config{Location: c.Location}) {
		return nil, errors.New("the archive has a region or a key, so its location must be like https://HOST/BUCKET")
	}
	dir := cmp.Or(c.Location, DefaultDir)
	if !filepath.IsAbs(dir) {
		dir = filepath.Join(home, dir)
	}
	return newArchive(&folder{dir: dir, home: home}, dir), nil
}
