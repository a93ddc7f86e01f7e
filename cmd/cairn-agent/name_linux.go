package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/agent"
)

// takeName holds an abstract socket that is named after a key. Anybody can take such a name, so only a trusted user's
// counts as an agent. Another's costs the guard, and cannot keep the agent from running.
func takeName(key agent.Key, trusted func(user int) bool) (io.Closer, error) {
	name := fmt.Sprintf("@cairn-agent/%x", key.Public().Bytes())
	l, err := new(net.ListenConfig).Listen(context.Background(), "unix", name)
	if errors.Is(err, unix.EADDRINUSE) {
		if holder, err := holderOf(name); err == nil && trusted(int(holder.Uid)) {
			return nil, errRunning
		}
		return io.NopCloser(nil), nil
	} else if err != nil {
		return nil, err
	}
	go func() { // A full queue would hide the holder from an agent that is started again and again.
		for caller, err := l.Accept(); err == nil; caller, err = l.Accept() {
			_ = caller.Close()
		}
	}()
	return l, nil
}

// holderOf asks the kernel who listens at a name, so that one may be paused.
func holderOf(name string) (*unix.Ucred, error) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Close(fd) }()
	if err := unix.Connect(fd, &unix.SockaddrUnix{Name: name}); err != nil {
		return nil, err
	}
	return unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
}
