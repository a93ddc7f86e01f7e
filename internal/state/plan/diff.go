package plan

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// Diff yields, in order of key, the records that turn old's into next's, which must be a later plan
// of the same cluster. A nil value deletes a record.
func Diff(old, next *Plan) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		open := true
		put := func(key, value []byte) { open = open && yield(key, value) }
		if records := old.prepared(next); records != nil {
			for _, r := range records {
				put(r[0], r[1])
			}
			return
		}
		diffSorted(old.access, next.access, compareAccess, Access.record, put,
			func(a Access) []byte { return append([]byte{accessTag}, a.Key[:]...) })
		for _, c := range next.controllers[min(len(old.controllers), len(next.controllers)):] {
			put(MemberKey(c.ID), c.record())
		}
		names := map[string]ident.Switch{}
		for i := 0; old.switches != next.switches && i < next.NumSwitches(); i++ {
			id := ident.Switch(i)
			was, is := old.Switch(id), next.Switch(id)
			if was != is {
				put(EnrolmentKey(id), is.record())
			}
			if was == nil {
				names[is.Name] = id
			}
		}
		for _, g := range next.grants {
			if g != old.Grant(g.ID) {
				put(GrantKey(g.ID), g.record())
			}
		}
		put(HeadKey(), next.head.record())
		for _, name := range slices.Sorted(maps.Keys(next.granted)) {
			if old.GrantNamed(name) == nil {
				put(GrantNameKey(name), binary.BigEndian.AppendUint32(nil, uint32(next.granted[name])))
			}
		}
		for _, name := range slices.Sorted(maps.Keys(names)) {
			put(NameKey(name), binary.BigEndian.AppendUint32(nil, uint32(names[name])))
		}
		diffSorted(old.policies, next.policies, comparePolicies, policyRecord, put,
			func(x Policy) []byte { return append([]byte{policyTag}, x.FromRegion+"\x00"+x.ToRegion...) })
		diffSorted(old.services, next.services, compareServices, Service.Record, put,
			func(s Service) []byte { return ServiceKey(s.Name) })
		for _, id := range rewired(old, next) {
			put(WiringKey(id), next.wiring.appendRecord(nil, id))
		}
		diffSorted(old.ducts, next.ducts, compareDucted, ducted.record, put, ducted.key)
		diffSorted(old.limited, next.limited, compareLimited, limited.record, put, limited.key)
		diffSorted(old.lost, next.lost, compareLost, lostName.record, put, lostName.key)
	}
}

// rewired returns, in order, the switches whose links or floors differ between two plans.
func rewired(old, next *Plan) (list []ident.Switch) {
	if old.SameWiring(next) {
		return nil
	}
	touched := make([]bool, max(old.NumSwitches(), next.NumSwitches()))
	for was, is := range DiffLinks(old, next) {
		for _, l := range [2]*Link{was, is} {
			if l != nil {
				touched[l.A], touched[l.B] = true, true
			}
		}
	}
	for id := range touched {
		if touched[id] {
			list = append(list, ident.Switch(id))
		}
	}
	return list
}

// DiffLinks yields the links that differ between two plans, paired by their lower ends' ports. One
// of a pair is nil if that plan has no link from there. The pointers are valid until the next pair.
func DiffLinks(old, next *Plan) iter.Seq2[*Link, *Link] {
	return func(yield func(was, is *Link) bool) {
		var was, is Link
		for i, j, more := 0, 0, !old.SameWiring(next); more && i+j < old.NumLinks()+next.NumLinks(); {
			was, is = old.wiring.linkOrEnd(i), next.wiring.linkOrEnd(j)
			if was == is {
				i, j = i+1, j+1
				continue
			}
			switch cmp.Or(cmp.Compare(was.A, is.A), cmp.Compare(was.APort, is.APort)) {
			case -1:
				more, i = yield(&was, nil), i+1
			case 1:
				more, j = yield(nil, &is), j+1
			default:
				more, i, j = yield(&was, &is), i+1, j+1
			}
		}
	}
}

// linkOrEnd returns, past the last link, one that sorts after every real one.
func (w *wiring) linkOrEnd(id int) Link {
	if id == len(w.links) {
		return Link{A: math.MaxUint32}
	}
	return w.link(uint32(id))
}

func diffSorted[T comparable](old, next []T, compare func(a, b T) int, record func(T) []byte, put func(key, value []byte), key func(T) []byte) {
	for len(old)+len(next) > 0 {
		switch {
		case len(next) == 0 || len(old) > 0 && compare(old[0], next[0]) < 0:
			put(key(old[0]), nil)
			old = old[1:]
		case len(old) == 0 || compare(old[0], next[0]) > 0:
			put(key(next[0]), record(next[0]))
			next = next[1:]
		default:
			if old[0] != next[0] {
				put(key(next[0]), record(next[0]))
			}
			old, next = old[1:], next[1:]
		}
	}
}
