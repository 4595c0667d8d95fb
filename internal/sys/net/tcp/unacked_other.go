//go:build !linux

package tcp

import (
	"errors"
	"time"
)

func limitUnacked(int, time.Duration) error { return errors.ErrUnsupported }
