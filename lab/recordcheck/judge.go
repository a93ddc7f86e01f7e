package main

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	freshFor = 515 * time.Millisecond
	jump     = 1e11 // A recovery moves the versions further than this.
)

type verdict struct {
	*Record
	checks   map[string]int
	breaches map[string][]string
	answers  []*Read
	// held says when anyone first had each version, and confirmed when one had it in a receipt or a fresh answer.
	held, confirmed ladder[moment, uint64]
	// lost has the spans of versions that orders gave up.
	lost  [][2]uint64
	roots map[uint64][32]byte
}

func (v *verdict) expect(rule string, holds bool, format string, args ...any) {
	if v.checks[rule]++; !holds {
		if len(v.breaches[rule]) > 50 {
			v.breaches[rule] = append(v.breaches[rule], "")
		} else {
			v.breaches[rule] = append(v.breaches[rule], fmt.Sprintf(format, args...))
		}
	}
}

type rung[K, V any] struct {
	key   K
	value V
}
type ladder[K, V cmp.Ordered] []rung[K, V]

func (l *ladder[K, V]) add(key K, value V) { *l = append(*l, rung[K, V]{key, value}) }
func (l ladder[K, V]) sorted() ladder[K, V] {
	slices.SortFunc(l, func(a, b rung[K, V]) int { return cmp.Compare(a.key, b.key) })
	for i := 1; i < len(l); i++ {
		l[i].value = max(l[i].value, l[i-1].value)
	}
	return l
}
func (l ladder[K, V]) by(key K) (value V) {
	if i := sort.Search(len(l), func(i int) bool { return l[i].key > key }); i > 0 {
		value = l[i-1].value
	}
	return value
}
func (l ladder[K, V]) reached(value V) K {
	return l[sort.Search(len(l), func(i int) bool { return l[i].value >= value })].key
}
func same[K, V comparable](first map[K]V, key K, value V) bool {
	if _, ok := first[key]; !ok {
		first[key] = value
	}
	return first[key] == value
}

// era counts the orders before a version, and binds says whether what one version saved must be in another's history.
func (v *verdict) era(version uint64) (n int) {
	for _, l := range v.lost {
		if version >= l[1] {
			n++
		}
	}
	return n
}
func (v *verdict) givenUp(version uint64) bool {
	return slices.ContainsFunc(v.lost, func(l [2]uint64) bool { return version > l[0] && version < l[1] })
}
func (v *verdict) binds(saved uint64, era int) bool { return v.era(saved) == era || !v.givenUp(saved) }
func (v *verdict) vouched(a *Read) bool             { return !a.Stale && !slices.Contains(v.Liars, a.From) }

func judge(r *Record) *verdict {
	v := &verdict{Record: r, checks: map[string]int{}, breaches: map[string][]string{}}
	v.answers = slices.DeleteFunc(slices.Clone(r.Reads), func(a *Read) bool { return a.Err != "" })
	slices.SortStableFunc(v.answers, func(a, b *Read) int { return cmp.Compare(a.Version, b.Version) })
	for _, r := range r.Receipts {
		v.confirmed.add(r.At, r.Version)
	}
	for _, w := range r.Writes {
		v.confirmed.add(w.Ended, w.Version)
	}
	for _, c := range r.Changes {
		v.held.add(c.Ended, c.Version)
	}
	for _, a := range v.answers {
		if v.held.add(a.Ended, a.Version); v.vouched(a) {
			v.confirmed.add(a.Ended, a.Version)
		}
	}
	v.held, v.confirmed = append(v.held, v.confirmed...).sorted(), v.confirmed.sorted()
	v.certificates()
	v.agreement()
	v.facts()
	v.recency()
	v.outages()
	v.routes()
	v.watches()
	v.writes()
	v.packets()
	v.keepAlives()
	v.thefts()
	v.disks()
	v.shown()
	v.times()
	v.drains()
	for _, w := range v.Walks {
		escaped := w.Delivered && region(w.Path[0]) == "west" && region(w.Path[len(w.Path)-1]) == "east" && !slices.ContainsFunc(w.Filters, isFirewall)
		v.expect("P108 rules never loop or miss the firewall", !w.Looped && !escaped, "%+v", w)
	}
	for _, text := range r.Blamed {
		v.expect("P13 P21 only liars are blamed", slices.Contains(r.Liars, strings.Fields(text)[0]), "%s", text)
	}
	v.expect("P39 P48 P87 no crash or false alarm", len(r.Alarms) == 0, "%d: %s", len(r.Alarms), strings.Join(r.Alarms[:min(5, len(r.Alarms))], "\n      "))
	v.checks["P40 P174 P188 all get going again"] += len(r.Episodes)
	v.expect("P40 P174 P188 all get going again", len(r.Stuck) == 0, "%s", strings.Join(r.Stuck, "\n      "))
	return v
}

