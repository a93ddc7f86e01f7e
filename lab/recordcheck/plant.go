package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// defect is a way to spoil a record, and the start of the name of the rule that must notice.
type defect struct {
	rule  string
	spoil func(*Record)
}

// plantAll wants each defect noticed in one of the records, and each rule that judged any of them to notice some defect.
func plantAll(paths []string) (status int) {
	bases, idle := map[string]*verdict{}, map[string]bool{}
	for _, path := range paths {
		bases[path] = judge(load(path))
		for rule := range bases[path].checks {
			idle[rule] = !strings.HasSuffix(rule, "(counted, not judged)")
		}
	}
	for _, d := range defects() {
		outcome := "NOT PLANTED, as no record has such an event"
		if !slices.ContainsFunc(paths, func(path string) (caught bool) {
			if r := load(path); planted(d.spoil, r) {
				outcome = "MISSED"
				for rule, breaches := range judge(r).breaches {
					if strings.HasPrefix(rule, d.rule) && len(breaches) > len(bases[path].breaches[rule]) {
						caught, idle[rule], outcome = true, false, "caught"
					}
				}
			}
			return caught
		}) {
			status = 1
		}
		fmt.Printf("%-14s %s\n", d.rule, outcome)
	}
	for _, rule := range slices.Sorted(maps.Keys(idle)) {
		if idle[rule] {
			fmt.Println("NOTHING CAUGHT BY", rule)
			status = 1
		}
	}
	return status
}

