package linux

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

const (
	// eventBytes is the room asked for the events that wait. The kernel gives no more than net.core.rmem_max.
	eventBytes = 8 << 20
	// messageBytes is room for any message: no attribute has over 64 KiB, and the kernel fills 32 KiB at a time.
	messageBytes = 128 << 10
)

// maxDumps bounds the tries at a dump that changes keep interrupting, since other work waits meanwhile.
const maxDumps = 5

var (
	errShort       = errors.New("a netlink message is cut short")
	errInterrupted = errors.New("changes interrupted the kernel's list")
)

// kernel is the way to a namespace's routing state.
type kernel struct {
	// space is the namespace's file descriptor, or 0 for the process's own.
	space int
	// procNet is its folder /proc/net.
	procNet fs.FS
	// tcx counts the BPF programs on a hook of one of its interfaces.
	tcx func(index, hook uint32) (uint32, error)
	log *slog.Logger
}

func (k kernel) dial(family int, groups []uint32) (*netlink.Conn, error) {
	config := netlink.Config{NetNS: k.space, MessageBufferSize: messageBytes}
	for _, group := range groups {
		config.Groups |= 1 << (group - 1)
	}
	return netlink.Dial(family, &config)
}

// dump calls each with every object of a kind, in all address families.
func (k kernel) dump(kind netlink.HeaderType, headerBytes int, each func(netlink.Message) error) error {
	return k.dumpBy(unix.NETLINK_ROUTE, kind, make([]byte, headerBytes), each)
}

// dumpBy repeats a dump that a change has interrupted, since that may leave out any object. Only a whole one is passed on.
func (k kernel) dumpBy(family int, kind netlink.HeaderType, header []byte, each func(netlink.Message) error) error {
	var all []netlink.Message
	err := untilWhole(func() error {
		all = all[:0]
		return k.askBy(family, kind, netlink.Dump, header, func(m netlink.Message) error { all = append(all, m); return nil })
	})
	for i := 0; i < len(all) && err == nil; i++ {
		err = each(all[i])
	}
	return err
}

func untilWhole(dump func() error) error {
	err := dump()
	for n := 1; n < maxDumps && errors.Is(err, errInterrupted); n++ {
		err = dump()
	}
	return err
}

func (k kernel) ask(kind netlink.HeaderType, flags netlink.HeaderFlags, header []byte, each func(netlink.Message) error) error {
	return k.askBy(unix.NETLINK_ROUTE, kind, flags, header, each)
}

// askBy gives errInterrupted, after the last message, if the kernel marked any as part of an interrupted dump.
func (k kernel) askBy(family int, kind netlink.HeaderType, flags netlink.HeaderFlags, header []byte, each func(netlink.Message) error) error {
	conn, err := k.dial(family, nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	// Until a socket has been read, the kernel fills less than a page at a time, and fails if the first object needs more.
	if _, err := conn.Execute(netlink.Message{Header: netlink.Header{Type: netlink.Noop, Flags: netlink.Request | netlink.Acknowledge}}); err != nil {
		return err
	}
	if _, err := conn.Send(netlink.Message{Header: netlink.Header{Type: kind, Flags: netlink.Request | flags}, Data: header}); err != nil {
		return err
	}
	var interrupted error
	err = receive(conn, func(m netlink.Message) error {
		if m.Header.Flags&netlink.DumpInterrupted != 0 {
			interrupted = errInterrupted
		}
		return each(m)
	})
	return cmp.Or(err, interrupted)
}

func receive(conn *netlink.Conn, each func(netlink.Message) error) error {
	for m, err := range conn.ReceiveIter() {
		if err == nil {
			err = each(m)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// watch passes on the events of some groups until ctx ends. It calls missed before the first, and whenever some were lost.
// It then starts on a new socket, since the events that wait on the old one are older than what missed will read.
func (k kernel) watch(ctx context.Context, family int, groups []uint32, missed func() error, hear func(netlink.Message) error) error {
	rarely := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		if err := k.subscribe(ctx, family, groups, missed, hear); errors.Is(err, unix.ENOBUFS) {
			rarely.Do(func() { k.log.Info("the kernel has dropped events, so its state is read again") })
		} else if ctx.Err() == nil {
			return fmt.Errorf("following the kernel: %w", err)
		}
	}
	return nil
}

func (k kernel) subscribe(ctx context.Context, family int, groups []uint32, missed func() error, hear func(netlink.Message) error) error {
	conn, err := k.dial(family, groups)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err = conn.SetReadBuffer(eventBytes); err == nil {
		err = missed()
	}
	for err == nil {
		err = receive(conn, hear)
	}
	return err
}

// needing names the capability or the limit that an error comes of, if it does.
func needing(capability string, err error) error {
	switch {
	case errors.Is(err, unix.EPERM):
		return fmt.Errorf("%w: the agent needs %s", err, capability)
	case errors.Is(err, unix.EMFILE):
		return fmt.Errorf("%w: the agent needs a file for each interface, and about 100 more; raise LimitNOFILE", err)
	}
	return err
}

// attributes returns those that follow a message's fixed header.
func attributes(message []byte, headerBytes int) (*netlink.AttributeDecoder, error) {
	if len(message) < headerBytes {
		return nil, errShort
	}
	return netlink.NewAttributeDecoder(message[headerBytes:])
}
