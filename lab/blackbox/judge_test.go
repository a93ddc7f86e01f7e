package blackbox

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

type rule string

const (
	agreement   rule = "a version has one block, one root and one set of facts"
	certificate rule = "a receipt has five true commit votes of its epoch's controllers"
	evidence    rule = "a version shows nothing that its switches had not done and signed"
	durability  rule = "every version from a receipt's own on shows that update, or a later one"
	settling    rule = "in the end every update is certified, and the view is the true network"
	freshness   rule = "a fresh read holds all that was saved 515 ms before it began"
	linearity   rule = "a linearizable read holds all that was saved before it began"
	monotony    rule = "a client never goes back without a stale tag, and gets the versions that it names"
	refusal     rule = "with no quorum nothing new is saved, and reads are stale"
	routing     rule = "a route is the cheapest that meets the policy at its version"
	forwarding  rule = "installed rules never loop, or deliver round a firewall"
	once        rule = "a saved write was sent, is saved once, and is what its receipt says"
	ordering    rule = "writes take their numbers in order, with no gap"
	outcomes    rule = "a write's outcome follows from its conditions, its grant and the writes before it"
	listing     rule = "a version's services are those that its writes leave, and no two take the same traffic"
	blame       rule = "only liars are blamed, and nothing raises an alarm"
	speed       rule = "with a quorum, 99% of updates and of writes are saved within 500 ms"
	motion      rule = "with a quorum, no update or write waits for 5 s"
	answering   rule = "with an honest controller in reach, a plain read gets an answer"
)

var rules = []rule{
	agreement, certificate, evidence, durability, settling, freshness, linearity, monotony, refusal, routing, forwarding,
	once, ordering, outcomes, listing, blame, speed, motion, answering,
}

const (
	promise, stall = 500 * time.Millisecond, 5 * time.Second
	// freshFor adds the time for which a client shares one poll.
	freshFor = promise + 15*time.Millisecond
	// A recovery moves each switch's boot and each application's last number to a multiple of these.
	bootsPerEpoch, writesPerEpoch = 1e9, 1e12
)

type verdict struct {
	*record
	checks   map[rule]int
	breaches map[rule][]string
	// spans has the times of the breaches that a starved machine can cause.
	spans   map[rule][]span
	answers []read
	// held says when anyone first had each version, and confirmed when one had it in a receipt or a fresh answer.
	held, confirmed ladder[moment, uint64]
}

func (v *verdict) expect(r rule, holds bool, format string, args ...any) {
	if v.checks[r]++; !holds {
		v.breaches[r] = append(v.breaches[r], fmt.Sprintf(format, args...))
	}
}

func (v *verdict) expectWithin(s span, r rule, holds bool, format string, args ...any) {
	if v.expect(r, holds, format, args...); holds {
		return
	}
	if i := slices.IndexFunc(v.spans[r], s.meets); i >= 0 {
		v.spans[r][i] = span{min(s.Began, v.spans[r][i].Began), max(s.Ended, v.spans[r][i].Ended)}
	} else {
		v.spans[r] = append(v.spans[r], s)
	}
}

func judge(r *record, timed bool) *verdict {
	v := &verdict{record: r, checks: map[rule]int{}, breaches: map[rule][]string{}, spans: map[rule][]span{}}
	v.answers = slices.DeleteFunc(slices.Clone(r.Reads), func(a read) bool { return a.Err != "" })
	for _, r := range r.Receipts {
		v.confirmed.add(r.At, r.Version)
	}
	for _, w := range r.Writes {
		v.confirmed.add(w.Ended, w.Version)
	}
	for _, a := range v.answers {
		if v.held.add(a.Ended, a.Version); v.vouched(a) {
			v.confirmed.add(a.Ended, a.Version)
		}
	}
	v.held, v.confirmed = append(v.held, v.confirmed...).sorted(), v.confirmed.sorted()

	v.judgeAgreement()
	v.judgeFacts()
	v.judgeStreams()
	v.judgeRecency()
	v.judgeOutages()
	v.judgeRoutes()
	v.judgeWalks()
	v.judgeWrites()
	for _, text := range r.Blamed {
		v.expect(blame, slices.Contains(r.Liars, strings.Fields(text)[0]), "%s", text)
	}
	v.expect(blame, len(r.Alarms) == 0, "%s", strings.Join(r.Alarms, "\n"))
	if timed {
		v.judgeSpeed()
	}
	v.judgeMotion()
	v.judgeFailedReads()
	return v
}

// vouched says whether an answer is called fresh, by someone whose word counts.
func (v *verdict) vouched(a read) bool { return !a.Stale && !slices.Contains(v.Liars, a.From) }

// ladder is a value that only rises with its key, once it is sorted.
type ladder[K, V cmp.Ordered] []rung[K, V]

type rung[K, V any] struct {
	key   K
	value V
}

func (l *ladder[K, V]) add(key K, value V) { *l = append(*l, rung[K, V]{key, value}) }

func (l ladder[K, V]) sorted() ladder[K, V] {
	slices.SortFunc(l, func(a, b rung[K, V]) int { return cmp.Compare(a.key, b.key) })
	for i := 1; i < len(l); i++ {
		l[i].value = max(l[i].value, l[i-1].value)
	}
	return l
}

// by returns the highest value at a key or before it.
func (l ladder[K, V]) by(key K) (value V) {
	if i := sort.Search(len(l), func(i int) bool { return l[i].key > key }); i > 0 {
		value = l[i-1].value
	}
	return value
}

