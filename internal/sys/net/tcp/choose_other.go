//go:build !linux

package tcp

import "errors"

func choose(int) error { return errors.ErrUnsupported }
