package controller

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/cairn-sdn/cairn/internal/mem/arena"
	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/query/health"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// metrics holds what is counted as it happens. What can be read at any time is in collector.
type metrics struct {
	registry                              *prometheus.Registry
	commit, sync, checkpoint, turn, round prometheus.Histogram
	blocks, entries, late, terms, pauses  prometheus.Counter
	outlived, takenUp                     prometheus.Counter
	refusals, offences, doubts            *prometheus.CounterVec
	wrongGates                            prometheus.Gauge
}

// watchServices has each scrape show the census's last count, and keep it counting, until ctx ends.
func (m *metrics) watchServices(ctx context.Context, services *census.Census, ring census.Ring) {
	m.registry.MustRegister(servicesCollector{services})
	services.Watch(ctx, ring)
}

type servicesCollector struct{ *census.Census }

// Describe names nothing in advance, since that would start the counting.
func (servicesCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c servicesCollector) Collect(out chan<- prometheus.Metric) {
	counts := c.Watched()
	if counts == nil {
		return
	}
	gauge := func(labels prometheus.Labels, name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value)
	}
	gauge(nil, "cairn_bypassing_services", "Services whose reported rules still deliver packets round their waypoint.", float64(counts.Breaches))
	gauge(nil, "cairn_services_version", "The version at which the services and faults were last counted.", float64(counts.Version))
	gauge(nil, "cairn_overbooked_links", "Links over which services send more bandwidth than the capacity, after a repair or on a backup.", float64(counts.Overbooked))
	for kind, count := range counts.Faults {
		gauge(prometheus.Labels{"kind": kind}, "cairn_switch_faults", "Faults that switches report of themselves, by kind.", float64(count))
	}
	for state, count := range counts.ByState() {
		gauge(prometheus.Labels{"state": state}, "cairn_services", "Services, by what their reported rules do: protected, spur, unprotected, down, port_down if only a customer's port is dark, unheard if no switch vouches for them, or unknown until an upgrade is finalized.", float64(count))
	}
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	auto := promauto.With(registry)
	histogram := func(name, help string, buckets ...float64) prometheus.Histogram {
		return auto.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
	}
	counter := func(name, help string) prometheus.Counter {
		return auto.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge := func(name, help string) prometheus.Gauge {
		return auto.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	counters := func(name, help, label string) *prometheus.CounterVec {
		return auto.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	return &metrics{
		registry: registry,
		commit: histogram("cairn_commit_seconds", "From a report's arrival here until its receipt. It leaves out the trips to and from the switch, and a standby's wait.",
			.005, .01, .02, .03, .045, .07, .1, .15, .2, .3, .5, 1, 2.5, 10),
		sync: histogram("cairn_log_sync_seconds", "One write and sync of the log.",
			.00025, .0005, .001, .002, .004, .008, .016, .025, .032, .064, .128, .256, .512, 1.024),
		checkpoint: histogram("cairn_checkpoint_seconds", "Writing one snapshot.", prometheus.ExponentialBuckets(.05, 2, 11)...),
		turn:       histogram("cairn_loop_turn_seconds", "One turn of the event loop.", prometheus.ExponentialBuckets(.00001, 4, 9)...),
		round:      histogram("cairn_rule_round_seconds", "Deriving the services' rules at one version.", prometheus.ExponentialBuckets(.00025, 2, 13)...),
		wrongGates: gauge("cairn_wrong_gates", "Reported gates whose link has left the plan, or leads to a revoked switch."),
		blocks:     counter("cairn_blocks_total", "Blocks that became final."),
		entries:    counter("cairn_entries_total", "Reports and other entries that became final."),
		late:       counter("cairn_late_commits_total", "Commits that took longer than the plan's promise."),
		terms:      counter("cairn_term_changes_total", "Changes of term, each of which brings another leader."),
		pauses:     counter("cairn_pauses_total", "Times that the process was stopped or starved for 50 ms or more."),
		outlived:   counter("cairn_outlived_total", "Proofs that the controllers which a recovery gave up have saved versions since."),
		takenUp:    counter("cairn_taken_up_total", "Reports that this controller has carried as a standby. It rises while a peer is down, cut off from its switches, or drops reports."),
		refusals:   counters("cairn_refusals_total", "Entries that were not taken: busy, stale, invalid, or committed for a harmless repeat. A wait for credit counts as busy.", "reason"),
		offences:   counters("cairn_offences_total", "Bad input, by the controller that sent it. Anyone else counts as other.", "from"),
		doubts:     counters("cairn_doubts_total", "Refused input that may only be late, by the controller that sent it. Look into a count that keeps rising for a fresh one.", "from"),
	}
}

func (m *metrics) count(blocks []*pb.Block) {
	for _, b := range blocks {
		m.blocks.Inc()
		m.entries.Add(float64(len(b.Entries)))
	}
}

// commitLatency returns the buckets of the commit histogram. The last has no bound.
func (m *metrics) commitLatency() (buckets []*pb.LatencyBucket) {
	var read dto.Metric
	_ = m.commit.Write(&read) // It never fails.
	for _, b := range read.Histogram.Bucket {
		buckets = append(buckets, &pb.LatencyBucket{Seconds: b.GetUpperBound(), Count: b.GetCumulativeCount()})
	}
	return append(buckets, &pb.LatencyBucket{Seconds: math.Inf(1), Count: read.Histogram.GetSampleCount()})
}

// collector reads the controller's state at each scrape.
type collector struct{ *controller }

// Describe names nothing in advance, as the peers change with the roster.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c collector) Collect(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, labels prometheus.Labels, name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), kind, value)
	}
	gauge := func(name, help string, value float64) { emit(prometheus.GaugeValue, nil, name, help, value) }
	s, roster := c.status.Load(), c.ring.Lineage().Roster()
	fresh, age := c.ring.Fresh()
	promise, _ := c.ring.Plan().Promise()
	emit(prometheus.GaugeValue, prometheus.Labels{"cluster_id": roster.Cluster.String()[:12]}, "cairn_cluster_info", "1, with the cluster's ID as `cairnctl status` prints it.", 1)
	gauge("cairn_fresh", "1 if answers are fresh and writes are taken.", number(fresh))
	gauge("cairn_voting", "1 if the controller votes.", number(s.Phase == replica.Voting))
	gauge("cairn_halted", "1 if the controller has stopped until a recovery, as it does when the log has forked.", number(s.Phase == replica.Halted))
	gauge("cairn_leader", "1 if the controller leads the term.", number(s.Leader == c.signer.ID))
	gauge("cairn_epoch", "The newest known epoch.", float64(roster.Epoch))
	gauge("cairn_term", "The current term.", float64(s.Term))
	gauge("cairn_pending_entries", "Entries that this controller has taken as a home, and that are not yet final.", float64(s.Pending))
	heard := c.gateway.Census()
	gauge("cairn_switch_connections", "Open TLS streams from switches.", float64(heard.Streams))
	gauge("cairn_switch_contacts", "Switches that have lately spoken to this controller, and that it can push to.", float64(heard.Contacts))
	gauge("cairn_relayed_switches", "Switches that have reached this controller through their neighbours in the last minute.", float64(heard.Relayed))
	emit(prometheus.CounterValue, nil, "cairn_rejected_datagrams_total", "Datagrams that were false, or sealed under keys that this controller has lost. A steady rate is a flood.", float64(heard.Rejected))
	gauge("cairn_leader_deadline_seconds", "How long this controller waits before it asks for another leader. It rises after failed leaders, with slow peers, and in a surge.", s.Deadline.Seconds())
	gauge("cairn_signatures_accelerated", "1 if signatures are made and checked with AVX2 or AVX-512 IFMA. If it is 0 on a processor that has either, suspect the machine.", number(keys.Accelerated() == nil))
	used, mapped := arena.Usage()
	gauge("cairn_view_used_bytes", "Memory in the nodes of all versions of the view that are held, or not yet freed.", float64(used))
	gauge("cairn_view_memory_bytes", "Memory taken from the system for the view's nodes, outside Go's heap.", float64(mapped))
	gauge("cairn_promise_seconds", "The plan's promise for the 99th percentile of commits.", promise.Seconds())

	latest := c.ring.Latest()
	convicted := func(id ident.Member) bool { return latest != nil && latest.View.Standing(id).Convicted }
	voters := append(slices.Clone(s.Peers), replica.Peer{ID: c.signer.ID, Voting: s.Phase == replica.Voting})
	voters = slices.DeleteFunc(voters, func(p replica.Peer) bool { return !p.Voting || convicted(p.ID) })
	if latest != nil {
		gauge("cairn_version", "The latest final version.", float64(latest.Header.Version()))
		gauge("cairn_version_age_seconds", "The age of the latest final version.", age.Seconds())
		gauge("cairn_quarantined_links", "Links that are up against the plan.", float64(latest.View.NumQuarantined()))
		gauge("cairn_contested_switches", "Unrevoked switches whose keys have two holders.", float64(len(latest.View.Contested())))
		gauge("cairn_silent_switches", "Unrevoked switches that have not reported for 90 s, or ever.", float64(latest.View.NumSilent()))
		gauge("cairn_unfiltered_waypoints", "Waypoints that have lost a filter, and so drop what is sent through them.", float64(len(lookup.Unfiltered(latest.View))))
		p, now := latest.View.Plan(), latest.View.Time()
		down := downLinks(latest.View)
		gauge("cairn_down_links", "Planned links that are down, and not drained.", float64(len(down)))
		for _, id := range down[:min(len(down), maxNamedLinks)] {
			emit(prometheus.GaugeValue, prometheus.Labels{"link": p.LinkText(p.Link(id))}, "cairn_link_down", "1 for a planned link that is down, and not drained. At most 100 are named.", 1)
		}
		for _, d := range p.LastDrains() {
			if d.Holds(now) {
				emit(prometheus.GaugeValue, prometheus.Labels{"switch": p.Switch(d.Switch).Name, "port": d.Port}, "cairn_drain_remaining_seconds",
					"The time until the drain runs out. The port is empty for a whole switch.", float64(d.Until-now)/1e6)
			}
		}
		for _, m := range roster.Members {
			emit(prometheus.GaugeValue, prometheus.Labels{"controller": m.Name}, "cairn_convicted",
				"1 if the log holds a proof that the controller lied, and no pardon.", number(convicted(m.ID)))
		}
	}
	for _, p := range s.Peers {
		emit(prometheus.GaugeValue, prometheus.Labels{"peer": c.nameOf(p.ID)}, "cairn_peer_round_trip_seconds",
			"The peer's recent time to answer a ping.", p.RoundTrip.Seconds())
	}
	inTouch := health.MostInTouch(voters, func(a, b replica.Peer) bool { return slices.Contains(a.Missed, uint32(b.ID)) })
	gauge("cairn_margin_controllers", "How many more controllers may fail before writes stop.", float64(inTouch-roster.Quorum()))
	gauge("cairn_spare_controllers", "How many more than a quorum this controller gets the votes of.", float64(len(voters)-roster.Quorum()))
	for _, l := range c.mesh.Links() {
		peer := prometheus.Labels{"peer": l.Name}
		emit(prometheus.GaugeValue, peer, "cairn_peer_connected", "1 if the connection to the peer works.", number(l.Connected))
		emit(prometheus.GaugeValue, peer, "cairn_peer_datagrams", "1 if votes go to the peer by UDP, and 0 while they go by TCP.", number(l.Datagrams))
		emit(prometheus.GaugeValue, peer, "cairn_peer_banned", "1 if the peer's connections are left unread, because it has sent too much bad input.", number(l.Banned))
		emit(prometheus.CounterValue, peer, "cairn_peer_sent_bytes_total", "Bytes sent to the peer.", float64(l.Sent))
		emit(prometheus.CounterValue, peer, "cairn_peer_received_bytes_total", "Bytes received from the peer.", float64(l.Received))
		emit(prometheus.CounterValue, peer, "cairn_peer_dropped_total", "Messages dropped because the peer was dead or slow.", float64(l.Dropped))
	}
}

func number(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// maxNamedLinks bounds the series of a disaster. CairnManyLinksDown has the same number.
const maxNamedLinks = 100

// downLinks returns them in order, so that the controllers name the same ones.
func downLinks(v *view.View) (down []uint32) {
	for id := range uint32(v.Plan().NumLinks()) {
		if v.Costs().At(id) != costs.Unusable {
			continue
		}
		if l := v.Link(id); l.Status() == fact.Down && !l.Drained && !l.Revoked {
			down = append(down, id)
		}
	}
	return down
}
