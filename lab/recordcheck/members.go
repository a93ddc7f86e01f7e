package main

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

func fresh(site int) *seat {
	s := newSeat(site)
	get(0, try("keygen controller %s t/%[1]s --at %s", s.name, s.place()))
	return s
}

// heir makes the key of a controller that takes this one's place, and perhaps its machine and address too.
func (s *seat) heir(inPlace bool) *seat {
	if !inPlace {
		return fresh(s.site)
	}
	s.end(syscall.SIGKILL)
	named++
	h := &seat{name: fmt.Sprint("c", named), host: s.host}
	get(0, try("keygen controller %s t/%[1]s --at %s", h.name, h.place()))
	return h
}

// members repeats a change of controllers until the desk sees a new epoch.
func (n *nemesis) members(label, edits string) {
	_, _ = n.desk.Version(context.Background())
	epoch := n.desk.Membership().Epoch
	await(label, func() error {
		if _, _ = n.desk.Version(context.Background()); n.desk.Membership().Epoch > epoch {
			return nil
		}
		return change(label, edits)
	})
}

func join(s *seat) {
	await("join", func() error { _ = try("accusations"); return try("join t/%s t/plan t/trust", s.name) })
	s.start()
}

func (n *nemesis) replace(old *seat) {
	s := old.heir(!old.up() && n.IntN(2) == 0)
	logf("   %s replaces %s", s.name, old.name)
	n.members("evict", fmt.Sprintf("--remove-controller %s --add t/%s/%[2]s.pub", old.name, s.name))
	seats[slices.Index(seats, old)] = s
	join(s)
	old.end(syscall.SIGKILL)
	os.RemoveAll(old.data())
}

func (n *nemesis) grow(old *seat) {
	n.addOne(old.site)
	old.doomed.Store(true)
	n.members("shrink", "--remove-controller "+old.name)
	seats = slices.DeleteFunc(seats, func(x *seat) bool { return x == old })
	time.Sleep(time.Duration(n.IntN(2000)) * time.Millisecond)
	old.end(syscall.SIGKILL)
}

func (n *nemesis) pardon(s *seat) {
	logf("   %s is pardoned", s.name)
	get(0, try("rekey t/%s", s.name))
	s.doomed.Store(true)
	n.members("pardon", fmt.Sprintf("--pardon %s --add t/%[1]s/%[1]s.pub", s.name))
	s.end(syscall.SIGTERM)
	join(s)
}

// move gives a controller a second address on its machine.
func (n *nemesis) move(s *seat) {
	named++
	ip := netip.AddrFrom4([4]byte{10, 9, 0, byte(named)})
	logf("   %s moves to %v", s.name, ip)
	s.do(func() { get(0, exec.Command("ip", "addr", "add", ip.String()+"/8", "dev", "tun0").Run()) })
	hosts.Store(ip, s.host)
	n.members("move", fmt.Sprintf("--move-controller %s,dc%d=%v", s.name, s.site+1, ip))
	if *lab { // The lab's controller takes its peers only at the address that it started with.
		time.Sleep(2 * time.Second)
		s.end(syscall.SIGTERM)
		s.start()
	}
	await("all vote after a move", n.allVote)
	s.do(func() {
		get(0, exec.Command("sh", "-ec", fmt.Sprintf("echo 1 > /proc/sys/net/ipv4/conf/tun0/promote_secondaries; ip addr del %v/8 dev tun0", s.ip)).Run())
	})
	s.ip = ip
}
