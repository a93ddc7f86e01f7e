package blackbox

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sort"

	"github.com/cairn-sdn/cairn/lab/kit/nonces"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	applied  = pb.WriteResult_WRITE_RESULT_APPLIED
	conflict = pb.WriteResult_WRITE_RESULT_CONFLICT
)

// ledger has an application's services after each of its writes, by that write's version.
type ledger []rung[uint64, services]

func (l ledger) after(version uint64) int {
	return sort.Search(len(l), func(i int) bool { return l[i].key > version })
}

func (l ledger) at(version uint64) services { return l[l.after(version)-1].value }

// during returns the states that a version's block began with and went through.
func (l ledger) during(version uint64) ledger { return l[l.after(version-1)-1 : l.after(version)] }

func grantOf(application string) int {
	return slices.IndexFunc(grants, func(g grant) bool { return g.name == application })
}

func (v *verdict) judgeWrites() {
	slices.SortFunc(v.Archived, func(a, b archived) int { return cmp.Compare(a.Write.Number, b.Write.Number) })
	lapsed := v.judgeWriteReceipts()
	ledgers := map[string]ledger{}
	for _, g := range grants {
		ledgers[g.name] = ledger{{0, services{}}}
	}
	before, numbers := map[*pb.Write]services{}, map[string]uint64{}
	for _, a := range v.Archived {
		l := ledgers[a.Write.Application]
		last := l[len(l)-1]
		// Clients fill numbers with empty writes, which the archive does not list, if they have rivals or have given a write up.
		leap := a.Write.Number - numbers[a.Write.Application]
		inTurn := leap == 1 || leap > 1 && (grants[grantOf(a.Write.Application)].holders > 1 || lapsed || a.Write.Number%writesPerEpoch == 1)
		v.expect(ordering, inTurn && a.Version >= last.key, "%v, in version %d, follows number %d", a.Write, a.Version, numbers[a.Write.Application])
		numbers[a.Write.Application] = a.Write.Number
		next := maps.Clone(last.value)
		for _, o := range a.Write.Operations {
			if a.Result == applied {
				next.apply(o, a.Write.Number)
			}
		}
		before[a.Write], ledgers[a.Write.Application] = last.value, append(l, rung[uint64, services]{a.Version, next})
	}
	logs := make([]nonces.Log, len(grants))
	for _, a := range v.Archived {
		// Within a block, the record does not say which of the other application's writes came first.
		own := grantOf(a.Write.Application)
		var right []pb.WriteResult
		for _, rival := range ledgers[grants[1-own].name].during(a.Version) {
			right = append(right, grants[own].results(a.Write, before[a.Write], rival.value)...)
		}
		applies := logs[own].Next(a.Write.Number, a.Write.Nonce, a.Entry)
		if v.expect(outcomes, a.Superseded != applies, "%v has superseded %v, against its nonce", a.Write, a.Superseded); !applies {
			right = []pb.WriteResult{pb.WriteResult_WRITE_RESULT_UNSPECIFIED}
		}
		v.expect(outcomes, slices.Contains(right, a.Result), "%v came to %v in version %d, and not to %v, after %v", a.Write, a.Result, a.Version, right, before[a.Write])
		takers := 0
		for _, l := range ledgers {
			takers += l.at(a.Version).count(func(s service) bool { return s.Prefix == contested })
		}
		v.expect(listing, takers <= 1, "%d services take the same traffic in version %d", takers, a.Version)
	}
	for _, a := range v.answers {
		for name, listed := range a.Services {
			v.expect(listing, maps.Equal(listed, ledgers[name].at(a.Version)), "%v lists %v, and not %v", a, listed, ledgers[name].at(a.Version))
		}
	}
}

