package main

import (
	"bytes"
	"context"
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
	"sync/atomic"
	"syscall"
	"time"
)

var (
	minor = strings.Fields("kill stop pause vanish wipe damage rollback reimage restore cut deaf mute peerless clientless replace pardon move clock partial flappy lossy laggy stutter full spoil trip")
	lies  = strings.Fields(`slow:2000 creep hoard censor tease dark rush outrun shuffle postdate cram freeze equivocate forge replay swamp echo stuff partial
		rival gaps phantom behind starve lavish withhold grab disown mute pad flood accuse bad-snapshot bad-route stale-read`)
	watchFresh [3]atomic.Int64
	// lull stops all writers.
	lull atomic.Bool
)

type nemesis struct {
	*rand.Rand
	desk   *reader
	lying  []*seat
	frozen bool
}

func faulty() int { return (len(seats) - 1) / 3 }
func spare() int  { return len(seats) - (len(seats)+faulty()+2)/2 }

func (n *nemesis) draw() string {
	var faults []string
	for range faulty() {
		if kinds := minor; *lab && n.IntN(3) > 0 {
			faults = append(faults, "lie="+pick(n.Rand, lies...))
		} else {
			faults = append(faults, pick(n.Rand, kinds...))
		}
	}
	outages := []string{"kill", "pause", "vanish", "cut", "deaf", "mute", "peerless", "stop", "full", "trip"}
	switch luck := n.IntN(24); {
	case luck >= 20:
		return pick(n.Rand, "steal", "steal-churn", "oneway", "remnant")
	case luck < 3:
		return pick(n.Rand, "recover"+pick(n.Rand, twists...), "loss"+pick(n.Rand, twists...), "grow", pick(n.Rand, "withdraw", "race", "ashes", "rewind", "archive"))
	case luck < 6:
		return pick(n.Rand, "split", "mesh", "flap", "churn")
	case luck < 10:
		faults = faults[:n.IntN(len(faults)+1)]
		faults = append(faults, slices.Repeat([]string{pick(n.Rand, outages...)}, pick(n.Rand, spare()+1, len(seats)-len(faults)))...)
	}
	return strings.Join(faults, "+")
}

func names(seats []*seat) (all []string) {
	for _, s := range seats {
		all = append(all, s.name)
	}
	return all
}

func among(seats []*seat, ip netip.Addr) bool {
	return slices.ContainsFunc(seats, func(s *seat) bool { return s.ip == ip })
}
func isController(ip netip.Addr) bool { return ip.As4()[1] == 9 && ip.As4()[2] == 0 }

