package trace

import (
	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Snapshot is one version's flows and links. Add all of a switch's before a packet comes to it.
type Snapshot struct {
	// Read, if set, is to add a switch's flows and links. It is called when a packet first comes there.
	Read func(sw string)
	// View, if set, returns the version, or nil. That need have no flows, and the links of only the switches that have been Read.
	// It is called whenever a service's packet comes to new ones.
	View func() *view.View

	switches map[string]*Switch
	outputs  map[string]*details
	cuts     map[End]bool
	// paths has learnt the entries of those switches.
	paths  *fabric.Fabric
	learnt []ident.Switch
	// whole says that every switch has been read and learnt. From then on the snapshot is only read.
	whole bool
}

type link struct {
	far End
	up  bool
}

// NewSnapshot returns a network with no flows or links.
func NewSnapshot() *Snapshot {
	return &Snapshot{switches: map[string]*Switch{}, outputs: map[string]*details{}, cuts: map[End]bool{}}
}

// AddLink adds a link. A port that is planned one way and cabled another keeps the link that is up.
func (s *Snapshot) AddLink(l *pb.LinkInfo) {
	ends := [2]End{{l.A, l.APort}, {l.B, l.BPort}}
	for i, end := range ends {
		if links := s.held(end.Switch).links; !links[end.Port].up {
			links[end.Port] = link{ends[1-i], l.Up}
		}
	}
}

// AddFlow adds a well-formed flow, or what one holds.
func (s *Snapshot) AddFlow(sw string, f *pb.Flow) { s.held(sw).add(f, s.outputs) }

func (s *Snapshot) held(name string) *Switch {
	sw := s.switches[name]
	if sw == nil {
		sw = &Switch{links: map[string]link{}}
		s.switches[name] = sw
	}
	return sw
}

// Switch returns what one has reported.
func (s *Snapshot) Switch(name string) *Switch {
	sw := s.held(name)
	if !sw.ready {
		if sw.ready = true; s.Read != nil {
			s.Read(name)
		}
		sw.prepare()
	}
	return sw
}

// link returns the far end of the link at a port, if there is one, planned or not.
func (s *Snapshot) link(sw, port string) (far End, up, ok bool) {
	l, ok := s.Switch(sw).links[port]
	return l.far, l.up && (len(s.cuts) == 0 || !s.cuts[End{sw, port}] && !s.cuts[l.far]), ok
}

// Cut supposes that the link at a port carries nothing. It is for traces, and not for an audit.
func (s *Snapshot) Cut(end End) { s.cuts[end] = true }

// fabric is nil if there is no view. It may be another after each call of learn.
func (s *Snapshot) fabric() *fabric.Fabric {
	if s.paths == nil && !s.whole {
		s.renew()
	}
	return s.paths
}

// renew reports whether there is a new view, and so a fabric that has learnt nothing.
func (s *Snapshot) renew() bool {
	if s.View == nil {
		return false
	}
	v := s.View()
	if v == nil || s.paths != nil && v == s.paths.View() {
		return false
	}
	s.paths = fabric.New(v)
	return true
}

// learn tells the fabric of some switches' links and entries.
func (s *Snapshot) learn(ids ...ident.Switch) {
	if s.whole {
		return
	}
	p, known := s.paths.View().Plan(), len(s.learnt)
	for _, id := range ids {
		if sw := s.Switch(p.Switch(id).Name); !sw.learnt {
			sw.learnt, s.learnt = true, append(s.learnt, id)
		}
	}
	if known < len(s.learnt) && s.renew() {
		known = 0
	}
	for _, id := range s.learnt[known:] {
		s.paths.Learn(id, s.Switch(p.Switch(id).Name).entries)
	}
	p = s.paths.View().Plan()
	for end := range s.cuts {
		if sw, named := p.Named(end.Switch); named {
			if id, planned := p.LinkAt(sw, end.Port); planned {
				s.paths.Cut(id)
			}
		}
	}
}

// passage is the fabric's, for a hop between two switches that it knows.
func (s *Snapshot) passage(x fabric.Crossing) fabric.Passage {
	if _, state, _ := s.paths.Hop(x.Switch, x.Hop); state == fabric.Down {
		s.backup(x)
	}
	return s.paths.Passage(x)
}

// backup returns the hops of a crossing's, and has the fabric know its switches.
func (s *Snapshot) backup(x fabric.Crossing) segment.Hops {
	_, hops := s.paths.Backup(x)
	s.learnWay(x.Switch, hops)
	return hops
}

func (s *Snapshot) learnWay(from ident.Switch, hops segment.Hops) {
	if !s.whole {
		s.learn(append(s.paths.Switches(from, hops), from)...)
	}
}

// finish makes a snapshot that has been given all of a plan's switches safe for any number of goroutines.
func (s *Snapshot) finish(p *plan.Plan) {
	var preparing errgroup.Group
	preparing.SetLimit(cores.Count())
	all := make([]ident.Switch, p.NumSwitches())
	for id := range ident.Switch(len(all)) {
		if all[id] = id; !s.held(p.Switch(id).Name).ready {
			sw := s.held(p.Switch(id).Name)
			sw.ready = true
			preparing.Go(func() error {
				sw.prepare()
				return nil
			})
		}
	}
	_ = preparing.Wait() // None fails.
	if s.fabric() != nil {
		s.learn(all...)
	}
	s.whole = true
}