// judgeWriteReceipts compares what the applications were told with what the archive holds. It says whether a sole holder's write was sent and never saved.
func (v *verdict) judgeWriteReceipts() (lapsed bool) {
	sent, kept, told := map[string]write{}, map[string]archived{}, map[string]ladder[moment, uint64]{}
	for _, w := range v.Writes {
		sent[w.ID], told[w.Application] = w, append(told[w.Application], rung[moment, uint64]{w.Ended, w.Revision})
	}
	sortAll(slices.Collect(maps.Values(told)))
	for _, a := range v.Archived {
		id := a.Write.Operations[len(a.Write.Operations)-1].Remove
		w := sent[id]
		v.expect(once, w.Application == a.Write.Application && slices.EqualFunc(w.Operations, a.Write.Operations, sameOperation), "nobody sent %v", a.Write)
		v.expect(once, w.Outcome != failed || a.Superseded, "the write %s failed, and is in version %d", id, a.Version)
		v.expect(once, kept[id].Write == nil, "the write %s is in versions %d and %d", id, kept[id].Version, a.Version)
		if !a.Superseded {
			kept[id] = a
		}
	}
	for _, w := range v.Writes {
		if a := kept[w.ID]; w.Outcome == saved {
			v.expect(once, a.Write.GetNumber() == w.Revision && a.Result == w.Result && a.Version <= w.Version, "the write %+v is kept as %+v", w, a)
			v.expect(ordering, w.Revision > told[w.Application].by(w.Began) && w.Revision > sent[w.After].Revision, "the write %s has overtaken another", w.ID)
		} else if w.Outcome == unconfirmed && a.Write == nil && grants[grantOf(w.Application)].holders == 1 {
			lapsed = true
		}
	}
	return lapsed
}

func sameOperation(a, b *pb.Operation) bool { return a.String() == b.String() }

func (all services) apply(o *pb.Operation, number uint64) {
	if o.Put == nil {
		delete(all, o.Remove)
		return
	}
	old := all[o.Put.Name]
	if put := (service{o.Put.Prefix, o.Put.From.Switch, o.Put.To.Switch, old.Revision}); put != old {
		put.Revision = number
		all[o.Put.Name] = put
	}
}

func (all services) count(is func(service) bool) (n int) {
	for _, s := range all {
		if is(s) {
			n++
		}
	}
	return n
}

// results returns each fault of the first operation that has any, since the manual does not say which is named.
func (g grant) results(w *pb.Write, own, rivals services) (right []pb.WriteResult) {
	own = maps.Clone(own)
	refuse := func(result pb.WriteResult, when bool) {
		if when {
			right = append(right, result)
		}
	}
	for _, o := range w.Operations {
		refuse(pb.WriteResult_WRITE_RESULT_CONDITION_FAILED, o.IfRevision != nil && *o.IfRevision != own[cmp.Or(o.Remove, o.Put.GetName())].Revision)
		if own.apply(o, w.Number); o.Put != nil {
			put := own[o.Put.Name]
			sameTraffic := func(s service) bool { return s.Prefix == put.Prefix && s.From == put.From }
			refuse(conflict, own.count(sameTraffic)+rivals.count(sameTraffic) > 1)
			refuse(pb.WriteResult_WRITE_RESULT_OUT_OF_SCOPE, !g.prefix.Contains(netip.MustParsePrefix(put.Prefix).Addr()))
			refuse(pb.WriteResult_WRITE_RESULT_OVER_QUOTA, len(own) > g.services)
			for _, end := range []string{put.From, put.To} {
				refuse(pb.WriteResult_WRITE_RESULT_INVALID, number(end) < 0)
				refuse(pb.WriteResult_WRITE_RESULT_OUT_OF_SCOPE, number(end) >= 0 && !slices.Contains(g.regions, region(number(end))))
				refuse(pb.WriteResult_WRITE_RESULT_OVER_QUOTA, own.count(func(s service) bool { return s.From == end || s.To == end }) > g.perSwitch)
			}
		}
		if right != nil {
			return right
		}
	}
	return []pb.WriteResult{applied}
}
