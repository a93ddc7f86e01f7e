package blackbox

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cairn-sdn/cairn/client"
)

// An episode is written as its faults with + between. Each strikes another controller, and the first often the leader.
// Three that are no lies leave no quorum, and three that are "lose" take a recovery.
var (
	plainFaults = strings.Fields("kill stop pause wipe damage rollback reimage replace")
	labFaults   = strings.Fields("power cut")
	lies        = strings.Fields(`slow:2000 creep hoard censor tease dark rush outrun shuffle postdate cram freeze equivocate forge replay swamp echo stuff partial
		rival gaps phantom behind starve lavish withhold grab disown mute pad flood accuse bad-snapshot bad-route stale-read`)
)

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func drawEpisode(rng *rand.Rand) string {
	kinds, outages := [][]string{plainFaults}, []string{"kill", "pause"}
	if !*plain {
		kinds, outages = [][]string{slices.Concat(plainFaults, labFaults), lies}, append(outages, labFaults...)
	}
	faults := []string{pick(rng, pick(rng, kinds)), pick(rng, pick(rng, kinds))}
	switch luck := rng.IntN(20); {
	case luck == 0:
		faults = []string{"lose", "lose", "lose"}
	case luck <= 5:
		faults = faults[:rng.IntN(3)]
		faults = append(faults, slices.Repeat([]string{pick(rng, outages)}, pick(rng, []int{3, 7 - len(faults)}))...)
	}
	return strings.Join(faults, "+")
}

// nemesis brings the faults, and is the operator who mends them.
type nemesis struct {
	*cluster
	fleet *fleet
	rng   *rand.Rand
	desk  *client.Client
	// lying are those who lie in this episode.
	lying []*seat
	// shocked has the times of its aftershocks.
	shocked []moment
}

func (n *nemesis) play(what string, hold time.Duration) {
	faults, victims := strings.Split(what, "+"), n.victims()
	for i, fault := range faults {
		if fault == "rollback" || fault == "reimage" {
			n.image(victims[i])
		}
	}
	n.awaitProgress()
	loss := pick(n.rng, []int32{0, 1, 1, 2, 20})
	if *latency {
		loss = min(loss, 1)
	}
	n.fleet.lossPercent.Store(loss)
	e := episode{span{now(), never}, fmt.Sprintf("%s of %v, with %d%% loss", what, names(victims[:len(faults)]), loss)}
	defer func() { add(n.record, &n.Episodes, e) }()

	var mends []func()
	for i, fault := range faults {
		mends = append(mends, n.strike(fault, victims[i]))
	}
	struck := now()
	if !*latency {
		n.fleet.restart(n.rng.IntN(len(n.Network.LinksAt)), n.rng.IntN(2) == 0)
	}
	if n.rng.IntN(4) == 0 {
		n.mirror.end(syscall.SIGKILL)
		mends = append(mends, n.startMirror)
	}
	outage := len(faults)-len(n.lying) > 2
	if time.Sleep(hold); outage {
		add(n.record, &n.Outages, span{struck, now()})
	} else {
		n.awaitProgress()
		n.awaitConvictions(faults, victims)
	}
	for _, mend := range mends {
		mend()
	}
	if n.lying = nil; faults[0] == "lose" {
		n.recover(victims[:3])
	}
	if n.aftershock(); outage {
		n.awaitQuorum(e.Began, len(faults) == len(n.seats))
	}
	for i, fault := range faults {
		if fault == "replace" {
			n.replace(victims[i])
		}
	}
	n.await(n.allVote)
	if len(n.shocked) > 0 { // Those that were spared may have had no view yet.
		n.awaitQuorum(n.shocked[0], true)
		n.shocked = nil
	}
	e.Ended = now()
}

// awaitQuorum records a lapse, once five controllers say that they vote.
func (n *nemesis) awaitQuorum(since moment, blackout bool) {
	n.await(func() error {
		ctx, cancel := context.WithTimeout(n.t.Context(), 10*time.Second)
		defer cancel()
		voting := 0
		for _, s := range n.seats {
			if s.process == nil || s.doomed.Load() {
				continue
			}
			if status, err := n.desk.Controller(ctx, s.name); err == nil && status.Phase == "voting" {
				if voting++; voting == 5 {
					return nil
				}
			}
		}
		return fmt.Errorf("only %d vote", voting)
	})
	lapse := span{since, now()}
	if add(n.record, &n.Lapses, lapse); blackout {
		add(n.record, &n.Blackouts, lapse)
	}
}

