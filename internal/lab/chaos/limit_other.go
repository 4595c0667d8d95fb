//go:build !linux

package chaos

import "errors"

func limitFiles(int, uint64) error { return errors.New("the full-disk fault needs Linux") }

func limitOpenFiles(int) error { return errors.New("the no-files fault needs Linux") }