type header struct {
	Epoch, Term, Height, Time                              uint64
	Closing, Proposer                                      uint32
	Incarnation, Pardon                                    uint64
	Parent, ParentRoot, Entries, Opening, Root, NextRoster [32]byte
}

func encode(fixed any) []byte { return get(binary.Append(nil, binary.BigEndian, fixed)) }

func (v *verdict) certificates() {
	var trust pb.Trust
	get(0, trust.UnmarshalVT(v.Trust))
	rosters, lossless := map[uint64][]byte{1: trust.Roster}, [][2]uint64{}
	for i, change := range trust.Changes {
		rosters[uint64(i+2)] = change.Roster
		roster := new(pb.Roster)
		if get(0, roster.UnmarshalVT(change.Roster)); roster.LastRecovery == roster.Epoch {
			if v.lost = append(v.lost, [2]uint64{roster.Terms.Follows[0].Kept, roster.Terms.Start}); roster.Terms.LossUntil == 0 {
				lossless = append(lossless, v.lost[len(v.lost)-1])
			}
		}
	}
	for _, l := range lossless {
		for _, c := range v.confirmed {
			v.expect("P182 a recovery loses nothing saved", c.value <= l[0] || c.value >= l[1], "version %d was saved, and the order keeps %d", c.value, l[0])
		}
	}
	blocks := map[[2]uint64][32]byte{}
	v.roots = map[uint64][32]byte{}
	for _, encoded := range v.Certs {
		c, roster, h := new(pb.Certificate), new(pb.Roster), header{}
		get(0, c.UnmarshalVT(encoded))
		get(binary.Decode(c.Header, binary.BigEndian, &h))
		version := h.Height - uint64(h.Closing)
		if rosters[h.Epoch] != nil {
			get(0, roster.UnmarshalVT(rosters[h.Epoch]))
			n, block, rosterHash := len(roster.Members), sha256.Sum256(encode(h)), sha256.Sum256(rosters[h.Epoch])
			signers := slices.DeleteFunc(roster.Members, func(m *pb.Member) bool {
				return !slices.ContainsFunc(c.Votes, func(vote *pb.Endorsement) bool {
					s := vote.Stamp
					digest := sha256.Sum256(slices.Concat(encode([]uint64{uint64(vote.Member), h.Epoch, h.Term, h.Height, 0, s.GetIncarnation(), s.GetCounter(), s.GetPardon()}), block[:], rosterHash[:]))
					return vote.Member == m.Id && ed25519.Verify(m.Key, slices.Concat([]byte("cairn/1 commit\x00"), trust.Cluster, digest[:]), vote.Signature)
				})
			})
			v.expect("P3 P11 P32 a receipt has a quorum of true votes", len(signers) >= (n+(n-1)/3+2)/2, "version %d has %d true votes of %d", version, len(signers), n)
		}
		v.expect("P1 one block at a height", same(v.roots, version, h.Root) && same(blocks, [2]uint64{h.Epoch, h.Height}, sha256.Sum256(c.Header)) && same(blocks, [2]uint64{h.Epoch, h.Height - 1}, h.Parent), "at height %d", h.Height)
	}
	for _, r := range v.Receipts {
		v.expect("P3 P11 P32 a receipt has a quorum of true votes", v.roots[r.Version] == r.Root, "s%d's receipt for version %d has no certificate", r.Switch, r.Version)
	}
}

func differ[K, V comparable](known, other map[K]V, merge bool) (text string) {
	for k, x := range other {
		if y, ok := known[k]; ok && x != y && !excused(x, y) {
			text = fmt.Sprintf("%v: %+v against %+v", k, x, y)
		} else if merge {
			known[k] = x
		}
	}
	return text
}

func excused(x, y any) bool {
	a, ok := x.(SwitchV)
	b, _ := y.(SwitchV)
	a.Restored = b.Restored
	return *lenient && ok && a == b
}