func defects() []defect {
	read := func(r *Record, is func(*Read) bool) *Read {
		half := r.Reads[len(r.Reads)/2:]
		return half[slices.IndexFunc(half, func(a *Read) bool { return a.Err == "" && is(a) })]
	}
	network := func(r *Record) *Read {
		return read(r, func(a *Read) bool { return a.Kind == "network" && !a.Stale && a.From == "" })
	}
	link := func(r *Record, edit func(*LinkV)) {
		a := network(r)
		for i, l := range a.Links {
			if l.Usable {
				edit(&l)
				a.Links[i] = l
			}
		}
	}
	saved := func(r *Record) *Write {
		return &r.Writes[slices.IndexFunc(r.Writes, func(w Write) bool { return w.Result == 1 })]
	}
	// robbed edits the first robbed switch in every answer.
	robbed := func(r *Record, edit func(*SwitchV)) {
		for _, a := range r.Reads {
			if s, has := a.Switches[r.Thefts[0].Switch]; has {
				edit(&s)
				a.Switches[r.Thefts[0].Switch] = s
			}
		}
	}
	memory := func(r *Record, lost bool) {
		for i := range r.Returns {
			r.Returns[i].Lost = lost
		}
	}
	result := func(r *Record, from, to int32) {
		r.Archived[slices.IndexFunc(r.Archived, func(a Archived) bool { return a.Result == from })].Result = to
	}
	// void returns a superseded write that was signed again, and saved.
	void := func(r *Record) *Archived {
		slices.SortFunc(r.Archived, func(a, b Archived) int { return cmp.Compare(a.Version, b.Version) }) // The newest may be given up.
		return &r.Archived[slices.IndexFunc(r.Archived, func(a Archived) bool {
			return a.Superseded && slices.ContainsFunc(r.Writes, func(w Write) bool { return w.Outcome == "saved" && slices.Equal(w.Ops, a.Ops) })
		})]
	}
	tenant := func(r *Record) *Walk {
		return &r.Walks[slices.IndexFunc(r.Walks, func(w Walk) bool { return w.Out.Port != "" })]
	}
	// carrying returns a direction of a service that crossed a link in the end.
	carrying := func(r *Record, is func(Carried) bool) *Carried {
		return &r.Carried[slices.IndexFunc(r.Carried, func(c Carried) bool { return c.Walk.Delivered && len(c.Walk.Path) > 1 && is(c) })]
	}
	policed := func(c Carried) bool { return c.Walk.Rate > 0 && !isSpare(c.Walk.Used[0][0]) }
	line := func(r *Record) *Walk {
		return &r.Walks[slices.IndexFunc(r.Walks, func(w Walk) bool { return w.Delivered && w.ofLine() })]
	}
	turn := func(r *Record, edit func(*Turn)) {
		for i := range r.Chronicles[0].Changes {
			edit(&r.Chronicles[0].Changes[i])
		}
	}
	return []defect{
		{"P1 P49", func(r *Record) { network(r).Root[0]++ }},
		{"P1 one", func(r *Record) { c := slices.Clone(r.Certs[9]); c[200]++; r.Certs = append(r.Certs, c) }},
		{"P3 P11", func(r *Record) {
			c := new(pb.Certificate)
			get(0, c.UnmarshalVT(r.Certs[0]))
			for _, vote := range c.Votes[2:] {
				vote.Signature[0]++
			}
			r.Certs[0] = get(c.MarshalVT())
		}},
		{"P2 ", func(r *Record) { link(r, func(l *LinkV) { l.Cost = 5000 }) }},
		{"P3 P32", func(r *Record) {
			a := read(r, func(a *Read) bool { return a.Kind == "flows" })
			for k := range a.Flows {
				a.Flows[k] = 1
			}
		}},
		{"P33 P189", func(r *Record) { network(r).Streams[0] = Pos{1, 1} }},
		{"P72", func(r *Record) { network(r).Switches[0] = SwitchV{Absent: true} }},
		{"P76", func(r *Record) { r.Steps[0] = append(r.Steps[0], Step{time.Second, 7777}) }},
		{"P66", func(r *Record) { link(r, func(l *LinkV) { l.Floor = 0 }) }},
		{"P50", func(r *Record) {
			a := network(r)
			a.Began += 5 * time.Second
			a.Ended += 5 * time.Second
			r.Receipts[0].At, r.Receipts[0].Version = a.Began-time.Second, a.Version+1
		}},
		{"P52", func(r *Record) { read(r, func(a *Read) bool { return a.Linearizable }).Version = 1 }},
		{"P54", func(r *Record) { network(r).Version -= 100 }},
		{"P55", func(r *Record) { network(r).At = 3 }},
		{"P4 with", func(r *Record) {
			a := network(r)
			r.Outages = append(r.Outages, Span{a.Began - time.Second, a.Ended + 1})
		}},
		{"P8 ", func(r *Record) {
			for _, a := range r.Reads {
				if len(a.Routes) > 0 {
					a.Routes[0].Cost++
				}
			}
		}},
		{"P60", func(r *Record) { w := r.Watches[0]; w.Deltas = slices.Delete(w.Deltas, 5, 15) }},
		{"P61 a", func(r *Record) {
			for _, w := range r.Watches {
				for _, d := range w.Deltas[:min(len(w.Deltas), 200)] {
					clear(d.After.Services)
				}
			}
		}},
		{"P156", func(r *Record) {
			for _, d := range r.Diffs {
				clear(d.After.Links)
			}
		}},
		{"P151", func(r *Record) {
			for k := range r.Stories[0].Events {
				if k%2 == 0 {
					delete(r.Stories[0].Events, k)
				}
			}
		}},
		{"P33 P137", func(r *Record) { saved(r).Outcome = "failed" }},
		{"P33 P137", func(r *Record) { a := void(r); a.Superseded, a.Result = false, 1 }}, // It applies twice.
		{"P143", func(r *Record) { saved(r).Began = time.Hour }},
		{"P143", func(r *Record) { // A write that was given up applies after the next.
			w := saved(r)
			next := r.Writes[slices.IndexFunc(r.Writes, func(n Write) bool { return n.After == w.ID && n.Outcome == "saved" })]
			w.Outcome, w.After = "unconfirmed", next.ID
		}},
		{"P144", func(r *Record) { void(r).Nonce = 7 }},
		{"P144", func(r *Record) { a := void(r); a.Superseded, a.Result = false, 1 }},
		{"P138", func(r *Record) { void(r).Superseded = false }}, // The archive does not say what came of it.
		{"P147", func(r *Record) { // A superseded write's put shows.
			a := r.Archived[slices.IndexFunc(r.Archived, func(a Archived) bool { return a.Superseded && !a.Ops[0].Remove })]
			a.Ops[0].Put.Revision = a.Number
			read(r, func(q *Read) bool { return q.App == a.App && len(q.Services) > 0 }).Services[a.App+"/"+a.Ops[0].Name] = a.Ops[0].Put
		}},
		{"P138", func(r *Record) {
			r.Archived[slices.IndexFunc(r.Archived, func(a Archived) bool { return a.Result == 3 })].Result = 1
		}},
		{"P138", func(r *Record) { // Removals alone are invalid only if they leave half a pair.
			r.Archived[slices.IndexFunc(r.Archived, func(a Archived) bool {
				return a.Result == 2 && !slices.ContainsFunc(a.Ops, func(o Op) bool { return !o.Remove })
			})].Result = 1
		}},
		{"P147", func(r *Record) { clear(read(r, func(a *Read) bool { return len(a.Services) > 0 }).Services) }},
		{"P161", func(r *Record) { r.Logged = r.Logged[1:] }},
		{"P108", func(r *Record) { r.Walks = append(r.Walks, Walk{Path: []int{0, 1}, Delivered: true}) }},
		{"P13 ", func(r *Record) { r.Blamed = append(r.Blamed, "c99 is convicted") }},
		{"P141", func(r *Record) { result(r, 4, 1) }},
		{"P139", func(r *Record) { result(r, 1, 4) }},
		{"P129", func(r *Record) { tenant(r).Out.VLAN += 7 }},
		{"P129", func(r *Record) { tenant(r).Out.Port = "t9" }},
		{"P132", func(r *Record) { // A packet is led through a switch that its service avoids.
			for _, w := range r.Writes {
				if s := w.Ops[0].Put; w.Result == 1 && s.Limits.Switches != "" {
					path := []int{number(s.From), number(strings.Split(s.Limits.Switches, ";")[0]), number(s.To)}
					r.Walks = append(r.Walks, Walk{At: w.Ended, Path: path, Delivered: true, Start: s.start(), Out: s.Out})
					return
				}
			}
		}},
		{"P132", func(r *Record) {
			c := &r.Carried[slices.IndexFunc(r.Carried, func(c Carried) bool { return c.Walk.Delivered && c.Cost > 1 })]
			c.Limits.MaxCost = c.Cost - 1
		}},
		{"P133", func(r *Record) {
			c := r.Carried[slices.IndexFunc(r.Carried, func(c Carried) bool { return c.Walk.Delivered && c.Cost > 1 })]
			o := c
			c.Name, c.Limits.Partner, o.Name, o.Limits.Partner = "shop/a", "b", "shop/b", "a"
			r.Carried = append(r.Carried, c, o)
		}},
		{"P118 a wait", func(r *Record) { r.Waits[0].Put.Out.VLAN += 7 }},
		{"P118 a version", func(r *Record) {
			a := *read(r, func(a *Read) bool { return len(a.Standings) > 0 })
			a.Standings = maps.Clone(a.Standings)
			for name := range a.Standings {
				a.Standings[name] = Standing{}
			}
			r.Reads = append(r.Reads, &a)
		}},
		{"P118 a service", func(r *Record) { r.Walks = nil }},
		{"P85", func(r *Record) {
			for _, a := range r.Reads {
				if l, has := a.Links[r.Mutes[0].Link]; has {
					l.Up = true
					a.Links[r.Mutes[0].Link] = l
				}
			}
		}},
		{"P3 P32", func(r *Record) { clear(r.Gaps) }}, // Links are down though all their frames came.
		{"P87 a key", func(r *Record) { robbed(r, func(s *SwitchV) { s.Contested = false }) }},
		{"P87 only", func(r *Record) { robbed(r, func(s *SwitchV) { s.Contested = s.Contested || s.Gen > r.Thefts[0].Gen }) }},
		{"P24 P171", func(r *Record) {
			t := r.Thefts[0]
			t.Receipts = append(t.Receipts, Report{Pos: Pos{Boot: 1 << 60}})
		}},
		{"P228", func(r *Record) {
			r.Reads[slices.IndexFunc(r.Reads, func(a *Read) bool { return a.Last && len(a.Flows) > 0 })].Loot = []int{r.Thefts[0].Switch}
		}},
		{"P39 P154", func(r *Record) { r.Exits[0].Status = 2 }},
		{"P39 P154", func(r *Record) { r.Exits[0].Text = "context canceled" }},
		{"P37", func(r *Record) { memory(r, false) }},
		{"P36", func(r *Record) { memory(r, true) }},
		{"P34", func(r *Record) {
			r.Amnesias = nil
			read(r, func(a *Read) bool { return a.From != "" && !slices.Contains(r.Liars, a.From) }).Version = 1
		}},
		{"P23", func(r *Record) {
			for _, a := range r.Reads {
				a.Time = a.Time.Add(a.Ended)
			}
		}},
		{"P165 P172", func(r *Record) {
			for _, a := range r.Reads {
				a.Drains = nil
			}
		}},
		{"P35 P51", func(r *Record) { r.Remnants[0].Version -= 20 }},
		{"P3 P34 after", func(r *Record) {
			p := &r.PowerCuts[slices.IndexFunc(r.PowerCuts, func(p PowerCut) bool { return !p.Recovered })]
			p.First = p.Receipt - 1
		}},
		{"P182", func(r *Record) { // The order keeps less than a receipt names.
			lost := judge(r).lost[0]
			r.Receipts = append(r.Receipts, Report{Version: lost[0] + 1})
		}},
		{"P39 P48", func(r *Record) { r.Alarms = append(r.Alarms, "c1 ended") }},
		{"P40", func(r *Record) { r.Stuck = append(r.Stuck, "all vote") }},
		{"P4 99", func(r *Record) { // One update in 90 is just late.
			for i := 0; i < len(r.Updates) && r.Rate > 0; i += 90 {
				r.Updates[i].Certified = r.Updates[i].Issued + promised + 1
			}
			for i := range r.Episodes {
				r.Episodes[i].Busy = 0
			}
		}},
		{"P109", func(r *Record) { // A service that needs no room is left down.
			carrying(r, func(c Carried) bool { return c.Bandwidth == 0 && c.Limits.Partner == "" }).Walk.Delivered = false
		}},
		{"P109", func(r *Record) { // One is left waiting though there is room.
			carrying(r, func(c Carried) bool { return c.Bandwidth > 0 && c.Bandwidth < capacity/100 }).Walk.Delivered = false
		}},
		{"P109", func(r *Record) {
			carrying(r, func(c Carried) bool { return len(c.Walk.Filters) > 0 }).Walk.Filters = nil
		}},
		{"P108", func(r *Record) { // A line's way back misses the firewall.
			w := line(r)
			w.Path, w.Filters = []int{1, 0}, nil
		}},
		{"P129", func(r *Record) { line(r).Out.VLAN ^= 2 }},
		{"P141", func(r *Record) { // A line is applied beside one that has its whole port.
			slices.SortFunc(r.Archived, func(a, b Archived) int { return cmp.Compare(a.Number, b.Number) })
			a := &r.Archived[slices.IndexFunc(r.Archived, func(a Archived) bool { return a.Result == 1 && a.Ops[0].Put.isLine() })]
			other := Op{Name: "other", Put: a.Ops[0].Put, Cond: -1}
			other.Put.In.VLAN, other.Put.Out.Port = wholePort, "t9"
			a.Ops = slices.Insert(a.Ops, 1, other)
		}},
		{"P138", func(r *Record) { // A grant with prefixes allows a line.
			r.Archived[slices.IndexFunc(r.Archived, func(a Archived) bool { return a.Result == 5 && a.Ops[0].Put.isLine() })].Result = 1
		}},
		{"P231", func(r *Record) { slices.Reverse(carrying(r, func(c Carried) bool { return c.Back }).Walk.Path) }},
		{"P232", func(r *Record) {
			for i := range r.Walks {
				r.Walks[i].Rate = 0
			}
		}},
		{"P232", func(r *Record) { // Each policer has the lowest rate, which other services have.
			for i := range r.Walks {
				r.Walks[i].Rate = min(r.Walks[i].Rate, 8000)
			}
		}},
		{"P233", func(r *Record) { carrying(r, policed).Walk.Rate = capacity + 1 }},
		{"P234", func(r *Record) { r.Loads[0].Reserved-- }},
		{"P234", func(r *Record) { r.Loads = r.Loads[1:] }},
		{"P235", func(r *Record) { turn(r, func(t *Turn) { t.State = strings.Replace(t.State, "absent", "down", 1) }) }},
		{"P235", func(r *Record) { turn(r, func(t *Turn) { t.Length-- }) }},
		{"P236", func(r *Record) {
			for i := range r.Datings {
				r.Datings[i].Version--
			}
		}},
	}
}

func planted(spoil func(*Record), r *Record) (done bool) {
	defer func() { done = recover() == nil }()
	spoil(r)
	return
}
