//go:build linux

package main

import (
	"encoding/binary"
	"net"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// socket gets the frames that come in at one interface.
type socket struct {
	fd   int
	take func(frame []byte, s sighting)
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func listen(namespace, name string, take func([]byte, sighting)) socket {
	made := make(chan int)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine.
		space := must.Get(os.Open("ns/" + namespace))
		defer space.Close()
		check(unix.Setns(int(space.Fd()), unix.CLONE_NEWNET))
		fd := must.Get(unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK, 0))
		check(unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_AUXDATA, 1))
		check(unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1))
		check(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 16<<20))
		all := binary.NativeEndian.Uint16(words(unix.ETH_P_ALL))
		check(unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: all, Ifindex: must.Get(net.InterfaceByName(name)).Index}))
		made <- fd
	}()
	return socket{<-made, take}
}

// send may lose the frame, as a wire may.
func (s socket) send(frame []byte) { _, _ = unix.Write(s.fd, frame) }

// drain hands over the marked frames that wait, each with the tag that the kernel took off.
func (s socket) drain() {
	var data [2048]byte
	var control [64]byte
	for range 1024 {
		n, _, _, _, err := unix.Recvmsg(s.fd, data[:], control[:], 0)
		if err != nil {
			return
		}
		frame, aux := data[:n], control[unix.CmsgLen(0):]
		if binary.NativeEndian.Uint32(aux)&unix.TP_STATUS_VLAN_VALID != 0 {
			frame = slices.Insert(frame, 12, words(typeVLAN, binary.NativeEndian.Uint16(aux[16:]))...)
		}
		if seen, marked := parse(frame); marked {
			s.take(frame, seen)
		}
	}
}

type sockets []socket

func (all sockets) drain() {
	ready := make([]unix.PollFd, len(all))
	for i, s := range all {
		ready[i] = unix.PollFd{Fd: int32(s.fd), Events: unix.POLLIN}
	}
	_, _ = unix.Poll(ready, 0) // After an interruption, the next call does it.
	for i, s := range all {
		if ready[i].Revents != 0 {
			s.drain()
		}
	}
}

// overflowed counts the frames that came and were not judged.
func (all sockets) overflowed() (n int) {
	for _, s := range all {
		n += int(must.Get(unix.GetsockoptTpacketStats(s.fd, unix.SOL_PACKET, unix.PACKET_STATISTICS)).Drops)
	}
	return n
}