func names(seats []*seat) (all []string) {
	for _, s := range seats {
		all = append(all, s.name)
	}
	return all
}

func (n *nemesis) victims() []*seat {
	order := slices.Clone(n.seats[:])
	n.rng.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	status, _ := n.desk.Controller(n.t.Context(), order[0].name) // Without it the leader is struck only by chance.
	if i := slices.Index(names(order), status.GetLeader()); n.rng.IntN(3) > 0 && i > 0 {
		order[0], order[i] = order[i], order[0]
	}
	return order
}

func (n *nemesis) strike(fault string, s *seat) (mend func()) {
	data := n.path("t", s.name, "data")
	switch fault {
	case "kill":
		s.end(syscall.SIGKILL)
	case "stop":
		s.end(syscall.SIGTERM)
	case "power":
		s.order("crash", "")
		s.end(syscall.SIGKILL)
		n.reboot(s)
	case "wipe":
		s.end(syscall.SIGKILL)
		n.must(os.RemoveAll(data))
	case "damage":
		s.end(syscall.SIGKILL)
		logs := slices.DeleteFunc(get(os.ReadDir(data)), func(e os.DirEntry) bool { return !strings.HasSuffix(e.Name(), ".wal") })
		log := get(os.OpenFile(data+"/"+logs[len(logs)-1].Name(), os.O_WRONLY, 0))
		get(log.WriteAt([]byte("damage"), 100))
		n.must(log.Close())
	case "rollback", "reimage":
		s.end(syscall.SIGKILL)
		n.must(errors.Join(os.RemoveAll(data), os.Rename(data+".image", data)))
		if fault == "reimage" {
			n.reboot(s)
		}
	case "replace", "lose":
		s.end(syscall.SIGKILL)
		return func() {}
	case "pause":
		n.pause(s)
		return func() { n.must(s.Signal(syscall.SIGCONT)) }
	case "cut":
		s.order("isolate", "")
		return func() { s.order("heal", "") }
	default:
		add(n.record, &n.Liars, s.name)
		n.lying = append(n.lying, s)
		for _, fellow := range n.lying {
			fellow.order("fellows", "", names(n.lying)...)
		}
		s.order("lie", fault, names(n.lying)...)
		return func() { s.order("honest", "") }
	}
	return func() { n.start(s) }
}

// pause returns once every thread has stopped.
func (n *nemesis) pause(s *seat) {
	n.must(s.Signal(syscall.SIGSTOP))
	n.await(func() error {
		for _, thread := range get(os.ReadDir(fmt.Sprintf("/proc/%d/task", s.Pid))) {
			if state, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/stat", s.Pid, thread.Name())); !strings.Contains(string(state), ") T ") {
				return fmt.Errorf("%s still runs", s.name)
			}
		}
		return nil
	})
}

// image copies a running controller's folder, as a volume's snapshot would.
func (n *nemesis) image(s *seat) {
	data := n.path("t", s.name, "data")
	n.pause(s)
	n.must(errors.Join(os.CopyFS(data+".image", os.DirFS(data)), s.Signal(syscall.SIGCONT)))
}

// reboot takes away what holds only until a machine boots again.
func (n *nemesis) reboot(s *seat) {
	n.must(errors.Join(os.RemoveAll(n.path("run", s.name)), os.RemoveAll(n.path("t", s.name, "data/voucher"))))
}

// aftershock sometimes kills and restarts any number of controllers, just as some rejoin or the members change.
func (n *nemesis) aftershock() {
	delay, struck := time.Duration(n.rng.IntN(300))*time.Millisecond, n.rng.Perm(len(n.seats))[:pick(n.rng, []int{0, 0, 0, 1, 3, 7})]
	if *latency || *episodes == 0 {
		return
	}
	time.Sleep(delay)
	struck = slices.DeleteFunc(struck, func(i int) bool { return n.seats[i].process == nil || n.seats[i].doomed.Load() })
	began := now()
	for _, i := range struck {
		n.seats[i].end(syscall.SIGKILL)
	}
	for _, i := range struck {
		n.start(n.seats[i])
	}
	if len(struck) > 0 {
		n.shocked = append(n.shocked, began)
	}
}

