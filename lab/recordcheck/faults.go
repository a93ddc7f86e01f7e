package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

func among(seats []*seat, ip netip.Addr) bool {
	return slices.ContainsFunc(seats, func(s *seat) bool { return s.ip == ip })
}

func isController(ip netip.Addr) bool { return ip.As4()[1] == 9 && ip.As4()[2] == 0 }

// churn kills and restarts some controllers again and again.
func (n *nemesis) churn(victims []*seat) (calm func()) {
	done, rng := make(chan bool), rand.New(rand.NewPCG(n.Uint64(), 0))
	go func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(time.Duration(rng.IntN(2400/len(victims))) * time.Millisecond):
			}
			s := pick(rng, victims...)
			s.end(syscall.SIGKILL)
			s.start()
		}
	}()
	return func() { done <- true }
}

func (n *nemesis) aftershock() {
	var struck []*seat
	for _, i := range n.Perm(len(seats))[:pick(n.Rand, 1, 3, len(seats))] {
		if seats[i].up() {
			seats[i].end(syscall.SIGKILL)
			struck = append(struck, seats[i])
		}
	}
	logf("   aftershock of %v", names(struck))
	for _, s := range struck {
		s.start()
	}
}

// aside strikes switches, mirrors and readers.
func (n *nemesis) aside() (what string, mends []func()) {
	for range n.IntN(4) {
		d, wipe := pick(n.Rand, devices...), n.IntN(2) == 0
		d.halt(wipe)
		if what += fmt.Sprintf(" s%d restarts (reboot %v", d.id, wipe); n.IntN(2) == 0 {
			d.boot()
			what += ")"
		} else {
			mends, what = append(mends, d.boot), what+", late)"
		}
	}
	if n.IntN(2) == 0 {
		lost, from, way := map[netip.Addr]bool{}, slices.Clone(seats), n.IntN(4)
		for range pick(n.Rand, 1, 3, len(devices)/2) {
			lost[pick(n.Rand, devices...).ip()] = true
		}
		n.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
		from = from[:pick(n.Rand, len(from), len(from), len(from)-1, 3)]
		what += fmt.Sprintf(" %d switches lose %v (way %d)", len(lost), names(from), way)
		mends = append(mends, cut(func(a, b netip.Addr) bool {
			return way != 0 && lost[a] && among(from, b) || way != 1 && lost[b] && among(from, a)
		}))
	}
	if m := pick(n.Rand, mirrors...); n.IntN(2) == 0 {
		fault := pick(n.Rand, "kill", "pause", "stop", "peerless", "full")
		what += " " + m.name + " " + fault
		mends = append(mends, n.strike(fault, m))
	}
	return what, mends
}

// reboot forgets what a machine keeps only while it runs.
func (s *seat) reboot() {
	get(0, errors.Join(os.RemoveAll("run/"+s.name), os.RemoveAll(s.data()+"/voucher")))
}

