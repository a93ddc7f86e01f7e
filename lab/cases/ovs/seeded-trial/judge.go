//go:build linux

package main

import (
	"fmt"
	"slices"
)

// maxHops is more than a path can have on six bridges: two segments of five links, each replaced by a bypass of five.
const maxHops = 51

// The symptoms.
const (
	looped     = "a packet looped"
	repeated   = "a packet came out twice"
	wrongPort  = "a packet left by another port than its service's"
	wrongVLAN  = "a packet left with other tags than its service's"
	fellOut    = "a service's packet fell to the operator's table 0"
	bareOnLink = "a packet crossed a link with no label"
	unclean    = "the appliance got a tag or a label"
	trespassed = "a path crossed a switch that it must avoid"
	detoured   = "a bypass crossed a switch that its packet must avoid"
	shared     = "a diverse pair shared a switch"
	stayedDown = "a service carried nothing once all was mended"
)

// uplink is where the operator's default route leads.
var uplink = end{sw: "w", port: "uplink"}

type frameRecord struct {
	*datagram
	hops, exits int32
	// way names the switches of its first hops.
	way string
	// crossed has those between the ends of its path, if its service is one of a pair.
	crossed []string
}

type finding struct {
	symptom, detail string
	*datagram
	at   end
	seen float64
}

type visit struct{ service, sw string }

type judge struct {
	frames   []frameRecord
	findings []finding
	// entered and delivered have the times at which those packets of each service were sent.
	entered, delivered map[*service][]float64
	tally              map[string]int
}

func (j *judge) find(symptom string, s sighting, at end) {
	detail := fmt.Sprintf("frame %d at %s:%s with VLANs %v, by [%s ]", s.serial, at.sw, at.port, s.vlans, j.frames[s.serial].way)
	j.findings = append(j.findings, finding{symptom, detail, j.frames[s.serial].datagram, at, now()})
}

func (j *judge) hop(s sighting, at end) {
	f := &j.frames[s.serial]
	if f.hops++; f.hops == maxHops+1 {
		j.find(looped, s, at)
	} else if f.hops < 12 {
		f.way += " " + at.sw
	}
}

func (j *judge) onLink(s sighting, at end) {
	j.hop(s, at)
	d := j.frames[s.serial].datagram
	if s.labels == 0 {
		j.find(bareOnLink, s, at)
	}
	if s.labels == 0 || d.service == nil {
		return
	}
	j.tally[[...]string{1: "hops on paths", 2: "hops on bypasses"}[s.labels]]++
	if j.frames[s.serial].hops == 1 {
		j.entered[d.service] = append(j.entered[d.service], d.sent)
	}
	if at.sw == d.service.avoids {
		j.find([...]string{1: trespassed, 2: detoured}[s.labels], s, at)
	}
	if d.service.twin != "" && s.labels == 1 && at.sw != d.service.from.sw && at.sw != d.service.to.sw {
		j.frames[s.serial].crossed = append(j.frames[s.serial].crossed, at.sw)
	}
}

// comparePairs goes by the packets that came out. One of a pair may take a switch at which the other, being down, loses its packets.
func (j *judge) comparePairs() {
	visited := map[visit]float64{}
	for serial, f := range j.frames {
		if f.exits == 0 {
			continue
		}
		for _, sw := range f.crossed {
			// The twin must have been there between two of this one's packets, or else they have only changed places.
			own, twins := visited[visit{f.service.name, sw}], visited[visit{f.service.twin, sw}]
			if own < twins && twins < f.sent && f.sent-own < 0.1 {
				j.findings = append(j.findings, finding{shared, fmt.Sprintf("frame %d at %s, by [%s ]", serial, sw, f.way), f.datagram, end{sw: sw}, f.sent})
			}
			visited[visit{f.service.name, sw}] = f.sent
		}
	}
}

// atAppliance reports whether the appliance passes a frame.
func (j *judge) atAppliance(s sighting) bool {
	at := end{sw: "appliance"}
	if j.hop(s, at); len(s.vlans)+s.labels > 0 {
		j.find(unclean, s, at)
	}
	j.tally["seen by the appliance"]++
	return j.frames[s.serial].fate != denied
}

func (j *judge) atHost(s sighting, at end) {
	f := &j.frames[s.serial]
	if f.exits++; f.exits == 2 {
		j.find(repeated, s, at)
	}
	switch own := f.service; {
	case at == uplink && f.fate != spoofed:
		if own != nil {
			j.find(fellOut, s, at)
		}
	case at != uplink && (own == nil || at.sw != own.to.sw || at.port != own.to.port):
		j.find(wrongPort, s, at)
	case f.fate != passes:
		j.find(escaped(f.fate), s, at)
	case own.to.vlan == 0 && len(s.vlans) > 0, own.to.vlan != 0 && !slices.Equal(s.vlans, []uint16{own.to.vlan}):
		j.find(wrongVLAN, s, at)
	default:
		j.arrived(f.datagram)
	}
}

func escaped(f fate) string { return fmt.Sprintf("a packet came out that %v must drop", f) }

func (j *judge) arrived(d *datagram) {
	j.entered[d.service], j.delivered[d.service] = append(j.entered[d.service], d.sent), append(j.delivered[d.service], d.sent)
	count := func(what string, is bool) {
		if is {
			j.tally[what]++
		}
	}
	count("delivered", true)
	count("delivered fragments", d.pieces > 1)
	count("delivered over IPv6", d.src.Addr().Is6())
	count("delivered less a sender's tag", len(d.tags) > min(int(d.service.from.vlan), 1))
	count("delivered tracked answers", d.sender.sw == "e" && d.src.Addr() == hostIn(d.src.Addr(), trackedHost))
}
