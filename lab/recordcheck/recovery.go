package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

var twists = []string{"", "", "/crash", "/hand", "/fewer", "/ghosts", "/crash/ghosts", "/epoch", "/twice", "/trip", "/wipe", "/inplace", "/rekey", "/absent"}

// order is one recovery, as the manual has it.
type order struct {
	dir, flags        string
	kept, lost, heirs []*seat
}

// newOrder makes the keys of so many new controllers.
func newOrder(kept, lost []*seat, heirs int, flags string, inPlace bool) *order {
	o := &order{dir: fmt.Sprint("recovery", serial.Add(1)), kept: kept, lost: lost, flags: flags + " --remove " + strings.Join(names(lost), ",")}
	for _, old := range lost[:heirs] {
		s := old.heir(inPlace)
		o.heirs, o.flags = append(o.heirs, s), o.flags+fmt.Sprintf(" --add t/%s/%[1]s.pub", s.name)
	}
	return o
}

func (o *order) sealByHand() {
	text := get(ctl("recover begin %s", o.dir))
	_, name, _ := strings.Cut(text, "--for ")
	for _, s := range o.kept {
		s.end(syscall.SIGTERM)
		evidence := fmt.Sprintf("%s-%s.sealed", o.dir, s.name)
		get(0, try("recover seal t/%s %s --for %s", s.name, evidence, strings.Trim(strings.Fields(name)[0], "'.,")))
		o.flags += " " + evidence
	}
}

// prepare drafts and signs the order, and starts its new controllers.
func (o *order) prepare() {
	logf("   %s%s", o.dir, o.flags)
	await("recover draft", func() error {
		err := try("recover draft %s%s", o.dir, o.flags)
		if err != nil && strings.Contains(err.Error(), "--accept-loss") && !strings.Contains(o.flags, "--accept-loss") {
			add(&rec.Alarms, "draft wants a loss: "+err.Error())
			o.flags += " --accept-loss"
		}
		return err
	})
	await("recover sign", func() error { return sign("recover", o.dir) })
	for _, s := range o.heirs {
		get(0, try("join t/%s t/plan %s/trust", s.name, o.dir))
		s.start()
	}
}

func (o *order) apply() {
	await("recover apply", func() error { return try("recover apply %s", o.dir) })
}

func startAll(all []*seat) {
	for _, s := range all {
		s.start()
	}
}

func killAll(all []*seat) {
	for _, s := range all {
		s.end(syscall.SIGKILL)
	}
}

// recover loses more controllers than may fail. For a loss, the survivors are first cut off for a while, so that they lack saved versions.
func (n *nemesis) recover(victims []*seat, lossy bool, hold time.Duration, twists []string) {
	lost, flags := victims[:spare()+1+n.IntN(2)*min(1, faulty()-1)], ""
	if lossy {
		defer n.freezeKeys()()
		lost, flags = victims[:len(victims)-1-n.IntN(faulty())], " --accept-loss"+pick(n.Rand, "", "", " m0/archive")
	}
	heal := func() {}
	if newEpoch := slices.Contains(twists, "epoch"); lossy || newEpoch {
		behind := victims[max(len(lost), len(victims)-spare()):]
		heal = cut(func(a, b netip.Addr) bool {
			return among(behind, a) != among(behind, b) && isController(a) && isController(b)
		})
		if time.Sleep(time.Second + hold/3); newEpoch {
			n.newOperator()
			time.Sleep(hold / 6)
		}
		if lossy && slices.Contains(twists, "rekey") {
			defer n.loseKeys()()
		}
	}
	if slices.Contains(twists, "ghosts") && n.IntN(2) == 0 {
		logf("   the lost ones are only paused")
		for _, s := range lost {
			_ = s.Signal(syscall.SIGSTOP)
		}
	} else {
		killAll(lost)
	}
	heal()
	t0 := now()
	time.Sleep(time.Second + hold/2)
	add(&rec.Outages, Span{t0, now()})
	n.carryOut(victims[len(lost):], lost, flags, twists...)
}

// loseKeys gives a switch and an application new keys, which a loss is about to take back. Neither restarts when their cards are added again.
func (n *nemesis) loseKeys() (again func()) {
	d, a := pick(n.Rand, devices...), pick(n.Rand, apps...)
	await("a switch's key", func() error { return rekeySwitch(d) })
	await("an application's key", func() error { return rekeyApp(a) })
	time.Sleep(2 * time.Second)
	return func() {
		for _, card := range []string{d.card, a.card} {
			logf("   %s again: %v", card, change("rekey", "--add "+card))
		}
	}
}

