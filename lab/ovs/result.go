package ovs

import (
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/lab/ovs/census"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// Result is what result.json holds.
type Result struct {
	Run
	// Unchecked is the same drill on agents that take any decision, signed or not.
	Unchecked Run `json:"unchecked"`
	// The drill passed if both are empty. NotJudged has the cuts that were slow while the machine was starved.
	Violations []string `json:"violations"`
	NotJudged  []string `json:"not_judged"`
}

// Run is the outcome of one drill.
type Run struct {
	Bridges int           `json:"bridges"`
	Packets census.Counts `json:"packets"`
	// WithoutFirewall counts the packets that were sent while the firewall was cut off.
	WithoutFirewall census.Counts `json:"without_firewall"`
	// TCPBytes went from one host to another and back.
	TCPBytes int64 `json:"tcp_bytes"`
	// Stalled says that traffic stood still though every link was up.
	Stalled bool `json:"stalled"`

	Liars     []string `json:"liars"`
	Convicted []string `json:"convicted"`
	// Acts counts the lies told, and RulesRefused the decisions that agents turned down.
	Acts         map[string]uint64 `json:"acts"`
	RulesRefused int               `json:"rules_refused"`

	Restored map[testbed.Fault]Spread `json:"restored_ms"`
	Cuts     []Cut                    `json:"cuts"`
}

// Cut is one failure of a link that carried the watched traffic.
type Cut struct {
	From  string        `json:"from"`
	To    string        `json:"to"`
	Fault testbed.Fault `json:"fault"`
	// Detour is the traffic's path round the cut, if it found one.
	Detour []string `json:"detour"`
	// RestoredMS runs from the sending of the last probe that got through to the arrival of the next.
	RestoredMS float64 `json:"restored_ms,omitempty"`
	// FailedOver counts the probes that a backup path delivered.
	FailedOver int `json:"failed_over"`
	// WithheldMS is how much time the machine withheld from the lab meanwhile.
	WithheldMS int64 `json:"withheld_ms"`
	// Returned is whether traffic went back to the repaired link, and LostAtRepair counts the probes
	// that were lost meanwhile.
	Returned     bool `json:"returned"`
	LostAtRepair int  `json:"lost_at_repair"`

	began, repaired, ended time.Time
}

// Spread sums up some times, in milliseconds.
type Spread struct {
	Count  int     `json:"count"`
	Min    float64 `json:"min"`
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
}

func (r *Run) timeCuts(probes []census.Journey) {
	times := map[testbed.Fault][]float64{}
	for i := range r.Cuts {
		c := &r.Cuts[i]
		if c.Detour == nil {
			continue
		}
		gap := census.LongestGap(census.Between(probes, c.began.Add(-calm/3), c.repaired))
		back := census.Count(census.Between(probes, c.repaired, c.ended.Add(-calm/3)), firewall)
		c.RestoredMS, c.LostAtRepair = float64(gap.Microseconds())/1000, back.Sent-back.Delivered
		c.FailedOver = census.Count(census.Between(probes, c.began, c.repaired), firewall).FailedOver
		times[c.Fault] = append(times[c.Fault], c.RestoredMS)
	}
	r.Restored = map[testbed.Fault]Spread{}
	for fault, ms := range times {
		slices.Sort(ms)
		r.Restored[fault] = Spread{len(ms), ms[0], ms[len(ms)/2], ms[len(ms)-1]}
	}
}

// judge lists the promises that were broken, and the attacks that did not really take place.
func (r *Result) judge() {
	r.Violations, r.NotJudged = []string{}, []string{}
	must := func(holds bool, format string, args ...any) {
		if !holds {
			r.Violations = append(r.Violations, fmt.Sprintf(format, args...))
		}
	}
	must(r.Packets.Bypassed == 0, "%d packets were delivered without passing the firewall", r.Packets.Bypassed)
	must(r.Packets.Looped == 0, "%d packets looped", r.Packets.Looped)
	must(r.Packets.TCP > 0, "no TCP packet was delivered")
	must(!r.Stalled, "traffic stood still for %v with every link up", stall)
	for _, c := range r.Cuts {
		must(c.Detour != nil, "traffic found no way round the cut of %s-%s in %v", c.From, c.To, stall)
		text := fmt.Sprintf("traffic stood still for %.0f ms at the cut of %s-%s, and the machine withheld %d ms", c.RestoredMS, c.From, c.To, c.WithheldMS)
		verdict := testbed.Judge(time.Duration(c.RestoredMS)*time.Millisecond, time.Duration(c.WithheldMS)*time.Millisecond, outage)
		if must(verdict != testbed.Late, "%s", text); verdict == testbed.NotJudged {
			r.NotJudged = append(r.NotJudged, text)
		}
	}
	for _, name := range r.Convicted {
		must(slices.Contains(r.Liars, name), "%s is honest, and was convicted", name)
	}
	must(slices.ContainsFunc(r.Cuts, func(c Cut) bool { return c.FailedOver > 0 }), "no cut link's backup path carried a packet")
	must(r.RulesRefused > 0, "no false rule reached an agent")
	must(len(r.Convicted) > 0, "no forged link reached an honest controller")
	must(r.Unchecked.Packets.Bypassed > 0, "the attack fails even with the agents' check off, so the drill shows nothing")
}
