package storm

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// round makes faults, and keeps what mends them.
type round struct {
	*storm
	// dice are the present fault's own, so that the number of flows in a bridge has no say in the later ones.
	dice  *rand.Rand
	held  map[string]bool
	mends []func()
}

// fault returns what it hit, or nothing if another has that already.
type fault struct {
	name   string
	weight int
	make   func(*round) string
}

var faults = []fault{
	{"lose flows", 5, (*round).loseFlows}, {"fill a table", 2, (*round).fillTable}, {"reload", 2, (*round).reload},
	{"replug", 2, (*round).replug}, {"swap through the agent", 2, (*round).swap}, {"swap by hand", 1, (*round).swapByHand},
	{"cut", 4, (*round).cut}, {"drain", 1, (*round).drain}, {"change the plan", 5, (*round).change},
	{"stop an agent", 2, (*round).stopAgent}, {"pause an agent", 1, (*round).pauseAgent},
	{"restart a daemon", 2, (*round).restartDaemon}, {"restart a database", 1, (*round).restartDatabase}, {"lose the quorum", 1, (*round).loseQuorum},
}

// hold notes how to mend a thing, unless it is broken already.
func (r *round) hold(thing string, mend func()) bool {
	if r.held[thing] {
		return false
	}
	r.held[thing], r.mends = true, append(r.mends, func() {
		mend()
		r.note("mended " + thing)
	})
	return true
}

// anySwitch prefers those at which services start and end.
func (r *round) anySwitch() string {
	return pick(r.dice, append([]string{"w", "w", "e"}, switches...)...)
}

func (r *round) pause(sw string) bool {
	if !r.hold("the agent of "+sw, func() { r.check(r.Signal(sw, syscall.SIGCONT)) }) {
		return false
	}
	r.check(r.Signal(sw, syscall.SIGSTOP))
	return true
}

// unwatched mostly keeps an agent from undoing a fault at once.
func (r *round) unwatched(sw string) string {
	if r.dice.IntN(3) > 0 && r.pause(sw) {
		return sw + ", with its agent paused,"
	}
	return sw
}

func (r *round) restoreLater(sw string) {
	r.hold("the operator's flows at "+sw, func() { r.restore(sw) })
}

// loseFlows takes most from one table, so that packets get far enough to meet the loss.
func (r *round) loseFlows() string {
	const allTables = 0xff
	sw, bridge, table := r.anySwitch(), pick(r.dice, ovs.Bridge, ovs.Bridge, ovs.Bridge, ovs.IngressBridge, ovs.WaypointBridge), 0
	hit := r.unwatched(sw)
	if bridge == ovs.Bridge {
		table = pick(r.dice, int(pipeline.Claim), r.dice.IntN(len(pipeline.Stages)), r.dice.IntN(len(pipeline.Stages)))
	} else {
		r.restoreLater(sw)
	}
	share, elsewhere := pick(r.dice, 0.1, 0.25, 0.5), pick(r.dice, 0, 0.003, 0.03)
	groups, meters := r.dice.IntN(20) == 0, r.dice.IntN(20) == 0
	conn, err := r.Bridges[sw].Connect(bridge)
	r.check(err)
	defer conn.Close()
	flows, err := conn.List(allTables, nil)
	var lost []openflow.Change
	for _, f := range flows {
		if r.dice.Float64() < elsewhere || int(f.Table) == table && r.dice.Float64() < share {
			lost = append(lost, openflow.Change{Flow: f, Remove: true})
		}
	}
	r.check(cmp.Or(err, conn.Apply(lost)))
	r.locked(func() { r.tally["flows deleted"] += len(lost) })
	for command, is := range map[string]bool{"del-groups": groups, "del-meters": meters} {
		if is {
			r.ofctl(sw, command+" "+bridge)
		}
	}
	return fmt.Sprintf("%s %s: %d of %d, most in table %d; groups %t, meters %t", hit, bridge, len(lost), len(flows), table, groups, meters)
}

func (r *round) ofctl(sw, line string) string {
	text, err := r.Bridges[sw].Flows(r.Context(), "%s", line)
	r.check(err)
	return text
}

