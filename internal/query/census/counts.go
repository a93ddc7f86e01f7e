package census

import (
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// grade is a service's state as readers see it, worst first.
type grade uint8

const (
	breach grade = iota
	down
	// dark is down for want of nothing but a customer's port.
	dark
	// unheard is unknown for want of the switches' word, and unknown itself for want of a finalized upgrade.
	unheard
	unknown
	unprotected
	spur
	protected
)

var gradeNames = [...]string{"breach", "down", "down", "unknown", "unknown", "unprotected", "spur", "protected"}

func gradeOf(f fabric.Finding, breaches bool) grade {
	switch {
	case breaches:
		return breach
	case f.Why == fabric.NotFinalized:
		return unknown
	case f.Why.Uncertain():
		return unheard
	case f.Why == fabric.PortDown && f.Port != "":
		return dark
	case f.State == fabric.Stopped:
		return down
	case f.State == fabric.Protected:
		return protected
	case f.Why == fabric.Spur || f.Why == fabric.SharedRisk:
		return spur
	}
	return unprotected
}

// Counts says how many services are in each state.
type Counts struct {
	// Down includes Breaches and Dark, and Unknown includes Unheard.
	Services, Breaches, Dark, Down, Unheard, Unknown, Unprotected, Spurs, Protected int
	// Overbooked counts the links over which services send more bandwidth than the capacity.
	Overbooked int
	// Version is the one that was counted.
	Version uint64
	// Faults is from [lookup.CountFaults].
	Faults map[string]int
}

// ByState counts each service once. One that is in breach is down, as it has no lawful path.
func (c Counts) ByState() map[string]int {
	return map[string]int{
		gradeNames[down]: c.Down - c.Dark, fabric.PortDown.Name(): c.Dark,
		gradeNames[unknown]: c.Unknown - c.Unheard, fabric.Unheard.Name(): c.Unheard,
		gradeNames[unprotected]: c.Unprotected, gradeNames[spur]: c.Spurs, gradeNames[protected]: c.Protected,
	}
}

func (c *Counts) add(g grade, n int) {
	c.Services += n
	*[...]*int{breach: &c.Breaches, down: &c.Down, dark: &c.Dark, unheard: &c.Unheard, unknown: &c.Unknown, unprotected: &c.Unprotected, spur: &c.Spurs, protected: &c.Protected}[g] += n
	if g == breach || g == dark {
		c.Down += n
	}
	if g == unheard {
		c.Unknown += n
	}
}

func (c Counts) info() *pb.ServicesInfo {
	return &pb.ServicesInfo{
		Services: uint32(c.Services), Carrying: uint32(c.Protected + c.Spurs + c.Unprotected), Down: uint32(c.Down), Breaches: uint32(c.Breaches),
		Protected: uint32(c.Protected), Spurs: uint32(c.Spurs), Unprotected: uint32(c.Unprotected), Unknown: uint32(c.Unknown),
	}
}