func (n *nemesis) play(what string) {
	hold := time.Duration(n.Int64N(int64(*holdFor)))
	if *timed {
		hold = *holdFor
	}
	faults, victims := strings.Split(what, "+"), slices.Clone(seats)
	n.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	status, _ := n.desk.Controller(context.Background(), victims[0].name)
	if i := slices.Index(names(victims), status.GetLeader()); n.IntN(3) > 0 && i > 0 {
		victims[0], victims[i] = victims[i], victims[0]
	}
	for i, fault := range faults {
		if s := victims[i]; fault == "rollback" || fault == "reimage" {
			s.image(s.data())
			time.Sleep(time.Second)
		} else if fault == "restore" {
			await("a backup", func() error { return try("backup t/%s %[1]s.bak", s.name) })
			time.Sleep(time.Second)
		}
	}
	if *lulls && n.IntN(2) == 0 {
		logf("a lull")
		lull.Store(true)
		time.Sleep(3 * time.Second)
	}
	e := Episode{Span: Span{now(), never}, Mended: never}
	var mends, memories []func()
	side := ""
	if !*timed && *asides && what != "oneway" && what != "archive" && !strings.HasPrefix(what, "sleep") && !strings.HasPrefix(what, "steal") { // Those need every switch heard, or the mirrors to themselves.
		udpLoss.Store(pick[int32](n.Rand, 0, 0, 10, 20, 200))
		tcpLoss.Store(pick[int32](n.Rand, 0, 0, 0, 2))
		side, mends = n.aside()
	}
	e.What = fmt.Sprintf("%s of %v for %.1f s; loss %d/%d per mille;%s", what, names(victims), hold.Seconds(), udpLoss.Load(), tcpLoss.Load(), side)
	logf("%s", e.What)
	defer func() { add(&rec.Episodes, e) }()
	switch kind, twist, _ := strings.Cut(what, "/"); kind {
	case "none":
		time.Sleep(hold)
	case "steal":
		n.steal(hold)
	case "steal-churn":
		mends = append(mends, n.churn(victims[:1]))
		n.steal(hold)
	case "oneway":
		if *keepAlive > 0 {
			mends = append(mends, n.oneWay())
			time.Sleep(8**keepAlive + 3*time.Second + hold/2)
		}
	case "remnant":
		n.remnant(victims, hold)
	case "recover", "loss":
		n.recover(victims, kind == "loss", hold, strings.Split(twist, "/"))
	case "withdraw":
		n.withdraw(victims, hold)
	case "race":
		n.race(victims, hold)
	case "ashes":
		n.ashes(victims, hold, strings.Split(twist, "/"))
	case "rewind":
		n.rewind(victims, hold)
	case "archive":
		n.archive(hold)
	case "sleep":
		n.sleep(victims[0], strings.Split(twist, "/"))
	case "orphans", "orphans-in", "orphans-out", "strays", "strays-in", "strays-out", "island":
		// Some switches lose all controllers, or all but one. Those of an island lose their neighbours too.
		lost, from := map[netip.Addr]bool{}, victims
		for i, first := 0, n.IntN(len(devices)); i < len(devices)/4; i++ {
			lost[devices[(first+i)%len(devices)].ip()] = true
		}
		if strings.HasPrefix(what, "strays") {
			from = victims[1:]
		}
		mends = append(mends, cut(func(a, b netip.Addr) bool {
			return !strings.HasSuffix(what, "-in") && lost[a] && among(from, b) || !strings.HasSuffix(what, "-out") && lost[b] && among(from, a)
		}))
		if what == "island" {
			island.Store(&lost)
			mends = append(mends, func() { island.Store(nil) })
		}
		time.Sleep(hold)
	case "blackout": // Nobody but the controllers reaches a controller.
		mends = append(mends, cut(func(a, b netip.Addr) bool { return isController(a) != isController(b) }))
		time.Sleep(hold)
	case "shrink": // The cluster loses one member, or gains one, while others crash.
		mends = append(mends, n.churn(victims[1:2]))
		victims[0].doomed.Store(true)
		n.members("shrink", "--remove-controller "+victims[0].name)
		seats = slices.DeleteFunc(seats, func(x *seat) bool { return x == victims[0] })
		time.Sleep(hold / 4)
		victims[0].end(syscall.SIGKILL)
	case "add":
		calm := n.churn(victims[:1+n.IntN(faulty())])
		n.addOne(len(seats) % 3)
		time.Sleep(hold / 4)
		calm()
	case "churn":
		calm := n.churn(victims[:1+n.IntN(len(victims))])
		time.Sleep(hold)
		calm()
	case "clocks": // All clocks are wrong together, and are then put right.
		program := shifted(pick(n.Rand, 30, -30, 200, -200, 3600, -3600))
		logf("   all run %s", filepath.Base(program))
		for _, program := range []string{program, ""} {
			for _, s := range seats {
				s.end(syscall.SIGKILL)
				s.program = program
				s.start()
			}
			if program != "" {
				time.Sleep(2 * time.Second)
				await("progress with wrong clocks", progress(now()))
				time.Sleep(hold)
			}
		}
	case "grow":
		n.grow(victims[0])
	case "split":
		group, torn := victims[:1+n.IntN(len(victims)/2)], n.IntN(2) == 0
		logf("   %v apart; others torn %v", names(group), torn)
		in := func(ip netip.Addr) bool { return among(group, ip) || !isController(ip) && ip.As4()[3]%2 == 0 }
		mends = append(mends, cut(func(a, b netip.Addr) bool {
			return in(a) != in(b) && (isController(a) && isController(b) || torn && isController(a) != isController(b))
		}))
		t0 := now()
		if time.Sleep(hold); len(group) > spare() {
			add(&rec.Outages, Span{t0, now()})
		}
	case "mesh", "flap":
		for t0 := now(); now() < t0+hold; {
			pairs := map[[2]netip.Addr]bool{}
			for range 1 + n.IntN(2*len(seats)) {
				pairs[[2]netip.Addr{pick(n.Rand, seats...).ip, pick(n.Rand, seats...).ip}] = true
			}
			heal := cut(func(a, b netip.Addr) bool { return pairs[[2]netip.Addr{a, b}] })
			if time.Sleep(time.Duration(n.IntN(900)) * time.Millisecond); what == "mesh" {
				time.Sleep(hold)
			}
			heal()
		}
	default:
		down := 0
		for i, fault := range faults {
			memories = append(memories, watchMemory(victims[i], fault))
			if mends = append(mends, n.strike(fault, victims[i])); !strings.HasPrefix(fault, "lie=") && fault != "clock" && fault != "pardon" && fault != "move" && !slices.Contains([]string{"clientless", "partial", "flappy", "lossy", "laggy", "stutter", "full", "trip", "wipe-trip"}, fault) {
				down++
			}
		}
		t0 := now()
		if time.Sleep(hold); down > spare() {
			add(&rec.Outages, Span{t0, now()})
		} else if len(faults) <= spare() && !lull.Load() {
			await("progress beside the faults", progress(now()))
		}
	}
	for _, mend := range mends {
		mend()
	}
	n.lying, e.Mended = nil, now()
	if !*timed && *asides && n.IntN(4) == 0 {
		time.Sleep(time.Duration(n.IntN(400)) * time.Millisecond)
		n.aftershock()
	}
	for i, fault := range faults {
		switch fault {
		case "replace":
			n.replace(victims[i])
		case "pardon":
			n.pardon(victims[i])
		case "move":
			n.move(victims[i])
		}
	}
	udpLoss.Store(0)
	tcpLoss.Store(0)
	await("all vote", n.allVote)
	for _, record := range memories {
		record()
	}
	lull.Store(false)
	since := now()
	await("progress", progress(since))
	var waiting error
	await("every party is served", func() error {
		err := served(since)
		if err != nil {
			waiting = err
		}
		return err
	})
	if since > e.Mended+4*time.Second || now() > since+2500*time.Millisecond {
		logf("   all voted %.1f s after the mend; %.1f s later: %v", (since - e.Mended).Seconds(), (now() - since).Seconds(), waiting)
	}
	e.Ended = now()
}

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