func (r *round) vsctl(sw, format string, args ...any) {
	r.check(r.Bridges[sw].Change(r.Context(), fmt.Sprintf(format, args...)))
}

func (r *round) fillTable() string {
	sw, room := r.anySwitch(), pick(r.dice, -8, -2, 0, 0, 1, 3)
	table := int(pick(r.dice, pipeline.Admit, pipeline.Sort, pipeline.Claim, pipeline.Claim, pipeline.Start, pipeline.Arrive, pipeline.Choose, pipeline.Backup, pipeline.Send))
	if !r.hold("the tables of "+sw, func() { r.vsctl(sw, "clear Bridge %s flow_tables", ovs.Bridge) }) {
		return ""
	}
	limit := max(strings.Count(r.ofctl(sw, fmt.Sprintf("dump-flows %s table=%d", ovs.Bridge, table)), "actions=")+room, 1)
	r.vsctl(sw, "-- --id=@t create Flow_Table flow_limit=%d overflow_policy=%s -- set Bridge %s flow_tables=%d=@t", limit, pick(r.dice, "refuse", "refuse", "evict"), ovs.Bridge, table)
	return fmt.Sprintf("%s table %d, with room for %d", sw, table, room)
}

// reload has replace-flows delete all of a bridge's flows. The operator's come back at once, or at the mending.
func (r *round) reload() string {
	sw, bridge := r.anySwitch(), pick(r.dice, append([]string{ovs.Bridge, ovs.Bridge}, operatorsBridges...)...)
	hit := r.unwatched(sw)
	r.check(r.Bridges[sw].Reload(r.Context(), bridge))
	if r.dice.IntN(2) == 0 {
		r.restore(sw)
	} else {
		r.restoreLater(sw)
	}
	return hit + " " + bridge
}

// takePorts picks ports, which are adopted again at the mending.
func (r *round) takePorts(sw string, among map[string]ovs.Use, count int) []string {
	ports := slices.DeleteFunc(slices.Sorted(maps.Keys(among)), func(port string) bool { return r.held[sw+"."+port] })
	if r.dice.Shuffle(len(ports), func(i, j int) { ports[i], ports[j] = ports[j], ports[i] }); len(ports) < count {
		return nil
	}
	for _, port := range ports[:count] {
		r.hold(sw+"."+port, func() { r.adopt(sw, port) })
	}
	return ports[:count]
}

func (r *round) uses(sw string) map[string]ovs.Use {
	uses := r.Planned(sw)
	maps.Copy(uses, adopted[sw])
	return uses
}

func (r *round) adopt(sw, port string) {
	r.check(r.Adopt(r.Context(), sw, map[string]ovs.Use{port: r.uses(sw)[port]}))
}

// byHand deletes ports with ovs-vsctl, and adds them in the other order.
func (r *round) byHand(sw string, among map[string]ovs.Use, count int) string {
	ports := r.takePorts(sw, among, count)
	if ports == nil {
		return ""
	}
	hit, began := r.unwatched(sw), time.Now()
	r.vsctl(sw, "del-port %s", strings.Join(ports, " -- del-port "))
	time.Sleep(pick(r.dice, 0, 0, 100*time.Millisecond))
	for _, port := range slices.Backward(ports) {
		r.vsctl(sw, "add-port %s %s", ovs.Bridge, port)
	}
	for _, port := range ports {
		r.handled = append(r.handled, handling{end{port: sw + "." + port}, began, time.Now()})
	}
	return fmt.Sprint(hit, " ", ports)
}

func (r *round) replug() string {
	sw := r.anySwitch()
	return r.byHand(sw, r.uses(sw), 1)
}

func (r *round) swapByHand() string {
	sw := pick(r.dice, "w", "e")
	return r.byHand(sw, adopted[sw], 2)
}

