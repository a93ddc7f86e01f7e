package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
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

func spare() int { return len(seats) - (len(seats)+faulty()+2)/2 }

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
			await("all vote after an image", n.allVote) // It is old only once the controller has voted again.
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
	e, busy := Episode{Span: Span{now(), never}, Mended: never}, busyShare()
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
	case "upgrade":
		n.upgrade(victims, hold)
	case "powercut":
		n.powerCut(hold, twist == "recover")
	case "none":
		e.Tolerated = true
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
			await("a look at the mute links", func() error {
				if q := n.desk.ask(context.Background(), rand.New(rand.NewPCG(*seed, 0)), &Read{Kind: "network", Linearizable: true}); q.Err != "" {
					return errors.New(q.Err)
				}
				return nil
			})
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
		e.Tolerated = len(faults) <= spare()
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
	for i, fault := range faults { // These come first, since their victims are dead, and a move waits until all vote.
		if fault == "replace" {
			n.replace(victims[i])
		}
	}
	for i, fault := range faults {
		switch fault {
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
	e.Ended, e.Busy = now(), busy()
}
