package shield

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"github.com/mdlayher/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/agent/internal/netdev"
)

// Host is a network namespace. The zero one is this program's.
type Host struct{ space *os.File }

// Of returns that of the program which listens at the far end of a local socket. A program that may not look into other processes
// could not enter their namespaces either, and gets its own.
func Of(conn *net.UnixConn) (Host, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return Host{}, err
	}
	var peer *unix.Ucred
	if failed := raw.Control(func(fd uintptr) { peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) }); failed != nil || err != nil {
		return Host{}, errors.Join(failed, err)
	}
	path := fmt.Sprintf("/proc/%d/ns/net", peer.Pid)
	theirs, hidden := os.Stat(path)
	ours, err := os.Stat("/proc/thread-self/ns/net")
	if err != nil || hidden != nil || os.SameFile(ours, theirs) {
		return Host{}, err
	}
	space, err := os.Open(path)
	return Host{space}, err
}

// Close lets go of the namespace.
func (h Host) Close() {
	if h.space != nil {
		_ = h.space.Close() // Nothing was written.
	}
}

func (h Host) fd() int {
	if h.space == nil {
		return 0
	}
	return int(h.space.Fd())
}

// Watch calls changed once it has begun, and after each change of the devices or of nftables. It returns when ctx ends, or it fails.
func (h Host) Watch(ctx context.Context, changed func()) error {
	var conns []*netlink.Conn
	for family, group := range map[int]uint32{unix.NETLINK_ROUTE: unix.RTNLGRP_LINK, unix.NETLINK_NETFILTER: unix.NFNLGRP_NFTABLES} {
		conn, err := netlink.Dial(family, &netlink.Config{NetNS: h.fd(), Groups: 1 << (group - 1)})
		if err != nil {
			return err
		}
		defer conn.Close()
		conns = append(conns, conn)
	}
	changed()
	group, ctx := errgroup.WithContext(ctx)
	for _, conn := range conns {
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		group.Go(func() error {
			for {
				if _, err := conn.Receive(); err != nil && !errors.Is(err, unix.ENOBUFS) {
					return err
				}
				changed()
			}
		})
	}
	return group.Wait()
}

// Devices lists them.
func (h Host) Devices() (Devices, error) {
	links, err := h.dump(unix.RTM_GETLINK, unix.AF_UNSPEC, unix.SizeofIfInfomsg)
	all := make(Devices, len(links))
	for i := 0; i < len(links) && err == nil; i++ {
		all[i], err = parseDevice(links[i].Data)
	}
	return all, err
}

// Inspect is Devices, with what they have of addresses and qdiscs.
func (h Host) Inspect() (Devices, error) {
	const scopeAt, indexAt, handleAt, parentAt, tcHeaderSize, root, ingress = 3, 4, 8, 12, 20, 0xffff_ffff, 0xffff_fff1
	all, noDevices := h.Devices()
	addresses, noAddresses := h.dump(unix.RTM_GETADDR, unix.AF_UNSPEC, unix.SizeofIfAddrmsg)
	qdiscs, noQdiscs := h.dump(unix.RTM_GETQDISC, unix.AF_UNSPEC, tcHeaderSize)
	word := func(m netlink.Message, at int) uint32 { return binary.NativeEndian.Uint32(m.Data[at:]) }
	addressed, hooked := map[uint32]bool{}, map[[2]uint32]bool{}
	for _, m := range addresses {
		if m.Data[scopeAt] != unix.RT_SCOPE_LINK {
			addressed[word(m, indexAt)] = true
		}
	}
	for _, m := range qdiscs {
		if word(m, handleAt) != 0 { // The kernel's own have none.
			hooked[[2]uint32{word(m, indexAt), word(m, parentAt)}] = true
		}
	}
	for i, d := range all {
		all[i].Addressed, all[i].Shaped, all[i].Classified = addressed[d.Index], hooked[[2]uint32{d.Index, root}], hooked[[2]uint32{d.Index, ingress}]
	}
	return all, errors.Join(noDevices, noAddresses, noQdiscs)
}

// forgetAdvertised deletes the routes that routers have advertised on some devices, before those were closed. They would swallow
// the switch's own packets for as long as their sender chose.
func (h Host) forgetAdvertised(closed Devices) error {
	conn, err := netlink.Dial(unix.NETLINK_ROUTE, &netlink.Config{NetNS: h.fd()})
	if err != nil {
		return err
	}
	defer conn.Close()
	routes, err := h.dump(unix.RTM_GETROUTE, unix.AF_INET6, unix.SizeofRtMsg)
	for _, m := range routes {
		list, malformed := netlink.NewAttributeDecoder(m.Data[unix.SizeofRtMsg:])
		if malformed != nil {
			return malformed
		}
		// The route for an advertised prefix counts as the kernel's own, but expires.
		const protocolAt, expiryAt = 5, 8
		protocol, out, expires := m.Data[protocolAt], uint32(0), false
		for list.Next() {
			switch list.Type() {
			case unix.RTA_OIF:
				out = list.Uint32()
			case unix.RTA_CACHEINFO:
				expires = binary.NativeEndian.Uint32(list.Bytes()[expiryAt:]) != 0
			}
		}
		if (protocol == unix.RTPROT_RA || protocol == unix.RTPROT_KERNEL && expires) && slices.ContainsFunc(closed, func(d Device) bool { return d.Index == out }) {
			_, failed := conn.Execute(netlink.Message{Header: netlink.Header{Type: unix.RTM_DELROUTE, Flags: netlink.Request | netlink.Acknowledge}, Data: m.Data})
			if !errors.Is(failed, unix.ESRCH) {
				err = errors.Join(err, failed)
			}
		}
	}
	return err
}

// dump asks again if a change came between the parts of the answer, which may then lack something.
func (h Host) dump(kind netlink.HeaderType, family byte, headerSize int) ([]netlink.Message, error) {
	conn, err := netlink.Dial(unix.NETLINK_ROUTE, &netlink.Config{NetNS: h.fd()})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	header := append([]byte{family}, make([]byte, headerSize-1)...)
	for {
		all, err := conn.Execute(netlink.Message{Header: netlink.Header{Type: kind, Flags: netlink.Request | netlink.Dump}, Data: header})
		var flags netlink.HeaderFlags
		for _, m := range all {
			flags |= m.Header.Flags
		}
		if err != nil || flags&netlink.DumpInterrupted == 0 {
			return all, err
		}
	}
}

func parseDevice(message []byte) (Device, error) {
	l, err := netdev.Parse(message)
	d := Device{Index: l.Index, Name: l.Name, Aliases: l.Aliases, Master: l.Master, Bonded: l.MasterKind == "bond" || l.MasterKind == "team", Bridged: l.MasterKind == "bridge"}
	switch l.Kind { // Other kinds, such as veth, mean something else by their link.
	case "vlan", "macvlan", "macvtap", "ipvlan", "ipvtap", "macsec":
		d.Lower = l.Link
	}
	return d, err
}