// swap releases two ports, and adopts them in the other order, so that they exchange their numbers in the datapath.
func (r *round) swap() string {
	sw := pick(r.dice, "w", "w", "e", "e", "f1", "f2")
	ports := r.takePorts(sw, pick(r.dice, adopted[sw], r.uses(sw)), 2)
	if ports == nil {
		return ""
	}
	hit := r.unwatched(sw)
	for _, port := range ports {
		r.check(r.Switch(sw).Release(r.Context(), port))
	}
	r.adopt(sw, ports[1])
	if r.dice.IntN(2) == 0 {
		r.adopt(sw, ports[0])
	}
	return fmt.Sprint(hit, " ", ports)
}

func (r *round) cut() string {
	link := pick(r.dice, r.Network.Links...)
	port, kind := link.Ends()[r.dice.IntN(2)], pick(r.dice, testbed.Dark, testbed.Dark, testbed.OneWay)
	var repair func() error
	if !r.hold("the link "+link.A+"-"+link.B, func() { r.check(repair()) }) {
		return ""
	}
	repair, err := r.Cut(r.Context(), port, kind)
	r.check(err)
	return fmt.Sprint(port, " ", kind)
}

const quorum = "the quorum"

func (r *round) drain() string {
	link := pick(r.dice, r.Network.Links...)
	what := pick(r.dice, []string{link.A, link.APort}, []string{pick(r.dice, "a", "b", "f1", "f2")})
	order := func(command string, flags ...string) {
		_, err := r.Cairnctl(r.Context(), slices.Concat([]string{command}, what, flags, []string{"--key", install.OnCallKeyPath(r.Home())})...)
		r.check(err)
	}
	if r.held[quorum] || r.held["a drain"] {
		return ""
	}
	r.held["a drain"], r.last = true, append(r.last, func() { order("undrain") })
	order("drain", "--force")
	return fmt.Sprint(what)
}

func (r *round) change() string {
	if r.held[quorum] || r.held["the plan"] {
		return ""
	}
	r.held["the plan"] = true
	var flags []string
	r.locked(func() {
		next := r.newest().changed(r.dice)
		flags, r.history = next.flagsFrom(r.newest()), append(r.history, next)
	})
	r.replan(flags)
	return strings.Join(flags, " ")
}

func (r *round) stopAgent() string {
	sw, signal := r.anySwitch(), pick(r.dice, syscall.SIGTERM, syscall.SIGKILL)
	if !r.hold("the agent of "+sw, func() { r.check(r.StartAgent(sw)) }) {
		return ""
	}
	if signal == syscall.SIGKILL {
		r.check(r.Signal(sw, signal))
	}
	r.check(r.StopAgent(sw))
	return fmt.Sprint(sw, " ", signal)
}

func (r *round) pauseAgent() string {
	sw := r.anySwitch()
	return map[bool]string{true: sw}[r.pause(sw)]
}

// restartDaemon mostly has the operator's flows back before the agent's.
func (r *round) restartDaemon() string {
	sw := r.anySwitch()
	hit := r.unwatched(sw)
	r.Bridges[sw].Crash()
	time.Sleep(pick(r.dice, 0, 100*time.Millisecond, 500*time.Millisecond))
	if r.check(r.Reboot(r.Context(), sw)); r.dice.IntN(3) > 0 {
		r.restore(sw)
	} else {
		r.restoreLater(sw)
	}
	return hit
}

func (r *round) restartDatabase() string {
	sw := r.anySwitch()
	r.check(r.Bridges[sw].RestartDatabase())
	r.vsctl(sw, "set Bridge br0 external_ids:restarted=%d", time.Now().UnixNano())
	return sw
}

// loseQuorum stops one more honest controller than may fail.
func (r *round) loseQuorum() string {
	var honest []string
	for _, i := range r.dice.Perm(r.Controllers) {
		if name := r.Cluster.Plan.Roster().Members[i].Name; !slices.Contains(r.liars, name) {
			honest = append(honest, name)
		}
	}
	honest = honest[:(r.Controllers-1)/3+1]
	if !r.hold(quorum, func() {
		for _, name := range honest {
			r.check(r.StartController(name))
		}
	}) {
		return ""
	}
	r.check(r.StopControllers(honest...))
	return fmt.Sprint(honest)
}