func (n *nemesis) strike(fault string, s *seat) (mend func()) {
	ip := s.ip
	reboot := func() { get(0, errors.Join(os.RemoveAll("run/"+s.name), os.RemoveAll(s.data()+"/voucher"))) }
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
		if *lab && s.program == "" {
			s.order("crash", "")
		}
		s.end(syscall.SIGKILL)
		reboot()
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
			reboot()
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

func (n *nemesis) allVote() error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	convictions, _, err := n.desk.Accusations(ctx)
	if err != nil {
		return err
	}
	for _, c := range convictions {
		if i := slices.Index(names(seats), c.Controller); i >= 0 && !c.Pardoned {
			add(&rec.Blamed, c.Controller+" is convicted: "+c.What)
			logf("   %s is convicted: %s", c.Controller, c.What)
			pick(n.Rand, n.replace, n.pardon)(seats[i])
			return errors.New("one was convicted")
		}
	}
	for _, s := range seats {
		if status, err := n.desk.Controller(ctx, s.name); err != nil {
			return err
		} else if status.Phase != "voting" || status.Stale {
			return fmt.Errorf("%s is %s (stale %v): %s", s.name, status.Phase, status.Stale, status.Why)
		}
	}
	return nil
}

func progress(since moment) func() error {
	return func() error {
		mu.Lock()
		defer mu.Unlock()
		for i := len(rec.Updates) - 1; i >= 0 && rec.Updates[i].Issued > since; i-- {
			if rec.Updates[i].Certified != never {
				return nil
			}
		}
		return errors.New("no update is certified")
	}
}

// served says who still waits: every reader and watcher is to be fresh, every application to have saved, and every older flow to be certified.
func served(since moment) error {
	for _, r := range readers {
		if moment(r.lastFresh.Load()) < since {
			return fmt.Errorf("%s has no fresh answer", r.name)
		}
	}
	for i := range watchFresh {
		if moment(watchFresh[i].Load()) < since {
			return fmt.Errorf("watcher %d is not fresh", i)
		}
	}
	for _, a := range apps {
		if moment(a.lastSaved.Load()) < since {
			return fmt.Errorf("%s has saved nothing", a.name)
		}
	}
	mu.Lock()
	defer mu.Unlock()
	for _, d := range devices {
		for i := range d.pending {
			if u := rec.Updates[i]; u.Issued < since {
				return fmt.Errorf("s%d waits for %+v (link: %v); its last problem: %s", d.id, u, u.Object < len(rec.Links), d.last)
			}
		}
	}
	return nil
}