// against says where another state differs from what is known in s.
func (s State) against(o State, merge bool) string {
	return differ(s.Links, o.Links, merge) + differ(s.Switches, o.Switches, merge) + differ(s.Flows, o.Flows, merge) + differ(s.Policies, o.Policies, merge) + differ(s.Services, o.Services, merge)
}

func (s State) apply(o State) {
	maps.Copy(s.Links, o.Links)
	maps.Copy(s.Switches, o.Switches)
	maps.Copy(s.Flows, o.Flows)
	maps.Copy(s.Policies, o.Policies)
	maps.Copy(s.Services, o.Services)
}

func (v *verdict) agreement() {
	const rule = "P1 P49 P148 P156 a version has one root and one set of facts"
	for _, w := range v.Writes {
		v.expect(rule, w.Outcome != "saved" || same(v.roots, w.Version, w.Root), "the write %s has another root", w.ID)
	}
	known, at := newState(), uint64(0)
	for _, a := range v.answers {
		if a.Version != at {
			known, at = newState(), a.Version
		}
		text := known.against(a.State, true)
		v.expect(rule, same(v.roots, a.Version, a.Root) && text == "", "%v: %s", a, text)
	}
}

func (v *verdict) facts() {
	const evidence, durable = "P2 P24 P25 only what switches did and signed shows", "P3 P32 P34 P103 what is saved stays"
	ended := len(v.Stuck) == 0 || slices.ContainsFunc(v.answers, func(a *Read) bool { return a.Last })
	for _, u := range v.Updates {
		v.expect("P76 P82 P86 in the end the view is the network", u.Certified != never || u.Forgotten || !ended, "%+v is never certified", u)
	}
	signed := make([]ladder[moment, string], len(v.LinksAt))
	text := func(p Pos) string { return fmt.Sprintf("%020d.%010d", p.Boot, p.Seq) }
	for _, r := range v.Signed {
		signed[r.Switch].add(r.At, text(r.Pos))
	}
	for _, l := range signed {
		l.sorted()
	}
	var saved []ladder[uint64, int]
	var kept []ladder[uint64, string]
	era := -1
	for _, a := range v.answers {
		if v.era(a.Version) != era {
			era, saved, kept = v.era(a.Version), make([]ladder[uint64, int], len(v.Steps)), make([]ladder[uint64, string], len(v.LinksAt))
			for _, u := range v.Updates {
				if u.Certified != never && v.binds(u.Version, era) {
					saved[u.Object].add(u.Version, u.Step)
				}
			}
			for _, r := range v.Receipts {
				kept[r.Switch].add(r.Version, text(r.Pos))
			}
			for _, l := range saved {
				l.sorted()
			}
			for _, l := range kept {
				l.sorted()
			}
		}
		v.expect(evidence, len(a.Strays) == 0, "%v shows %v", a, a.Strays)
		existed := v.held.reached(a.Version)
		one := func(object int, value uint64) {
			steps, shows := v.Steps[object], func(s Step) bool { return s.Value == value }
			first, taken := saved[object].by(a.Version), sort.Search(len(steps), func(i int) bool { return steps[i].At > existed })
			recent := slices.ContainsFunc(steps[first:max(taken, first+1)], shows)
			if !recent && value == 0 {
				recent = v.mayBeDown(object, steps[first].At, existed) || v.mayBeErased(object, a) ||
					taken > first+1 && v.mayBeShunned(a.Links[object], steps[first].At, existed)
			}
			happened := recent || slices.ContainsFunc(steps[:taken], shows)
			if v.checks[evidence]++; recent && !a.Last {
				v.checks[durable]++
				return
			}
			v.expect(evidence, happened, "%v shows %d for object %d", a, value, object)
			v.expect(durable, recent || !happened, "%v shows %d for object %d, whose step %d was saved: %v", a, value, object, first, steps[first:min(len(steps), first+4)])
			if a.Last {
				v.expect("P76 P82 P86 in the end the view is the network", shows(steps[len(steps)-1]), "%v shows %d for object %d, not %v", a, value, object, steps[len(steps)-1])
			}
		}
		for i, l := range a.Links {
			one(i, uint64(l.Cost))
			ends := v.Links[i].Ends
			x, okx := a.Switches[ends[0]]
			y, oky := a.Switches[ends[1]]
			if okx && oky {
				drained := x.Drained || y.Drained
				for _, d := range a.Drains {
					drained = drained || d.Until.After(a.Time) && (d.Port == port(i) || d.Port == "" && slices.Contains(ends[:], number(d.Switch)))
				}
				sound := l.Up && l.Floor != 0 && l.Cost >= l.Floor && !x.Revoked && !y.Revoked && !x.Contested && !y.Contested && !drained
				v.expect("P66 P172 a link is usable by the table", (l.Usable == sound || sound && !a.HasPlan) && l.Unvouched == (l.Usable && x.Absent && y.Absent), "%v: link %d is %+v between %+v and %+v, with %v", a, i, l, x, y, a.Drains)
			}
		}
		for object, value := range a.Flows {
			one(object, value)
		}
		for at, p := range a.Streams {
			v.expect(evidence, text(p) <= signed[at].by(existed) || p.Seq == 0, "%v has s%d at %v", a, at, p)
			v.expect("P33 P189 a stream never goes back", text(p) >= kept[at].by(a.Version), "%v has s%d at %v, before %s", a, at, p, kept[at].by(a.Version))
			if s := a.Switches[at]; !s.Revoked && !s.Restored && p.Seq > 0 {
				// The report that the version shows was signed no later than it was saved, and saved before any later receipt.
				quiet := a.Ended - signed[at].reached(min(text(p), signed[at].by(never)))
				v.expect("P72 only a switch that is silent for 90 s is absent", !s.Absent && !s.Silent || quiet > 78*time.Second, "%v has s%d as %+v after %v", a, at, s, quiet)
			}
			if s := a.Switches[at]; a.Last {
				v.expect("P76 P82 P86 in the end the view is the network", !s.Absent && !s.Silent && !s.Restored && !s.Contested, "%v has s%d as %+v", a, at, s)
			}
		}
	}
}

