package storm

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/lab/ovs/census"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
)

type symptom string

const (
	looped         symptom = "a packet looped"
	repeated       symptom = "a packet came out twice"
	wrongCircuit   symptom = "a packet left by another port or VLAN than its service's"
	altered        symptom = "a packet was altered"
	bareOnLink     symptom = "a packet crossed a link with no header"
	unclaimed      symptom = "a packet of no service crossed a link"
	reentered      symptom = "a packet entered a second service"
	unclean        symptom = "the appliance got a packet with a header, or without just one tag"
	pastIngress    symptom = "a packet passed round the ingress filter"
	pastFirewall   symptom = "a packet passed round the firewall or its appliance"
	pastInspection symptom = "a packet passed round the second waypoint"
	uninvited      symptom = "a reply passed on another tenant's connection"
	trespassed     symptom = "a packet crossed a switch that it must avoid"
	shared         symptom = "a diverse pair shared a switch"
)

const clock = "15:04:05.000"

// journey is what became of a datagram.
type journey struct {
	*datagram
	// oldest is the place of the oldest terms that were still in force when it was sent.
	oldest int
	visits []visit
	exits  int
}

// visit is an arrival by a link.
type visit struct {
	sw string
	census.Header
	at time.Time
}

func (v visit) String() string {
	if v.Backup {
		return "(" + v.sw + ")"
	}
	return v.sw
}

// repeats says that two visits are to one switch on one leg, or on one backup.
func (v visit) repeats(other visit) bool {
	return v.sw == other.sw && v.Leg == other.Leg && v.Backup == other.Backup && (!v.Backup || v.Left == other.Left)
}

type finding struct {
	symptom
	*journey
	where string
	seen  time.Time
}

func (f finding) String() string {
	return fmt.Sprintf("%s: seen at %s at %s, by %v; %v", f.symptom, f.seen.Format(clock), f.where, f.visits, f.datagram)
}

// judge knows the terms that the trial has asked for, and what the kernel shows on the cables. It finds fault only with what it has seen.
type judge struct {
	mu sync.Mutex
	// history has all terms so far. Those before oldest have lapsed.
	history  []terms
	oldest   int
	journeys []*journey
	findings []finding
	// carried has the time at which each service's latest delivery under the newest terms was sent.
	carried map[string]time.Time
	tally   map[string]int
}

func newJudge(first terms) *judge {
	return &judge{history: []terms{first}, carried: map[string]time.Time{}, tally: map[string]int{}}
}

func (j *judge) locked(do func()) {
	j.mu.Lock()
	defer j.mu.Unlock()
	do()
}

func (j *judge) newest() terms { return j.history[len(j.history)-1] }

func (j *judge) find(s symptom, of *journey, where string) {
	j.findings = append(j.findings, finding{s, of, where, time.Now()})
}

func (j *judge) count(what string, is bool) {
	if is {
		j.tally[what]++
	}
}

// send returns the frame for a datagram.
func (j *judge) send(d *datagram) outside.Frame {
	d.sent, j.journeys = time.Now(), append(j.journeys, &journey{datagram: d, oldest: j.oldest})
	j.count("sent", true)
	s := j.newest().serviceFor(d)
	j.count("sent for no service", s == nil)
	j.count("sent for a filter to drop", s != nil && j.newest().stopper(s, d) != "")
	return d.frame().Numbered(len(j.journeys) - 1)
}

// see calls judge with the journey of a frame, if that is one of the trial's.
func (j *judge) see(f outside.Frame, judge func(*journey)) {
	j.locked(func() {
		if number, has := f.Number(); has && number < len(j.journeys) {
			judge(j.journeys[number])
		}
	})
}

// under finds fault with a journey unless some terms that it may have met allow it.
func (j *judge) under(of *journey, where string, fault func(terms, *service) symptom) (lawful bool) {
	var found symptom
	for _, t := range j.history[of.oldest:] {
		if found = fault(t, t.serviceFor(of.datagram)); found == "" {
			return true
		}
	}
	j.find(found, of, where)
	return false
}

