// Package counters gives Prometheus what Cairn's bridge has counted of its ports and services. It reads the bridge only when it is scraped.
package counters

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// rest is how long a reading serves all scrapes. It outlasts the time in which a bridge brings its flows' counts up to date.
const rest = 2 * time.Second

// Port is an adopted one. Its Number is 0 while the bridge lacks it.
type Port struct {
	Name, Role string
	Number     openflow.PortNumber
	Up         bool
}

// Collector is safe for concurrent use.
type Collector struct {
	ports   func() []Port
	connect func() (*openflow.Conn, error)

	noting sync.Mutex
	rules  map[string]rule

	// reading is held through a scrape.
	reading sync.Mutex
	readAt  time.Time
	metrics []prometheus.Metric
	// A service's totals outlast its rules, which change with its path. Counted has each rule's counts at the last reading.
	totals  map[series]openflow.Count
	counted map[rule]count
	policed map[series]uint64
}

// series is the labels of a service at this switch.
type series struct{ service, at, port, vlan, prefix string }

type rule struct {
	series
	pipeline.Tally
	// policer is 0 if it has none.
	policer openflow.MeterID
}

type count struct{ taken, bytes, dropped uint64 }

// New returns a Collector that has no rule yet.
func New(ports func() []Port, connect func() (*openflow.Conn, error)) *Collector {
	return &Collector{ports: ports, connect: connect, rules: map[string]rule{}}
}

// Note takes the flows and the policer of the entry with a key, whenever they change. It does nothing for a nil Collector.
func (c *Collector) Note(key string, item segment.Item, flows []openflow.Flow, policer openflow.MeterID) {
	if c == nil {
		return
	}
	c.noting.Lock()
	defer c.noting.Unlock()
	if r, is := item.(segment.Rule); is && len(flows) > 0 {
		c.rules[key] = rule{seriesOf(&r), pipeline.TallyOf(&r, flows), policer}
	} else {
		delete(c.rules, key)
	}
}

func seriesOf(r *segment.Rule) series {
	s := series{service: strconv.Itoa(int(r.Service)), at: "waypoint", prefix: netfile.Service{Prefix: r.Payload.Prefix, Line: !r.Payload.Prefix.IsValid()}.Carries()}
	var circuit segment.Circuit
	switch {
	case r.Ingress != nil:
		s.at, circuit = "ingress", *r.Ingress
	case r.Deliver != nil:
		s.at, circuit = "egress", r.Deliver.Circuit
	default:
		return s
	}
	if s.port = cmp.Or(circuit.Port, segment.HandOver); circuit.VLAN%segment.WholePort != 0 {
		s.vlan = strconv.Itoa(int(circuit.VLAN))
	}
	return s
}

// Describe implements prometheus.Collector. It names nothing in advance.
func (*Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector. The scrape fails while the bridge does not answer.
func (c *Collector) Collect(out chan<- prometheus.Metric) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if time.Since(c.readAt) > rest {
		c.metrics = nil
		if err := c.read(); err != nil {
			c.metrics = []prometheus.Metric{prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)}
		}
		c.readAt = time.Now()
	}
	for _, m := range c.metrics {
		out <- m
	}
}

func (c *Collector) read() error {
	conn, err := c.connect()
	if err != nil {
		return err
	}
	defer conn.Close()
	c.noting.Lock()
	rules := slices.Collect(maps.Values(c.rules))
	c.noting.Unlock()
	cookies := map[uint64]bool{}
	for _, r := range rules {
		cookies[r.Cookie] = true
	}
	flows, flowsErr := conn.FlowCounts(slices.Collect(maps.Keys(cookies)))
	policed, metersErr := conn.MeterDrops()
	ports, err := conn.PortCounts()
	if err = cmp.Or(flowsErr, metersErr, err); err == nil {
		c.add(rules, flows, policed)
		c.describe(ports)
	}
	return err
}

// add brings the totals up to a reading.
func (c *Collector) add(rules []rule, flows map[string]openflow.Count, policed map[openflow.MeterID]uint64) {
	c.policed = map[series]uint64{}
	totals, counted := make(map[series]openflow.Count, len(rules)), make(map[rule]count, len(rules))
	for _, r := range rules {
		if totals[r.series] = c.totals[r.series]; r.policer != 0 {
			c.policed[r.series] = policed[r.policer]
		}
	}
	for _, r := range rules {
		was, taken, passed := c.counted[r], flows[r.Taken], flows[r.Passed].Packets
		if taken.Packets < was.taken { // The flow has been written anew.
			was = count{}
		}
		// Two flows' counts are not of one moment. So a packet is dropped only if it had been taken by the reading before, and has still not passed.
		is := count{taken.Packets, taken.Bytes - min(taken.Bytes, r.Header*taken.Packets), max(was.dropped, was.taken-min(was.taken, passed))}
		total := totals[r.series]
		total.Packets += is.taken - was.taken
		total.Bytes += is.bytes - min(is.bytes, was.bytes)
		total.Dropped += is.dropped - was.dropped
		totals[r.series], counted[r] = total, is
	}
	c.totals, c.counted = totals, counted
}

func (c *Collector) describe(counts map[openflow.PortNumber]openflow.PortCount) {
	emit := func(kind prometheus.ValueType, labels prometheus.Labels, name, help string, value uint64) {
		c.metrics = append(c.metrics, prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), kind, float64(value)))
	}
	const counter = prometheus.CounterValue
	for _, p := range c.ports() {
		var up uint64
		if p.Up {
			up = 1
		}
		emit(prometheus.GaugeValue, prometheus.Labels{"port": p.Name, "role": p.Role}, "cairn_agent_port_up", "1 if the adopted port has a carrier.", up)
		both, present := counts[p.Number]
		for direction, n := range map[string]openflow.Count{"in": both.Received, "out": both.Sent} {
			if of := (prometheus.Labels{"port": p.Name, "role": p.Role, "direction": direction}); present {
				emit(counter, of, "cairn_agent_port_packets_total", "Frames that came in by the port, or went out.", n.Packets)
				emit(counter, of, "cairn_agent_port_bytes_total", "The bytes of those frames.", n.Bytes)
				emit(counter, of, "cairn_agent_port_drops_total", "Frames that the port's device lost, as for want of room.", n.Dropped)
				emit(counter, of, "cairn_agent_port_errors_total", "Frames that it found damaged, or failed to send.", n.Errors)
			}
		}
	}
	for s, n := range c.totals {
		of := prometheus.Labels{"service": s.service, "at": s.at, "port": s.port, "vlan": s.vlan, "prefix": s.prefix}
		emit(counter, of, "cairn_agent_service_packets_total", "Packets that the service's rules took here, at its ingress, a waypoint or its egress.", n.Packets)
		emit(counter, of, "cairn_agent_service_bytes_total", "Their bytes, as Ethernet frames without Cairn's headers.", n.Bytes)
		emit(counter, of, "cairn_agent_service_drops_total", "Those of them that a filter or an appliance here did not pass. It lags by one scrape.", n.Dropped)
		if policed, has := c.policed[s]; has {
			emit(counter, of, "cairn_agent_service_policed_total", "Those of them that the ingress dropped for exceeding the service's bandwidth, since that was last set.", policed)
		}
	}
}