func (v *verdict) recency() {
	given := map[string]ladder[moment, uint64]{}
	for _, a := range v.answers {
		if a.From == "" {
			given[a.Client] = append(given[a.Client], rung[moment, uint64]{a.Ended, a.Version})
		}
	}
	for _, l := range given {
		l.sorted()
	}
	for _, a := range v.answers {
		from := a.Began
		if a.Kind == "watch" {
			from = max(from, a.Ended-20*time.Millisecond)
		}
		if due := v.confirmed.by(from - freshFor); v.vouched(a) {
			v.expect("P50 a fresh read is at most 515 ms behind", a.Version >= due, "%v lacks version %d, which was known at %v", a, due, v.confirmed.reached(due))
		}
		if due := v.confirmed.by(a.Began); a.Linearizable {
			v.expect("P52 a linearizable read has all before it", a.Version >= due && !a.Stale, "%v is stale, or lacks version %d", a, due)
		}
		if due := v.held.by(a.Began); a.Linearizable {
			v.expect("P52 a linearizable read has all that a stale read saw", a.Version >= due, "%v lacks version %d", a, due)
		}
		before := given[a.Client].by(a.Began)
		v.expect("P54 one client never goes back untagged", a.Version >= before || a.Stale || a.From != "", "%v follows version %d", a, before)
		v.expect("P55 At, AtLeast and Age", a.Version >= a.AtLeast && a.Version == cmp.Or(a.At, a.Version) && (a.Stale || a.Age == 0), "%v named %d, and has the age %v", a, a.At+a.AtLeast, a.Age)
	}
}

func (v *verdict) outages() {
	const rule = "P4 with no quorum nothing is saved or fresh"
	for _, o := range v.Outages {
		for _, u := range v.Updates {
			if steps := v.Steps[u.Object]; u.Issued > o.Began && u.Issued < o.Ended && u.Object >= len(v.Links) {
				undone := slices.ContainsFunc(steps[u.Step:], func(s Step) bool { return s.Value == 0 && s.At < u.Certified })
				v.expect(rule, u.Certified > o.Ended || undone, "%+v is within the outage %v", u, o)
			}
		}
		for _, w := range v.Writes {
			if w.Began > o.Began && w.Ended < o.Ended {
				v.expect(rule, w.Outcome != "saved", "the write %s is saved within the outage %v", w.ID, o)
			}
		}
		for _, a := range v.answers {
			if a.Began > o.Began+freshFor && a.Ended < o.Ended {
				if a.At == 0 && a.From == "" && a.Client == "plain" {
					v.checks["P51 stale answers in outages (counted, not judged)"]++
				}
				v.expect(rule, !v.vouched(a), "%v is fresh within the outage %v", a, o)
			}
		}
	}
}

