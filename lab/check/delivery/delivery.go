// Package delivery judges a drill's source-routed services. It plays the schedule and the switches' own reports of
// their entries side by side, and after each step follows a packet of every service that the step touched, through
// legs, bundles and backups, over the fibres as they really were. It has its own code to read entries, to number
// links and to find routes.
//
// An entry counts from when its switch signed the report of it, which is a little after it was installed. A switch
// takes a backup the moment that a hop's last member goes dark. A switch that has lost power forwards nothing until it
// reports that it does, though its links may be lit before. A service works only if it does by every live member of a bundle.
package delivery

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// newsTakes is how long after a failure a change of rules may still come that was decided without knowing of it.
const newsTakes = 2 * time.Second

// Report is what a switch signed, at a time of the schedule. Switch is its place in the network.
type Report struct {
	At     time.Duration
	Switch int
	Boot   bool
	// Observations is called at most twice, on any goroutine. All reports' together would not fit in memory.
	Observations func() []*pb.Observation
}

// Record is what became of the services from time 0 on.
type Record struct {
	// FailedOver counts the times that a failure hit a working path, and a backup path took its packets at once.
	FailedOver int
	// Harmless is the failure that hit the most working paths, of those that stopped none.
	Harmless Failure
	// Waits has, for each other time that a service was out, how long that was while a route existed.
	Waits []time.Duration
	// Slowest says what ended the longest hundredth of those, by the most common causes.
	Slowest []string
	// Relapses counts the times that a working path stopped because a link was lit to a switch that did not forward yet.
	// Their waits are among the others.
	Relapses int
	// Mended has the whole wait from each cut that broke a working path until new rules worked. Repaired has
	// those that ended with the link's return instead, and Restarted those in which the service's own first or
	// last switch was down.
	Mended, Repaired, Restarted []time.Duration
	// Laid has the wait from each put by an application until its packets would arrive, counted while a route existed.
	Laid []time.Duration
	// Unprovoked describes each time that a change of rules broke a working path. Overtaken counts those left
	// out, since the change led into a failure that was less than newsTakes old.
	Unprovoked []string
	Overtaken  int
	// Needless has those of the unprovoked that lack a rule, where no boot, partner or stolen key explains that.
	Needless []string
	// Healed counts, among the unprovoked, the halves of pairs that had been out less than newsTakes before, and may have been told to make room then.
	Healed int
	// NoRoom counts those among them that were stopped for lack of room, which is how overbooking ends when no other path has any.
	NoRoom int
	// Changes counts the rules set or removed, and StormChanges those up to the last event.
	Changes, StormChanges int
	End
	// Recovery is nil unless the workload repairs its storm, and goes on.
	Recovery *Recovery
	// Paths has a row for each service that is there at the end, in the order in which they came.
	Paths []Path
	// Followed has, for each of those, when something last changed that its packets depend on.
	Followed []time.Duration
	// Violations names each service whose packets ever looped, missed a waypoint, crossed what they must avoid or went to
	// another end, and each diverse pair that shared a risk. It also tells of malformed entries, and of the services left out.
	Violations []string
}

// Failure is a moment of the schedule, and how many working paths its events hit.
type Failure struct {
	At       time.Duration
	Services int
}

type service struct {
	probe
	netfile.Service
	*terms
	// claim is the key of its ingress rule. It is reserved if the controllers must have heard of it, so that no wider one may take its packets.
	claim    []byte
	reserved bool
	// path holds the turns that its own rules last gave a packet. The trail is kept only for one of a diverse pair.
	path  []turn
	trail trail
	// back is a line's way back, in its way there.
	back *service
	// waypoints are those that it has at the end.
	waypoints []int

	works, faulty, sharing, removed bool
	outage                          *outage
	// healed is when its last outage ended.
	healed, followed time.Duration
}

// outage is a time in which a service that has worked does not.
type outage struct {
	since                         time.Duration
	restarted, unprovoked, unlaid bool
	// routed says whether there has been a route since counted, and waited how long there was one before.
	routed          bool
	counted, waited time.Duration
}

func (o *outage) count(now time.Duration, routed bool) {
	if o.routed {
		o.waited += now - o.counted
	}
	o.counted, o.routed = now, routed
}