// reached returns the first key with a value that high, which there must be.
func (l ladder[K, V]) reached(value V) K {
	return l[sort.Search(len(l), func(i int) bool { return l[i].value >= value })].key
}

func sortAll[K, V cmp.Ordered](ladders []ladder[K, V]) {
	for _, l := range ladders {
		l.sorted()
	}
}

// judgeFacts holds each value that was read between the last step saved by its version, and the last taken before anyone had that version.
func (v *verdict) judgeFacts() {
	savedSteps := make([]ladder[uint64, int], len(v.Steps))
	for _, u := range v.Updates {
		v.expect(settling, u.Certified != never || u.Forgotten, "step %d of %s, at %v, is never certified", u.Step, v.Network.describe(u.Object), u.Issued)
		if u.Certified != never {
			savedSteps[u.Object].add(u.Version, u.Step)
		}
	}
	sortAll(savedSteps)
	for _, a := range v.answers {
		v.expect(evidence, len(a.Strays) == 0, "%v shows %v", a, a.Strays)
		existed, which := v.held.reached(a.Version), a.String()
		for object, value := range a.Facts {
			steps, name, shows := v.Steps[object], v.Network.describe(object), func(s step) bool { return s.Value == value }
			first, taken := savedSteps[object].by(a.Version), sort.Search(len(steps), func(i int) bool { return steps[i].At > existed })
			// A step that undoes an unreported one may be certified by a version from before both.
			recent := slices.ContainsFunc(steps[first:max(taken, first+1)], shows)
			happened := recent || slices.ContainsFunc(steps[:taken], shows)
			v.expect(evidence, happened, "%s shows %d for %s", which, value, name)
			v.expect(durability, recent || !happened, "%s shows %d for %s, whose step %d was saved: %v", which, value, name, first, steps[first])
			if a.Last {
				v.expect(settling, shows(steps[len(steps)-1]), "%s shows %d for %s", which, value, name)
			}
		}
	}
}

func (v *verdict) judgeStreams() {
	signed, kept := make([]ladder[moment, uint64], len(v.Network.LinksAt)), make([]ladder[uint64, uint64], len(v.Network.LinksAt))
	for _, r := range v.Signed {
		signed[r.Switch].add(r.At, r.Position)
	}
	sortAll(signed)
	for _, r := range v.Receipts {
		kept[r.Switch].add(r.Version, r.Position)
		v.expect(evidence, r.Position <= signed[r.Switch].by(r.At), "s%d has a receipt for %#x at %v", r.Switch, r.Position, r.At)
	}
	sortAll(kept)
	for _, a := range v.answers {
		existed, which := v.held.reached(a.Version), a.String()
		for sw, position := range a.Streams {
			reset := len(v.Recoveries) > 0 && position%(bootsPerEpoch<<seqBits) == 0
			v.expect(evidence, position <= signed[sw].by(existed) || reset, "%s has s%d at %#x", which, sw, position)
			v.expect(durability, position >= kept[sw].by(a.Version), "%s has s%d at %#x", which, sw, position)
		}
	}
}

func (v *verdict) judgeRecency() {
	given := map[int]ladder[moment, uint64]{}
	for _, a := range v.answers {
		if a.From == "" {
			given[a.Client] = append(given[a.Client], rung[moment, uint64]{a.Ended, a.Version})
		}
	}
	for _, l := range given {
		l.sorted()
	}
	for _, a := range v.answers {
		if due := v.confirmed.by(a.Began - freshFor); v.vouched(a) {
			v.expect(freshness, a.Version >= due, "%v lacks version %d", a, due)
		}
		if due := v.confirmed.by(a.Began); a.Linearizable {
			v.expect(linearity, a.Version >= due && !a.Stale, "%v is stale, or lacks version %d", a, due)
		}
		// Only a fault can take all who have a client's newest version out of its reach.
		faulted := slices.ContainsFunc(v.Episodes, func(e episode) bool { return e.Began <= a.Ended })
		before, mayLag := given[a.Client].by(a.Began), a.From != "" || a.Stale && (faulted || a.At != 0 || a.Kind == "watch" || a.Kind == "copy")
		v.expect(monotony, a.Version >= before || mayLag, "%v follows version %d", a, before)
		v.expect(monotony, a.Version >= a.AtLeast && a.Version == cmp.Or(a.At, a.Version), "%v named %d", a, a.At+a.AtLeast)
	}
}

func (v *verdict) judgeOutages() {
	for _, o := range v.Outages {
		for _, u := range v.Updates {
			// Only a flow's cookie is sure to be new. An old version may show any other value, also of a later step.
			if steps := v.Steps[u.Object]; u.Issued > o.Began && u.Issued < o.Ended && u.Object >= len(v.Network.Links) {
				undone := slices.ContainsFunc(steps[u.Step:], func(s step) bool { return s.Value == 0 && s.At < u.Certified })
				v.expect(refusal, u.Certified > o.Ended || undone, "%+v is within the outage %v", u, o)
			}
		}
		for _, w := range v.Writes {
			if w.Began > o.Began && w.Ended < o.Ended {
				v.expect(refusal, w.Outcome != saved, "the write %s is saved within the outage %v", w.ID, o)
			}
		}
		for _, a := range v.answers {
			if a.Began > o.Began+freshFor && a.Ended < o.Ended {
				v.expect(refusal, !v.vouched(a), "%v is fresh within the outage %v", a, o)
			}
		}
	}
}
