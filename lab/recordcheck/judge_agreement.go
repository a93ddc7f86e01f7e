package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/proto/pb"
)

func same[K, V comparable](first map[K]V, key K, value V) bool {
	if _, ok := first[key]; !ok {
		first[key] = value
	}
	return first[key] == value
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