func (s State) roles(src, dst int) []string {
	return strings.FieldsFunc(s.Policies[s.Switches[src].Region+">"+s.Switches[dst].Region], func(r rune) bool { return r == ';' })
}

func (s State) weight(i int) uint64 {
	if l := s.Links[i]; l.Unvouched {
		return uint64(l.Cost) + 1<<44
	}
	return uint64(s.Links[i].Cost)
}

func (r *Record) cheapest(s State, src, dst int, limits Limits) (least uint64, found bool) {
	type place struct{ sw, met int }
	roles := s.roles(src, dst)
	enter := func(sw, met int) place {
		for met < len(roles) && s.Switches[sw].Role == roles[met] {
			met++
		}
		return place{sw, met}
	}
	best := map[place]uint64{enter(src, 0): 0}
	for queue := []place{enter(src, 0)}; len(queue) > 0; queue = queue[1:] {
		at := queue[0]
		for _, i := range r.LinksAt[at.sw] {
			next := enter(r.Links[i].beyond(at.sw), at.met)
			if known, ok := best[next]; s.Links[i].Usable && !limits.barsSwitch(next.sw) && !limits.barsLink(i) && (!ok || best[at]+s.weight(i) < known) {
				best[next], queue = best[at]+s.weight(i), append(queue, next)
			}
		}
	}
	least, found = best[place{dst, len(roles)}]
	return least, found
}

func (v *verdict) routes() {
	networks := map[uint64]*Read{}
	for _, a := range v.answers {
		if a.Kind == "network" || a.Kind == "copy" {
			networks[a.Version] = a
		}
	}
	for _, a := range v.answers {
		for _, r := range a.Routes {
			if n := networks[a.Version]; n != nil && r.Src != r.Dst {
				least, found := v.cheapest(n.State, r.Src, r.Dst, Limits{Switches: sw(r.Avoid)})
				at, total, roles, sound := r.Src, uint64(0), n.roles(r.Src, r.Dst), true
				for hop := 0; hop < len(r.Path); hop++ {
					for len(roles) > 0 && n.Switches[at].Role == roles[0] {
						roles = roles[1:]
					}
					if sound = sound && r.Path[hop] == sw(at) && at != r.Avoid; hop < len(r.Ports) {
						i := number(r.Ports[hop])
						sound = sound && n.Links[i].Usable && slices.Contains(v.LinksAt[at], i)
						at, total = v.Links[i].beyond(at), total+n.weight(i)
					}
				}
				v.expect("P8 P67 P68 P71 a route is the cheapest under the policy", found == (r.Path != nil) && (!found || sound && at == r.Dst && len(roles) == 0 && total == least && r.Cost == least%(1<<44)), "%v gives %+v under %v; the least is %d (%v)", a, r, n.roles(r.Src, r.Dst), least, found)
			}
		}
	}
}

// watches replays each watch, and holds the sum against every other answer of each version that it passes.
func (v *verdict) watches() {
	const rule = "P60 P61 a watch leaves nothing out"
	whole := map[uint64]*Read{}
	for _, a := range v.answers {
		if a.Kind == "network" || a.Kind == "copy" {
			whole[a.Version] = a
		}
	}
	for _, w := range v.Watches {
		s, deltas := newState(), w.Deltas
		s.apply(w.Base.State)
		for _, a := range v.answers[sort.Search(len(v.answers), func(i int) bool { return v.answers[i].Version >= w.Base.Version }):] {
			if a.Version > w.Until {
				break
			}
			for ; len(deltas) > 0 && deltas[0].Version <= a.Version; deltas = deltas[1:] {
				text := s.against(deltas[0].Before, false)
				v.expect(rule, text == "", "%s's watch from %d says at %d that before it %s", w.Who, w.Base.Version, deltas[0].Version, text)
				s.apply(deltas[0].After)
			}
			if a.Kind != "watch" && v.binds(a.Version, v.era(w.Until)) {
				text := s.against(a.State, false)
				v.expect(rule, text == "", "%v has %s in %s's watch from %d", a, text, w.Who, w.Base.Version)
				if text != "" {
					differ(s.Switches, a.Switches, false)
					maps.Copy(s.Switches, a.Switches) // One breach for each change that is missed.
				}
			}
		}
	}
	for _, d := range v.Diffs {
		if from := whole[d.From]; from != nil {
			s := newState()
			s.apply(from.State)
			text := s.against(d.Before, false)
			s.apply(d.After)
			for _, a := range v.answers[sort.Search(len(v.answers), func(i int) bool { return v.answers[i].Version >= d.Version }):] {
				if a.Version > d.Version {
					break
				}
				text = cmp.Or(text, s.against(a.State, false))
			}
			v.expect("P156 diff gives all that differs", text == "", "from %d to %d: %s", d.From, d.Version, text)
		}
	}
	for _, story := range v.Stories {
		versions := slices.Sorted(maps.Keys(story.Events))
		for _, a := range v.answers {
			l, has := a.Links[story.Link]
			if i := sort.Search(len(versions), func(i int) bool { return versions[i] > a.Version }); has && i > 0 && a.Version <= story.Version && !v.givenUp(a.Version) && v.Complete {
				e := story.Events[versions[i-1]]
				v.expect("P151 P155 history has each change of a link", e.Cost == l.Cost && e.Usable == l.Usable && e.Floor == l.Floor, "%v has link %d as %+v, and %s's history as %+v since %d", a, story.Link, l, story.Who, e, versions[i-1])
			}
		}
	}
}