func (n *nemesis) strike(fault string, s *seat) (mend func()) {
	ip := s.ip
	if slices.Contains([]string{"wipe", "restore", "spoil", "damage", "rollback", "reimage"}, fault) {
		defer s.noteAmnesia()
	}
	switch fault {
	case "kill":
		s.end(syscall.SIGKILL)
	case "stop":
		s.end(syscall.SIGTERM)
	case "vanish":
		heal := cut(func(a, b netip.Addr) bool { return a == ip || b == ip })
		cutPower(s)
		return func() { heal(); s.start() }
	case "wipe", "restore":
		s.end(syscall.SIGKILL)
		if get(0, os.RemoveAll(s.data())); fault == "restore" {
			if err := try("restore %s.bak t/%[1]s", s.name); err != nil {
				add(&rec.Alarms, err.Error())
			}
		}
	case "full":
		return n.fill(s)
	case "wipe-trip":
		n.strike("wipe", s)
		fallthrough
	case "trip":
		return n.trip(s)
	case "spoil":
		s.end(pick(n.Rand, syscall.SIGKILL, syscall.SIGTERM))
		n.spoil(s, get(filepath.Glob(s.data()+"/*")))
	case "damage":
		s.end(syscall.SIGKILL)
		logs := get(filepath.Glob(s.data() + "/*.wal"))
		log := get(os.OpenFile(logs[len(logs)-1], os.O_WRONLY, 0))
		_, _ = log.WriteAt([]byte("damage"), 100)
		log.Close()
	case "rollback", "reimage":
		s.end(syscall.SIGKILL)
		if putBack(s.data()); fault == "reimage" {
			s.reboot()
		}
	case "replace":
		s.end(syscall.SIGKILL)
		return func() {}
	case "pardon", "move":
		return func() {}
	case "clock":
		s.end(syscall.SIGKILL)
		s.program = shifted(pick(n.Rand, 4, -4, 9, -9, 30, -30, 3600, -3600, 86400*3))
		logf("   %s runs %s", s.name, filepath.Base(s.program))
		s.start()
		return func() { s.end(syscall.SIGKILL); s.program = ""; s.start() }
	case "pause":
		_ = s.Signal(syscall.SIGSTOP)
		time.Sleep(30 * time.Millisecond)
		return func() { _ = s.Signal(syscall.SIGCONT) }
	case "partial", "flappy": // Only this one's own paths fail, some of them, each way.
		var out, in []*seat
		for _, peer := range seats {
			if luck := n.IntN(6); peer != s && luck < 3 {
				if luck != 0 {
					out = append(out, peer)
				}
				if luck != 1 {
					in = append(in, peer)
				}
			}
		}
		period := moment(100+n.IntN(1500)) * time.Millisecond
		if fault == "flappy" {
			out, in = seats, seats
		}
		logf("   %s cannot send to %v, nor hear %v; period %v", s.name, names(out), names(in), period)
		return cut(func(a, b netip.Addr) bool {
			return (a == ip && among(out, b) || b == ip && among(in, a)) && (fault == "partial" || now()/period%2 == 0)
		})
	case "lossy":
		percent := pick(n.Rand, 2, 5, 15, 30)
		logf("   %s loses %d%%", s.name, percent)
		return cut(func(a, b netip.Addr) bool { return (a == ip || b == ip) && rand.IntN(100) < percent })
	case "laggy":
		lag, way := pick[int64](n.Rand, 30, 60, 100, 200, 400, 1000)*1e6, n.IntN(3)
		logf("   %s lags %d ms, way %d", s.name, lag/1e6, way)
		s.lagOut.Store(lag * int64(min(1, way)))
		s.lagIn.Store(lag * int64(1-way%2))
		return func() { s.lagOut.Store(0); s.lagIn.Store(0) }
	case "stutter":
		off, on, done := pick[moment](n.Rand, 40, 70, 150, 400, 900)*time.Millisecond, pick[moment](n.Rand, 20, 100, 400)*time.Millisecond, make(chan bool)
		logf("   %s stands for %v and runs for %v", s.name, off, on)
		go func() {
			for {
				_ = s.Signal(syscall.SIGSTOP)
				time.Sleep(off)
				_ = s.Signal(syscall.SIGCONT)
				select {
				case <-done:
					return
				case <-time.After(on):
				}
			}
		}()
		return func() { done <- true }
	case "cut":
		return cut(func(a, b netip.Addr) bool { return a == ip || b == ip })
	case "deaf":
		return cut(func(_, b netip.Addr) bool { return b == ip })
	case "mute":
		return cut(func(a, _ netip.Addr) bool { return a == ip })
	case "peerless":
		return cut(func(a, b netip.Addr) bool { return a == ip && isController(b) || b == ip && isController(a) })
	case "clientless":
		return cut(func(a, b netip.Addr) bool { return a == ip && !isController(b) || b == ip && !isController(a) })
	default:
		add(&rec.Liars, s.name)
		n.lying = append(n.lying, s)
		for _, fellow := range n.lying {
			fellow.order("fellows", "", names(n.lying)...)
		}
		s.order("lie", strings.TrimPrefix(fault, "lie="), names(n.lying)...)
		return func() { s.order("honest", "") }
	}
	return s.start
}

// shifted stands in for a machine with a wrong clock: a copy of the program with another constant in Go's time.Now (amd64).
func shifted(seconds int) string {
	path := fmt.Sprintf("%s/clock%+d", *out, seconds)
	if _, err := os.Stat(path); err != nil {
		b := file(*bin, "cairn")
		asm := get(exec.Command("objdump", "-d", "-F", "--disassemble=time.Now", *bin+"/cairn").Output())
		at := int(get(strconv.ParseInt(string(regexp.MustCompile(`<time.Now> \(File Offset: (0x\w+)`).FindSubmatch(asm)[1]), 0, 64)))
		at += bytes.Index(b[at:at+200], binary.LittleEndian.AppendUint32(nil, 2682288000))
		binary.LittleEndian.PutUint32(b[at:], uint32(2682288000+seconds))
		syscall.ForkLock.RLock()
		get(0, os.WriteFile(path, b, 0o755))
		syscall.ForkLock.RUnlock()
	}
	return path
}