type replay struct {
	Record
	*fibres
	stations []station
	now      time.Duration
	services []*service
	byEnd    [][]*service
	byLink   [][]*adjacency
	// journey is the room for the packet that is being followed.
	journey journey
	// backupProbes is nil until the last event has been played.
	backupProbes map[turn]*backupProbe
	// pairs has the diverse services that a review has followed.
	pairs []*service
	// probes has all that there have been, and trips the number of each one's journey, side by side so that they stay in the cache.
	probes []*probe
	trips  []uint32
	// touched holds the probes to send again, and byEvent says why.
	touched []*probe
	byEvent bool
	// speaker is the switch of the last report, and endings has that of each of the Waits.
	speaker int
	endings []ending
	// stopped counts the times that a working path has ceased to work.
	stopped int
	// broke has the time of each of Unprovoked.
	broke []time.Duration
	// powerCut marks the switches that have lost power since their agents last booted.
	powerCut []bool
	// replaced marks those that have booted after the schedule's end. An upgrade's drill then replaces the process that holds their tables.
	replaced []bool
	span     time.Duration
	policies map[[2]string]netfile.Role
	// writes are yet to be played, and named has the services that are there.
	writes []Written
	named  map[string]*service
	// bookings is nil until the end.
	bookings map[lane]booking
	// claims has the newest terms of each claim that there has been.
	claims map[claim]*terms
}

type claim struct {
	sw  int
	key string
}

// play returns the replay of a whole record.
func play(w *workload.Workload, reports []Report, writes []Written) *replay {
	n := w.Network
	r := &replay{
		fibres: newFibres(n, workload.Stolen(w.Faults)), stations: make([]station, len(n.Switches)),
		byEnd: make([][]*service, len(n.Switches)), byLink: make([][]*adjacency, len(n.Links)), powerCut: make([]bool, len(n.Switches)),
		replaced: make([]bool, len(n.Switches)), span: w.Span(),
		policies: map[[2]string]netfile.Role{}, writes: writes, named: map[string]*service{}, claims: map[claim]*terms{},
	}
	for sw := range r.stations {
		r.stations[sw].stopped = never
		r.number(sw)
	}
	r.addServices()
	reports = slices.SortedStableFunc(slices.Values(reports), func(a, b Report) int { return cmp.Compare(a.At, b.At) })
	defer decodeAhead(reports)()
	var calm time.Duration
	for i, e := range w.Events {
		for ; len(reports) > 0 && reports[0].At < e.At; reports = reports[1:] {
			r.hear(reports[0])
		}
		r.catchUp(e.At)
		r.now, calm = e.At, e.At
		if r.play(e); i+1 == len(w.Events) || w.Events[i+1].At > e.At {
			r.reviewEvents()
		}
	}
	for ; len(reports) > 0 && reports[0].At < calm; reports = reports[1:] {
		r.hear(reports[0])
	}
	r.catchUp(calm)
	r.now, r.StormChanges = calm, r.Changes
	r.backupProbes = map[turn]*backupProbe{}
	for _, s := range r.services {
		r.watchBackups(s.path)
	}
	for _, report := range reports {
		r.hear(report)
	}
	r.catchUp(math.MaxInt64)
	r.services = slices.DeleteFunc(r.services, func(s *service) bool { return s.removed })
	r.judgeEnd(calm)
	r.Slowest = r.slowest()
	return r
}

func (r *replay) addServices() {
	for _, p := range r.network.Policies {
		r.policies[[2]string{p.FromRegion, p.ToRegion}] = p.Via
	}
	for _, planned := range r.network.Services {
		r.add(planned, true)
	}
}

func (r *replay) addService(row netfile.Service, planned bool) *service {
	s := &service{Service: row, terms: r.termsOf(row), reserved: planned}
	s.claim = claimKey(ofIngress, s.in, row.Prefix)
	at := claim{s.from, string(s.claim)}
	s.former, r.claims[at], r.named[s.Name] = r.claims[at], s.terms, s
	r.services, r.byEnd[s.from] = append(r.services, s), append(r.byEnd[s.from], s)
	r.byEnd[s.to] = append(r.byEnd[s.to], s)
	r.launch(&s.probe, func() { r.follow(s) })
	return s
}

func (r *replay) play(e workload.Event) {
	if e.Kind.IsFlow() {
		return
	}
	changed, moved := r.apply(e)
	for _, link := range changed {
		r.touchLink(link)
	}
	for _, sw := range moved {
		for _, s := range r.byEnd[sw] {
			if s.outage != nil {
				s.outage.count(r.now, r.hasRoute(s))
			}
		}
	}
	if sw := r.index[e.Switch]; e.Kind == workload.SwitchDown || e.Kind == workload.SwitchUp {
		r.powerCut[sw] = true
		r.wipe(sw)
		for _, s := range r.byEnd[sw] {
			if s.outage != nil {
				s.outage.restarted = true
			}
		}
	}
}