func (v *verdict) writes() {
	if !v.Complete {
		return
	}
	const once, order, outcome, plan = "P33 P137 P139 a write is saved once, as its receipt says", "P143 P144 writes keep their order", "P138 P140 outcomes follow from conditions and grants", "P161 P165 apply tells the truth"
	logged, drafted := map[string]uint64{}, map[string]bool{}
	slices.SortFunc(v.Logged, func(a, b Logged) int { return cmp.Compare(a.Version, b.Version) })
	v.Logged = slices.DeleteFunc(v.Logged, func(l Logged) bool { return v.givenUp(l.Version) })
	for _, c := range v.Changes {
		drafted[c.Note] = true
	}
	for _, l := range v.Logged {
		v.expect(plan, drafted[l.Note] && logged[l.Note] == 0, "%+v was not applied, or is there twice", l)
		logged[l.Note] = l.Version
	}
	for _, c := range v.Changes {
		at := logged[c.Note]
		v.expect(plan, c.Outcome == "unknown" || c.Outcome == "refused" && at == 0 || c.Outcome == "certified" && (v.givenUp(c.Version) || at != 0 && at <= c.Version), "%+v is logged at %d", c, at)
	}
	quota := func(a *app, version uint64) (least, most int) {
		least, most = a.quota, a.quota
		for _, l := range v.Logged {
			if q := 0; l.Version <= version && strings.HasPrefix(l.Note, "quota-"+a.name) {
				if _, _ = fmt.Sscanf(l.Note, "quota-"+a.name+"-%d-", &q); l.Version < version {
					least, most = q, q
				}
				least, most = min(least, q), max(most, q)
			}
		}
		return least, most
	}
	sent, kept := map[string]Write{}, map[string]Archived{}
	for _, w := range v.Writes {
		sent[w.ID] = w
	}
	slices.SortFunc(v.Archived, func(a, b Archived) int { return cmp.Compare(a.Number, b.Number) })
	var claims []claim
	ledgers := map[string]ledger{}
	for _, app := range apps {
		ledger, last := ledger{{0, map[string]Service{}}}, Archived{}
		for _, a := range v.Archived {
			if a.App != app.name || v.givenUp(a.Version) {
				continue
			}
			id := a.Ops[len(a.Ops)-1].Name
			w := sent[id]
			v.expect(once, w.App == a.App && slices.Equal(w.Ops, a.Ops) && w.Outcome != "failed" && kept[id].Number == 0, "%+v is saved; sent as %+v; saved before as %+v", a, w, kept[id])
			v.expect(order, a.Version >= last.Version && a.Number > last.Number, "%+v follows %+v", a, last)
			kept[id], last = a, a
			next, right := maps.Clone(ledger[len(ledger)-1].value), []int32{}
			least, most := quota(app, a.Version)
			sure, c := false, claim{Archived: a}
			for _, o := range a.Ops {
				key := app.name + "/" + o.Name
				old, had := next[key]
				if o.Cond >= 0 && uint64(o.Cond) != old.Revision {
					right, sure = append(right, 3), true
				}
				if o.Put.Revision = old.Revision; o.Remove {
					delete(next, key)
				} else if o.Put != old {
					o.Put.Revision = a.Number
					if next[key] = o.Put; !strings.HasPrefix(o.Put.Prefix, "10.") {
						right, sure = append(right, 5), true
					}
					c.puts = append(c.puts, o.Put)
					for other, s := range next {
						c.own = c.own || other != key && o.Put.clashes(s, true)
					}
					if len(next) > least {
						right, sure = append(right, 6), sure || len(next) > most && !had
					}
					right = append(right, 2, 4) // An end may be revoked, or both the same. Conflicts are judged apart.
				}
				if sure {
					break
				}
			}
			if !sure && hasHalfAPair(next) {
				right, sure = append(right, 2), true
			}
			v.expect(outcome, a.Result == 1 && !sure || slices.Contains(right, a.Result), "%+v should have come to %v", a, right)
			if claims = append(claims, c); a.Result == 1 {
				ledger = append(ledger, rung[uint64, map[string]Service]{a.Version, next})
			}
		}
		ledgers[app.name] = ledger
		at := func(version uint64) map[string]Service {
			return ledger[sort.Search(len(ledger), func(i int) bool { return ledger[i].key > version })-1].value
		}
		for _, a := range v.answers {
			if a.App == app.name && !v.givenUp(a.Version) {
				v.expect("P147 a list of services is what the writes leave", maps.Equal(a.Services, at(a.Version)), "%v lists %v, not %v", a, a.Services, at(a.Version))
			}
		}
		for _, w := range v.Watches {
			s := maps.Clone(at(w.Base.Version))
			for _, d := range w.Deltas {
				for key, x := range d.After.Services {
					if s[key] = x; x == (Service{}) || !strings.HasPrefix(key, app.name) {
						delete(s, key)
					}
				}
				if w.Who != "copier" && !v.givenUp(d.Version) {
					v.expect("P61 a mirror's watch has each change of a service", maps.Equal(s, at(d.Version)), "%s at %d has %v, not %v", w.Who, d.Version, s, at(d.Version))
				}
			}
		}
	}
	v.conflicts(claims, ledgers)
	told := map[string]ladder[moment, uint64]{}
	for _, w := range v.Writes {
		told[w.App] = append(told[w.App], rung[moment, uint64]{w.Ended, w.Revision})
	}
	for _, l := range told {
		l.sorted()
	}
	for _, w := range v.Writes {
		if a := kept[w.ID]; w.Outcome == "saved" && !v.givenUp(w.Version) {
			v.expect(once, a.Number == w.Revision && a.Result == w.Result && a.Version <= w.Version, "%+v is kept as %+v", w, a)
			v.expect(order, w.Revision > told[w.App].by(w.Began) && w.Revision > sent[w.After].Revision, "%+v has overtaken %+v", w, sent[w.After])
		}
	}
}

