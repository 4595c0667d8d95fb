//go:build !linux

package bench

import (
	"errors"
	"os"
)

// Only Linux lets one process hold up another's opening of a file.
type openGate struct{}

func newOpenGate() (*openGate, error)                        { return nil, errors.ErrUnsupported }
func (*openGate) guard(string, func(string, *os.File)) error { return errors.ErrUnsupported }
func (*openGate) close()                                     {}
func readCold(string, int64) (int64, error)                  { return 0, errors.ErrUnsupported }
func swap(_, _ string) error                                 { return errors.ErrUnsupported }
