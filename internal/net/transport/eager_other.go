//go:build !linux

package transport

import "syscall"

func newSocketWriter(syscall.RawConn) TryWriter { return noRoom{} }