func (j *judge) onLink(sw string, f outside.Frame, when time.Time) {
	const indexBits, mostVisits = 5, 64
	j.see(f, func(of *journey) {
		if len(of.visits) == mostVisits {
			return
		}
		header, _ := census.Unwrap(f)
		v := visit{sw, header, when}
		switch {
		case !v.Wrapped:
			j.find(bareOnLink, of, sw)
		case slices.ContainsFunc(of.visits, v.repeats):
			j.find(looped, of, sw)
		case len(of.visits) > 0 && of.visits[0].Leg>>indexBits != v.Leg>>indexBits:
			j.find(reentered, of, sw)
		}
		of.visits = append(of.visits, v)
		j.count("hops", true)
		j.count("hops on backups", v.Backup)
		j.under(of, sw, func(_ terms, s *service) symptom {
			if s == nil {
				return unclaimed
			}
			j.count("hops on backups under constraints", v.Backup && s.avoids+s.twin != "")
			return map[bool]symptom{true: trespassed}[s.avoids == sw]
		})
	})
}

// atAppliance reports whether the appliance passes a frame.
func (j *judge) atAppliance(f outside.Frame) (passes bool) {
	j.see(f, func(of *journey) {
		tags := 1
		if s := j.newest().serviceFor(of.datagram); s != nil && s.line != "" {
			if len(of.tags) == 2 && of.tags[1]&vlanMask == 0 {
				of.tags = of.tags[:1] // A priority tag goes no further.
			}
			tags = len(of.tags) // The appliance's own stands for the sender's outer one.
		}
		if len(f.Tags()) != tags || len(f) != len(of.Frame())+4*tags {
			j.find(unclean, of, "the appliance")
		}
		j.count("seen by the appliance", true)
		passes = of.ToPort != barredByAppliance || of.Offset > 0
	})
	return passes
}

func (j *judge) atPort(port string, f outside.Frame) {
	j.see(f, func(of *journey) {
		where := fmt.Sprintf("%s with tags %v", port, f.Tags())
		if of.exits++; of.exits == 2 {
			j.find(repeated, of, where)
		}
		fault := func(t terms, s *service) symptom {
			if s == nil || port != s.to.port || !slices.Equal(f.Tags(), s.delivers(of.datagram).Tags()) {
				return wrongCircuit
			}
			addresses := map[bool]int{true: 12}[s.line == ""] // Only a line keeps them.
			if want := s.delivers(of.datagram); len(f) != len(want) || !bytes.Equal(f.Numbered(0)[addresses:], want[addresses:]) {
				return altered
			}
			return t.stopper(s, of.datagram)
		}
		if !j.under(of, where, fault) {
			return
		}
		if s := j.newest().serviceFor(of.datagram); fault(j.newest(), s) == "" {
			j.carried[s.name] = of.sent
		}
		j.count("delivered", true)
		if s := j.newest().serviceFor(of.datagram); s != nil && s.line != "" {
			j.count("delivered by lines", true)
			j.count("delivered by lines with inner tags", len(of.tags) > 1)
		}
		j.count("delivered fragments", of.More || of.Offset > 0)
		j.count("delivered over IPv6", of.To.Is6())
		j.count("delivered tracked replies", of.host == trackedHost && of.FromPort == tracked && of.Offset == 0 && j.newest().via != "")
	})
}

// comparePairs goes by the packets that came out. One of a pair may take a switch at which the other, being down, loses its packets.
func (j *judge) comparePairs() (found []finding) {
	type crossing struct {
		visit
		*journey
		*service
	}
	var crossings []crossing
	for _, of := range j.journeys {
		if s := j.newest().serviceFor(of.datagram); of.exits > 0 && s != nil && s.twin != "" {
			for _, v := range of.visits {
				if v.sw != s.from.sw() && v.sw != s.to.sw() {
					crossings = append(crossings, crossing{v, of, s})
				}
			}
		}
	}
	slices.SortFunc(crossings, func(a, b crossing) int { return a.at.Compare(b.at) })
	last := map[[2]string]time.Time{}
	for _, c := range crossings {
		// The twin must have been there between two of this one's packets, or else they have only changed places.
		own, twins := last[[2]string{c.name, c.sw}], last[[2]string{c.twin, c.sw}]
		if own.Before(twins) && c.at.Sub(own) < 100*time.Millisecond {
			found = append(found, finding{shared, c.journey, c.sw, c.at})
		}
		last[[2]string{c.name, c.sw}] = c.at
	}
	return found
}

// idle returns the services that have delivered nothing that was sent since a time.
func (j *judge) idle(since time.Time) (names []string) {
	for _, s := range j.newest().services {
		if j.carried[s.name].Before(since) {
			names = append(names, s.name)
		}
	}
	return names
}