// carryOut recovers a cluster that has no quorum.
func (n *nemesis) carryOut(kept, lost []*seat, flags string, twists ...string) {
	var absent []*seat
	if slices.Contains(twists, "absent") {
		absent, lost = lost[:1], lost[1:]
		killAll(absent)
	}
	heirs := len(lost)
	if slices.Contains(twists, "fewer") {
		heirs = max(0, 4-len(kept))
	}
	func() {
		deskMu.Lock()
		defer deskMu.Unlock()
		if slices.Contains(twists, "twice") { // The new controllers are lost too, before the first block.
			o := newOrder(kept, lost, len(lost), flags, false)
			o.prepare()
			killAll(o.heirs)
			o.apply()
			killAll(lost)
			lost, flags = o.heirs, " --accept-loss"
		}
		o, byHand := newOrder(kept, lost, heirs, flags, slices.Contains(twists, "inplace")), slices.Contains(twists, "hand")
		if byHand {
			o.sealByHand()
		}
		o.prepare()
		seats = slices.Concat(kept, o.heirs)
		if byHand {
			for _, s := range kept {
				get(0, try("recover apply %s t/%s", o.dir, s.name))
				s.start()
				time.Sleep(time.Duration(n.IntN(2500)) * time.Millisecond)
			}
		}
		if slices.Contains(twists, "crash") {
			calm := n.churn(seats)
			time.AfterFunc(time.Duration(1000+n.IntN(5000))*time.Millisecond, calm)
			defer time.Sleep(7 * time.Second)
		}
		if slices.Contains(twists, "trip") {
			mend, mended := n.trip(kept[0]), make(chan bool)
			time.AfterFunc(10*time.Second, func() { mend(); close(mended) })
			defer func() { <-mended }()
		}
		if !byHand && absent != nil { // The command fails for want of that one.
			await("recover apply", func() error { _ = try("recover apply %s --timeout 5s", o.dir); return n.allVote() })
		} else if !byHand {
			o.apply()
		}
		if slices.Contains(twists, "wipe") && len(kept) > 1 {
			s := pick(n.Rand, seats...)
			logf("   %s is wiped", s.name)
			n.strike("wipe", s)()
		}
	}()
	logf("   applied")
	await("all vote after a recovery", n.allVote)
	if absent != nil && n.IntN(2) == 0 {
		n.newOperator()
	}
	seats = append(seats, absent...)
	startAll(absent)
	if slices.Contains(twists, "ghosts") {
		logf("   %v return", names(lost))
		for _, s := range lost {
			if !s.up() {
				s.start()
			}
			s.doomed.Store(true)
			_ = s.Signal(syscall.SIGCONT)
		}
		time.Sleep(5 * time.Second)
	}
	killAll(lost)
	for _, s := range lost {
		os.RemoveAll(s.data())
	}
	for _, old := range lost[heirs:] {
		n.addOne(old.site)
		await("all vote after an addition", n.allVote)
	}
}

// newOperator begins an epoch with the same controllers, by giving the third operator a new key.
func (n *nemesis) newOperator() {
	dir := fmt.Sprint("keys/", serial.Add(1))
	get(0, try("keygen operator operator3 %s", dir))
	await("the plan", func() error {
		text, err := ctl("plan show")
		if err == nil {
			n.members("operator", fmt.Sprintf("--remove-key %s --add %s/operator3.pub", thirdOperator.FindStringSubmatch(text)[1], dir))
		}
		return err
	})
}

var thirdOperator = regexp.MustCompile(`(?s).*(operator:\S+)`)

func (n *nemesis) addOne(site int) {
	s := fresh(site)
	n.members("add", fmt.Sprintf("--add t/%s/%[1]s.pub", s.name))
	seats = append(seats, s)
	join(s)
}

// withdraw seals all survivors but one for an order, and takes that back. The lost controllers return before or after.
func (n *nemesis) withdraw(victims []*seat, hold time.Duration) {
	lost := victims[:spare()+1]
	kept := victims[len(lost):]
	killAll(lost)
	time.Sleep(time.Second + hold/4)
	deskMu.Lock()
	defer deskMu.Unlock()
	o := newOrder(kept, lost, len(lost), pick(n.Rand, "", " --accept-loss"), false)
	o.prepare()
	absent := kept[:1+n.IntN(len(kept)-1)]
	if killAll(absent); try("recover apply %s --timeout 5s", o.dir) == nil {
		add(&rec.Alarms, o.dir+" is applied without a survivor")
	}
	startAll(absent)
	early := n.IntN(2) == 0
	if logf("   %v are not sealed; the lost ones return first: %v", names(absent), early); early {
		startAll(lost)
	}
	time.Sleep(hold / 2)
	await("recover withdraw", func() error { return try("recover withdraw %s --key t/operators/operator2.key", o.dir) })
	if !early {
		startAll(lost)
	}
	time.Sleep(hold / 2)
	killAll(o.heirs)
}

