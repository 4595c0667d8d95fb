//go:build !linux

package disk

import "errors"

func allocate(File, int64, int64) error { return errors.ErrUnsupported }
