package main

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Each server has a network namespace with a TUN device, and this program routes between them. It owns 10.8/16 itself.
type host struct {
	ip   netip.Addr
	site int
	tun  *os.File
	jobs chan func()
	// These delay all that it sends or gets.
	lagOut, lagIn atomic.Int64
}

type packet struct {
	due time.Time
	to  *host
	b   []byte
}

type filter func(from, to netip.Addr) (drop bool)

var (
	hub              *host
	hosts            sync.Map
	filters          atomic.Pointer[[]*filter]
	filterMu         sync.Mutex
	udpLoss, tcpLoss atomic.Int32 // in thousandths
	lines            [4]chan packet
	delays           = [4]time.Duration{0, 5 * time.Millisecond, 10 * time.Millisecond, 12 * time.Millisecond}
	// powerless loses every packet, even one that is on its way.
	powerless atomic.Bool
)

func cut(f filter) (heal func()) {
	edit := func(add bool) {
		filterMu.Lock()
		defer filterMu.Unlock()
		var next []*filter
		for _, g := range *filters.Load() {
			if g != &f {
				next = append(next, g)
			}
		}
		if add {
			next = append(next, &f)
		}
		filters.Store(&next)
	}
	edit(true)
	return func() { edit(false) }
}

func isCut(from, to netip.Addr) bool {
	return slices.ContainsFunc(*filters.Load(), func(f *filter) bool { return (*f)(from, to) })
}

func startNet() {
	filters.Store(new([]*filter))
	for i := range lines {
		lines[i] = make(chan packet, 1<<15)
		go deliver(lines[i])
	}
	hub = &host{ip: netip.MustParseAddr("10.8.0.1")}
	hub.open("ip route add local 10.8.0.0/16 dev lo")
	go hub.route()
}

func deliver(line <-chan packet) {
	for p := range line {
		if time.Sleep(time.Until(p.due)); !powerless.Load() {
			_, _ = p.to.tun.Write(p.b)
		}
	}
}

func (h *host) open(more string) {
	fd := get(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0))
	req := get(unix.NewIfreq("tun0"))
	req.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	get(0, unix.IoctlIfreq(fd, unix.TUNSETIFF, req))
	get(0, unix.SetNonblock(fd, true))
	h.tun = os.NewFile(uintptr(fd), "tun")
	if out, err := exec.Command("sh", "-ec", fmt.Sprintf("ip link set lo up; ip addr add %v/8 dev tun0; ip link set tun0 mtu 9000 txqueuelen 10000 up; %s", h.ip, more)).CombinedOutput(); err != nil {
		panic(string(out))
	}
}

func newHost(ip netip.Addr, site int) *host {
	h := &host{ip: ip, site: site, jobs: make(chan func())}
	go func() {
		runtime.LockOSThread()
		get(0, unix.Unshare(unix.CLONE_NEWNET))
		for job := range h.jobs {
			job()
		}
	}()
	h.do(func() { h.open("") })
	hosts.Store(ip, h)
	go h.route()
	return h
}

func (h *host) do(job func()) {
	done := make(chan struct{})
	h.jobs <- func() { job(); close(done) }
	<-done
}

var slowLines sync.Map

func slowLine(from, to *host) chan packet {
	line, ok := slowLines.Load([2]*host{from, to})
	if !ok {
		line = make(chan packet, 1<<13)
		slowLines.Store([2]*host{from, to}, line)
		go deliver(line.(chan packet))
	}
	return line.(chan packet)
}

func siteOf(h *host, ip netip.Addr) int {
	if h == hub {
		return int(ip.As4()[3]) % 3
	}
	return h.site % 3
}

func (h *host) route() {
	buf := make([]byte, 65536)
	for {
		n, err := h.tun.Read(buf)
		if err != nil {
			return
		}
		if n < 20 || buf[0]>>4 != 4 || powerless.Load() {
			continue
		}
		src, dst, to := netip.AddrFrom4([4]byte(buf[12:16])), netip.AddrFrom4([4]byte(buf[16:20])), hub
		if buf[17] != 8 {
			found, ok := hosts.Load(dst)
			if !ok {
				continue
			}
			to = found.(*host)
		}
		if isCut(src, dst) {
			continue
		}
		loss := tcpLoss.Load()
		if buf[9] == 17 {
			loss = udpLoss.Load()
		}
		if loss > 0 {
			later := func(most time.Duration) {
				b := append([]byte(nil), buf[:n]...)
				time.AfterFunc(rand.N(most), func() { _, _ = to.tun.Write(b) })
			}
			switch luck := rand.Int32N(1000); {
			case luck < loss:
				continue
			case luck < 2*loss:
				later(60 * time.Millisecond)
				continue
			case luck < 3*loss:
				later(3 * time.Second)
			}
		}
		if extra := max(h.lagOut.Load(), to.lagIn.Load()); extra > 0 {
			b := append([]byte(nil), buf[:n]...)
			slowLine(h, to) <- packet{time.Now().Add(time.Duration(extra)), to, b}
		} else if a, b := siteOf(h, src), siteOf(to, dst); a == b || !*distance {
			_, _ = to.tun.Write(buf[:n])
		} else {
			lines[a+b] <- packet{time.Now().Add(delays[a+b]), to, append([]byte(nil), buf[:n]...)}
		}
	}
}