func (r *replay) hear(report Report) {
	r.catchUp(report.At)
	sw := report.Switch
	r.speaker, r.replaced[sw] = sw, r.replaced[sw] || report.Boot && report.At > r.span
	// An agent may sign a little after its switch has lost power. It also boots after a recovery, with its table whole.
	if r.now = report.At; report.Boot && r.powerCut[sw] {
		r.powerCut[sw] = false
		r.wipe(sw)
	}
	if r.powerCut[sw] {
		return
	}
	for _, o := range report.Observations() {
		if r.observe(sw, o) && r.now >= 0 {
			r.Changes++
		}
	}
	r.review(false)
}

func (r *replay) reviewEvents() {
	failedOver, stopped := r.FailedOver, r.stopped
	r.review(true)
	if hit := r.FailedOver - failedOver; r.stopped == stopped && hit > r.Harmless.Services {
		r.Harmless = Failure{r.now, hit}
	}
}

func (r *replay) review(byEvent bool) {
	r.byEvent = byEvent
	for _, p := range r.touched {
		p.send()
	}
	for _, s := range r.pairs {
		r.judgePair(s, false)
	}
	r.touched, r.pairs = r.touched[:0], r.pairs[:0]
}

// follow sends a packet, and notes whether the service has stopped working, or started to.
func (r *replay) follow(s *service) {
	worked, j := s.works, r.send(s)
	s.followed = r.now
	delivered, fault := r.judge(s.terms, j)
	if fault != "" && !s.faulty {
		s.faulty, r.Violations = true, append(r.Violations, fmt.Sprintf("the rules of service %s %s", s.Name, fault))
	}
	if s.DiverseFrom != "" {
		s.trail, r.pairs = trail{slices.Clone(j.switches), slices.Clone(j.links)}, append(r.pairs, s)
	}
	s.reserved = s.reserved || delivered && s.former == nil
	moved := delivered != worked || !slices.Equal(j.path, s.path)
	if moved {
		s.works, s.path, s.changed = delivered, append(s.path[:0], j.path...), r.now
	}
	switch {
	case r.now < 0:
	case worked && s.works:
		if r.byEvent && j.justFailedOver {
			r.FailedOver++
		}
	case worked:
		r.begin(s, j.loss)
	case s.works && s.outage != nil:
		r.end(s)
	}
	if moved && r.backupProbes != nil {
		r.watchBackups(s.path)
	}
}

func (r *replay) begin(s *service, l loss) {
	r.stopped++
	s.outage = &outage{since: r.now, counted: r.now, routed: r.hasRoute(s)}
	switch {
	case r.byEvent:
		if l.why == notForwarding {
			r.Relapses++
		}
	case l.failed+newsTakes > r.now:
		r.Overtaken++
	default:
		healed := s.DiverseFrom != "" && s.healed > 0 && s.healed+newsTakes > r.now
		if s.outage.unprovoked = true; healed {
			r.Healed++
		}
		if l.why == lacksRoom {
			r.NoRoom++
		}
		r.Unprovoked = append(r.Unprovoked, fmt.Sprintf("%s at %.3f s: %s", s.Name, r.now.Seconds(), r.explain(l)))
		if r.broke = append(r.broke, r.now); l.failed == never && l.why == noRule && !healed && r.stolen == "" && !r.replaced[l.sw] {
			r.Needless = append(r.Needless, r.Unprovoked[len(r.Unprovoked)-1])
		}
	}
}

func (r *replay) end(s *service) {
	o := s.outage
	if o.unlaid {
		r.abandon(s)
		return
	}
	s.healed = r.now
	if o.count(r.now, true); o.waited > 0 {
		r.Waits, r.endings = append(r.Waits, o.waited), append(r.endings, r.endingOf(s))
	}
	switch s.outage = nil; {
	case o.restarted:
		r.Restarted = append(r.Restarted, r.now-o.since)
	case o.unprovoked:
	case r.byEvent:
		r.Repaired = append(r.Repaired, r.now-o.since)
	default:
		r.Mended = append(r.Mended, r.now-o.since)
	}
}
