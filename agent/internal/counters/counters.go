// Package counters gives Prometheus what Cairn's bridge has counted of its ports and services. It reads the bridge only when it is scraped.
package counters

import (
	"cmp"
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
	file    File
	connect func() (*openflow.Conn, error)

	noting sync.Mutex
	ledger *ledger
	// unsaved is set while a save is due.
	unsaved *time.Timer

	// reading is held through a scrape.
	reading sync.Mutex
	readAt  time.Time
	metrics []prometheus.Metric
}

// New returns a Collector that has no rule yet, and goes on from the totals that an earlier run left in the file.
func New(ports func() []Port, file File, connect func() (*openflow.Conn, error)) *Collector {
	return &Collector{ports: ports, file: file, connect: connect, ledger: newLedger(file.load(), time.Now())}
}

// note changes the ledger. It does nothing for a nil Collector.
func (c *Collector) note(change func(*ledger)) {
	if c != nil {
		c.noting.Lock()
		defer c.noting.Unlock()
		change(c.ledger)
	}
}

// Note takes the flows and the policer of the entry with a key, whenever they change.
func (c *Collector) Note(key string, item segment.Item, flows []openflow.Flow, policer openflow.Meter) {
	c.note(func(l *ledger) {
		if r, is := item.(segment.Rule); is && len(flows) > 0 {
			l.put(key, rule{seriesOf(&r), pipeline.TallyOf(&r, flows), policer, r.Filter != nil}, time.Now())
		} else {
			l.remove(key, time.Now())
		}
	})
}

// NoteScreen says whether a packet leaves the datapath's pass on its way through the ingress filter.
func (c *Collector) NoteScreen(breaks bool) { c.note(func(l *ledger) { l.setScreen(breaks) }) }

// NoteLast takes the count of a flow that has gone.
func (c *Collector) NoteLast(last openflow.LastCount) {
	c.note(func(l *ledger) { l.close(last.Key, last.Count); c.saveSoon() })
}

// Resume takes the flows that the bridge has when a connection begins, before any is written.
func (c *Collector) Resume(flows []openflow.Flow) {
	present := make(map[string]bool, len(flows))
	for _, f := range flows {
		present[f.CountKey()] = true
	}
	c.note(func(l *ledger) { l.resume(present); c.saveSoon() })
}

// saveSoon is for what only the ledger knows now. The caller holds noting.
func (c *Collector) saveSoon() {
	if c.unsaved == nil {
		c.unsaved = time.AfterFunc(rest, c.Save)
	}
}

// Save is for when the agent stops. It keeps the counts of the flows that have gone since the last scrape.
func (c *Collector) Save() {
	c.reading.Lock()
	defer c.reading.Unlock()
	c.save()
}

// save returns the books as it has saved them. The caller holds reading.
func (c *Collector) save() (now books) {
	var whole bool
	c.note(func(l *ledger) {
		if now, whole = l.copy(), l.whole(); c.unsaved != nil {
			c.unsaved.Stop()
			c.unsaved = nil
		}
	})
	if whole {
		c.file.save(now)
	}
	return now
}

func seriesOf(r *segment.Rule) series {
	s := series{Service: strconv.Itoa(int(r.Service)), At: "waypoint", Prefix: netfile.Service{Prefix: r.Payload.Prefix, Line: !r.Payload.Prefix.IsValid()}.Carries()}
	var circuit segment.Circuit
	switch {
	case r.Ingress != nil:
		s.At, circuit = "ingress", *r.Ingress
	case r.Deliver != nil:
		s.At, circuit = "egress", r.Deliver.Circuit
	default:
		return s
	}
	if s.Port = cmp.Or(circuit.Port, segment.HandOver); circuit.VLAN%segment.WholePort != 0 {
		s.VLAN = strconv.Itoa(int(circuit.VLAN))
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
	var cookies []uint64
	c.note(func(l *ledger) { cookies = l.beginReading() })
	flows, flowsErr := conn.FlowCounts(cookies)
	policed, metersErr := conn.MeterDrops()
	ports, err := conn.PortCounts()
	if err = cmp.Or(flowsErr, metersErr, err); err != nil {
		return err
	}
	c.note(func(l *ledger) { l.endReading(flows, policed, time.Now()) })
	// What is served must be saved first, or the next run could serve less.
	c.describe(ports, c.save().Totals)
	return nil
}

func (c *Collector) describe(counts map[openflow.PortNumber]openflow.PortCount, totals map[series]total) {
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
	for s, n := range totals {
		of := prometheus.Labels{"service": s.Service, "at": s.At, "port": s.Port, "vlan": s.VLAN, "prefix": s.Prefix}
		emit(counter, of, "cairn_agent_service_packets_total", "Packets that the service's rules took here, at its ingress, a waypoint or its egress.", n.Taken)
		emit(counter, of, "cairn_agent_service_bytes_total", "Their bytes, as Ethernet frames without Cairn's headers.", n.Bytes)
		emit(counter, of, "cairn_agent_service_drops_total", "Those of them that a filter or an appliance here did not pass. It lags by one scrape.", n.Dropped)
		if n.HasPolicer {
			emit(counter, of, "cairn_agent_service_policed_total", "Those of them that the ingress dropped for exceeding the service's bandwidth, since that was last set.", n.Policed-n.PolicedBefore)
		}
	}
}