// race has the lost controllers return while an order is applied. The order must then be either finished or withdrawn.
func (n *nemesis) race(victims []*seat, hold time.Duration) {
	lost := victims[:spare()+1+n.IntN(faulty())]
	kept := victims[len(lost):]
	killAll(lost)
	time.Sleep(time.Second + hold/4)
	deskMu.Lock()
	defer deskMu.Unlock()
	o := newOrder(kept, lost, len(lost), "", false)
	o.prepare()
	startAll(lost)
	time.Sleep(time.Duration(n.IntN(1200)) * time.Millisecond)
	losers := o.heirs
	await("an order's end", func() error {
		err := try("recover apply %s --timeout 10s", o.dir)
		if err == nil {
			losers, seats = lost, slices.Concat(kept, o.heirs)
		} else if refusal := try("recover withdraw %s --timeout 10s --key t/operators/operator2.key", o.dir); refusal != nil {
			return errors.Join(err, refusal)
		}
		return nil
	})
	logf("   %v have lost the race", names(losers))
	for _, s := range losers {
		s.doomed.Store(true)
	}
	time.Sleep(hold)
	killAll(losers)
}

// ashes loses every disk, and goes on from a backup that is older than some changes of epoch.
func (n *nemesis) ashes(victims []*seat, hold time.Duration, steps []string) {
	defer n.freezeKeys()()
	await("a backup", func() error { return try("backup t/%s %s.bak", pick(n.Rand, victims...).name, victims[0].name) })
	time.Sleep(time.Second + hold/2)
	n.changeEpochs(victims[0], steps)
	victims = append(victims[:1:1], without(victims[0])...)
	killAll(victims)
	n.strike("restore", victims[0])()
	time.Sleep(2 * time.Second)
	n.carryOut(victims[:1], victims[1:], " --accept-loss "+victims[0].name+".bak"+pick(n.Rand, "", " m0/archive"))
}

// rewind puts more controllers than may fail back on old disks, and replaces them.
func (n *nemesis) rewind(victims []*seat, hold time.Duration) {
	lost := victims[:spare()+1]
	for _, s := range lost {
		s.image(s.data())
	}
	time.Sleep(time.Second + hold/2)
	killAll(lost)
	t0 := now()
	for _, s := range lost {
		n.strike(pick(n.Rand, "rollback", "reimage"), s)()
	}
	time.Sleep(4 * time.Second)
	add(&rec.Outages, Span{t0, now()})
	n.carryOut(victims[len(lost):], lost, "")
}

// sleep cuts a mirror, the readers and a quarter of the switches off while the members change several times.
func (n *nemesis) sleep(stays *seat, steps []string) {
	asleep := map[netip.Addr]bool{mirrors[1].ip: true}
	for _, last := range []byte{2, 3, 20, 22} {
		asleep[netip.AddrFrom4([4]byte{10, 8, 0, last})] = true
	}
	for _, d := range devices[:len(devices)/4] {
		asleep[d.ip()] = true
	}
	island.Store(&asleep)
	defer island.Store(nil)
	defer cut(func(a, b netip.Addr) bool { return asleep[a] && isController(b) || asleep[b] && isController(a) })()
	n.changeEpochs(stays, steps)
}

// changeEpochs begins an epoch for each step. One member stays throughout.
func (n *nemesis) changeEpochs(stays *seat, steps []string) {
	for _, step := range steps {
		victims := without(stays)
		n.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
		switch step {
		case "recover", "loss":
			n.recover(append(victims, stays), step == "loss", time.Second, nil)
		case "":
		case "pardon":
			n.pardon(stays)
		case "move":
			n.move(stays)
		case "epoch":
			n.newOperator()
		case "replace":
			victims[0].doomed.Store(true)
			n.replace(victims[0])
		default:
			panic(errors.New("no such step: " + step))
		}
		await("all vote", n.allVote)
	}
}

func without(one *seat) []*seat {
	return slices.DeleteFunc(slices.Clone(seats), func(s *seat) bool { return s == one })
}

// freezeKeys keeps the operator from replacing keys, since a loss would take that back.
func (n *nemesis) freezeKeys() (thaw func()) {
	if n.frozen {
		return func() {}
	}
	busy.Lock()
	n.frozen = true
	return func() { n.frozen = false; busy.Unlock() }
}
