//go:build !linux

package gateway

import (
	"errors"
	"syscall"
)

// poller takes no socket here, so every session keeps a goroutine.
type poller struct{}

func newPoller() (*poller, error)                 { return new(poller), nil }
func (*poller) add(syscall.RawConn, uint64) error { return errors.ErrUnsupported }
func (*poller) remove(syscall.RawConn) error      { return errors.ErrUnsupported }
func (*poller) wait([]uint64) ([]uint64, error)   { return nil, errors.ErrUnsupported }
func (*poller) close()                            {}

type tryReader struct{}

func (*tryReader) tryRead(syscall.RawConn, []byte) int { return 0 }