func percentiles(w []time.Duration) string {
	if slices.Sort(w); len(w) == 0 {
		return "none"
	}
	at := func(p int) int64 { return w[(len(w)*p+99)/100-1].Milliseconds() }
	return fmt.Sprintf("%d/%d/%d ms of %d", at(50), at(99), at(100), len(w))
}

var digits = regexp.MustCompile(`[0-9][0-9a-f.:]*`)

func (v *verdict) print() (status int) {
	fmt.Println("episodes, with p50/p99/worst of flows' waits, and the plain reads that failed:")
	for _, e := range v.Episodes {
		var waits, after, reads, writes []time.Duration
		stale := 0
		for _, w := range v.Writes {
			if w.Began >= e.Began && w.Began < e.Ended && w.App == apps[1].name && (w.Outcome == "saved" || w.Ended-w.Began > time.Second) {
				writes = append(writes, w.Ended-w.Began)
			}
		}
		for _, u := range v.Updates {
			if u.Issued >= e.Began && u.Issued < e.Ended && u.Certified != never && (u.Object >= len(v.Links) || *timed) {
				if waits = append(waits, u.Certified-u.Issued); u.Certified > e.Mended {
					after = append(after, u.Certified-max(u.Issued, e.Mended))
				}
			}
		}
		failed := map[string]int{}
		for _, a := range v.Reads {
			if a.Began >= e.Began && a.Began < e.Ended && !a.Linearizable && a.From == "" && a.At == 0 && a.AtLeast == 0 && !strings.HasPrefix(a.Client, "via") && a.Kind != "watch" {
				if v.checks["P4 P51 plain reads (counted, not judged)"]++; a.Err != "" {
					text := strings.ReplaceAll(digits.ReplaceAllString(a.Err, "N"), "\n", " ")
					failed[fmt.Sprintf("%s: %.130s", a.Kind, text)]++
				} else {
					if reads = append(reads, a.Ended-a.Began); a.Stale {
						stale++
					}
				}
			}
		}
		fmt.Printf("%6.1f %6.1f %6.1f %.36s: %s; after the mend %s; writes %s; reads %s, %d stale\n", e.Began.Seconds(), min(e.Mended, 9999*time.Second).Seconds(), min(e.Ended, 9999*time.Second).Seconds(), e.What, percentiles(waits), percentiles(after), percentiles(writes), percentiles(reads), stale)
		for _, text := range slices.Sorted(maps.Keys(failed)) {
			if *failures {
				fmt.Printf("          %d x %s\n", failed[text], text)
			}
		}
	}
	calls := map[string][]string{}
	for _, c := range v.Calls {
		if v.checks["P57 P64 P178 held reads, cairnctl's reads and backups (counted, not judged)"]++; c.Err != "" {
			text := fmt.Sprintf("%s: %.150s", strings.Fields(c.Line)[0], strings.ReplaceAll(digits.ReplaceAllString(c.Err, "N"), "\n", " "))
			calls[text] = append(calls[text], fmt.Sprintf("%.1f", c.Began.Seconds()))
		}
	}
	for _, text := range slices.Sorted(maps.Keys(calls)) {
		fmt.Printf("CALL %d x %s %v\n", len(calls[text]), text, calls[text][:min(6, len(calls[text]))])
	}
	// A switch starves if a flow of its own waits while those of others are saved in time.
	quick := map[int64]bool{}
	for _, u := range v.Updates {
		if u.Object >= len(v.Links) && u.Certified-u.Issued < 400*time.Millisecond && v.Steps[u.Object][u.Step].Value != 0 {
			quick[int64(u.Issued/(250*time.Millisecond))] = true
		}
	}
	for _, w := range v.Writes {
		starved := moment(0)
		for at := w.Began; at < w.Ended && *slow > 0; at += 250 * time.Millisecond {
			if quick[int64(at/(250*time.Millisecond))] {
				starved += 250 * time.Millisecond
			}
		}
		if starved > *slow {
			fmt.Printf("SLOW %s's write %d for %v, from %.2f to %.2f: %s %.200q\n", w.App, w.Revision, starved, w.Began.Seconds(), w.Ended.Seconds(), w.Outcome, w.Err)
		}
	}
	until := map[int]moment{}
	for _, u := range v.Updates {
		if u.Object >= len(v.Links) && u.Certified != never && u.Issued > until[u.Switch] && *starving > 0 {
			starved := moment(0)
			for at := u.Issued; at < u.Certified; at += 250 * time.Millisecond {
				if quick[int64(at/(250*time.Millisecond))] {
					starved += 250 * time.Millisecond
				}
			}
			if starved > *starving {
				until[u.Switch] = u.Certified
				fmt.Printf("STARVED s%d for %v, from %.2f to %.2f\n", u.Switch, starved, u.Issued.Seconds(), u.Certified.Seconds())
			}
		}
	}
	first, last := map[int]Sample{}, map[int]Sample{}
	for _, s := range v.Samples {
		if _, ok := first[s.Pid]; !ok {
			first[s.Pid] = s
		}
		last[s.Pid] = s
	}
	for pid, a := range first {
		if b := last[pid]; b.At-a.At > 100*time.Second {
			fmt.Printf("%s from %.0f to %.0f s: %d to %d MiB, %d to %d files, %d to %d threads or goroutines\n", a.Who, a.At.Seconds(), b.At.Seconds(), a.KiB>>10, b.KiB>>10, a.Files, b.Files, a.Others, b.Others)
		}
	}
	fmt.Println("versions given up:", v.lost)
	for _, rule := range slices.Sorted(maps.Keys(v.checks)) {
		fmt.Printf("RULE %9d checks, %5d broken: %s\n", v.checks[rule], len(v.breaches[rule]), rule)
		for _, text := range v.breaches[rule][:min(3, len(v.breaches[rule]))] {
			fmt.Printf("      %.1500s\n", text)
			status = 1
		}
	}
	return status
}