// vacate gives a seat to a controller that has only its key so far.
func (n *nemesis) vacate(s *seat) {
	place := n.nameNext(s)
	s.process = nil
	n.must(n.try("cairnctl keygen controller %s t/%[1]s %s", s.name, place))
}

// recover follows the manual's steps for a site that is lost for good. With four survivors it must lose nothing.
func (n *nemesis) recover(lost []*seat) {
	order, edits := "recovery-"+lost[0].name, "--remove "+strings.Join(names(lost), ",")
	for _, s := range lost {
		n.vacate(s)
		edits += fmt.Sprintf(" --add t/%s/%[1]s.pub", s.name)
	}
	began := now()
	n.await(func() error { return n.try("cairnctl recover draft --mirror= %s %s", order, edits) })
	n.sign("recover", order)
	for _, s := range lost {
		n.must(n.try("cairnctl join t/%s t/plan %s/trust", s.name, order))
		n.start(s)
	}
	n.await(func() error { return n.try("cairnctl recover apply %s", order) })
	n.awaitProgress()
	add(n.record, &n.Recoveries, span{began, now()})
}

// replace follows the manual's steps for an eviction.
func (n *nemesis) replace(s *seat) {
	old := *s
	n.vacate(s)
	n.changePlan("evict-"+old.name, fmt.Sprintf("--remove-controller %s --add t/%s/%[2]s.pub", old.name, s.name), n.aftershock)
	n.await(func() error { // Each read brings the desk's trust file up to date.
		_ = n.try("cairnctl accusations")
		return n.try("cairnctl join t/%s t/plan t/trust", s.name)
	})
	n.start(s)
	old.end(syscall.SIGKILL)
}

// allVote replaces those who are convicted, and says who does not vote yet.
func (n *nemesis) allVote() error {
	ctx, cancel := context.WithTimeout(n.t.Context(), 10*time.Second)
	defer cancel()
	convictions, _, err := n.desk.Accusations(ctx)
	if err != nil {
		return err
	}
	for _, conviction := range convictions {
		if i := slices.Index(names(n.seats[:]), conviction.Controller); i >= 0 {
			add(n.record, &n.Blamed, conviction.Controller+" is convicted: "+conviction.What)
			n.replace(n.seats[i])
		}
	}
	for _, s := range n.seats {
		if status, err := n.desk.Controller(ctx, s.name); err != nil {
			return err
		} else if status.Phase != "voting" {
			return fmt.Errorf("%s is %s: %s", s.name, status.Phase, status.Why)
		}
	}
	return nil
}

// awaitConvictions waits until each forgery and replay is attributed.
func (n *nemesis) awaitConvictions(faults []string, victims []*seat) {
	n.await(func() error {
		convictions, _, err := n.desk.Accusations(n.t.Context())
		for i, fault := range faults {
			convicts := func(a *client.Accusation) bool { return a.Controller == victims[i].name }
			if (fault == "forge" || fault == "replay") && !slices.ContainsFunc(convictions, convicts) {
				return errors.Join(err, fmt.Errorf("%s is not convicted for %s", victims[i].name, fault))
			}
		}
		return nil
	})
}

// awaitProgress waits until a new update and a new write are saved.
func (n *nemesis) awaitProgress() {
	since := now()
	n.await(func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		first, _ := slices.BinarySearchFunc(n.Updates, since, func(u update, at moment) int { return int(u.Issued - at) })
		if !slices.ContainsFunc(n.Updates[first:], func(u update) bool { return u.Certified != never }) {
			return errors.New("no update is certified")
		}
		if !slices.ContainsFunc(n.Writes, func(w write) bool { return w.Began > since && w.Outcome == saved }) {
			return errors.New("no write is saved")
		}
		return nil
	})
}
