package blackbox

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// header is a block's, as it is hashed.
type header struct {
	Epoch, Term, Height, Time uint64
	// Closing counts the blocks that end an epoch, which make no version.
	Closing, Proposer                                      uint32
	Incarnation, Pardon                                    uint64
	Parent, ParentRoot, Entries, Opening, Root, NextRoster [32]byte
}

// commitVote returns the bytes that a member signs.
func commitVote(cluster, roster []byte, h header, vote *pb.Endorsement) []byte {
	s, block, rosterHash := vote.Stamp, sha256.Sum256(encode(h)), sha256.Sum256(roster)
	numbers := encode([]uint64{uint64(vote.Member), h.Epoch, h.Term, h.Height, 0, s.GetIncarnation(), s.GetCounter(), s.GetPardon()})
	digest := sha256.Sum256(slices.Concat(numbers, block[:], rosterHash[:]))
	return slices.Concat([]byte("cairn/1 commit\x00"), cluster, digest[:])
}

func encode(fixed any) []byte { return get(binary.Append(nil, binary.BigEndian, fixed)) }

// same keeps the first value for a key, and says whether this is that one.
func same[K, V comparable](first map[K]V, key K, value V) bool {
	if _, ok := first[key]; !ok {
		first[key] = value
	}
	return first[key] == value
}

func (v *verdict) judgeAgreement() {
	roots := v.certifiedRoots()
	for _, r := range v.Receipts {
		v.expect(certificate, roots[r.Version] == r.Root, "no certificate has the root of s%d's receipt for version %d", r.Switch, r.Version)
	}
	for _, w := range v.Writes {
		v.expect(agreement, w.Outcome != saved || same(roots, w.Version, w.Root), "the write %s has another root for version %d", w.ID, w.Version)
	}
	facts := map[[2]uint64]uint64{}
	for _, a := range v.answers {
		which := a.String()
		v.expect(agreement, same(roots, a.Version, a.Root), "%s has another root", which)
		for object, value := range a.Facts {
			v.expect(agreement, same(facts, [2]uint64{a.Version, uint64(object)}, value), "%s has another value for object %d", which, object)
		}
	}
}

func (v *verdict) certifiedRoots() map[uint64][32]byte {
	var trust pb.Trust
	get(0, trust.UnmarshalVT(v.Trust))
	rosters := map[uint64][]byte{1: trust.Roster}
	for i, change := range trust.Changes {
		rosters[uint64(i+2)] = change.Roster
	}
	roots, blocks := map[uint64][32]byte{}, map[[2]uint64][32]byte{}
	for _, encoded := range v.Certificates {
		c, roster, h := new(pb.Certificate), new(pb.Roster), header{}
		get(0, c.UnmarshalVT(encoded))
		get(binary.Decode(c.Header, binary.BigEndian, &h))
		get(0, roster.UnmarshalVT(rosters[h.Epoch]))
		signers := slices.DeleteFunc(roster.Members, func(m *pb.Member) bool {
			return !slices.ContainsFunc(c.Votes, func(vote *pb.Endorsement) bool {
				return vote.Member == m.Id && ed25519.Verify(m.Key, commitVote(trust.Cluster, rosters[h.Epoch], h, vote), vote.Signature)
			})
		})
		version := h.Height - uint64(h.Closing)
		v.expect(certificate, len(signers) >= 5, "version %d has %d true votes", version, len(signers))
		v.expect(agreement, same(roots, version, h.Root), "version %d has two certified roots", version)
		v.expect(agreement, same(blocks, [2]uint64{h.Epoch, h.Height}, sha256.Sum256(c.Header)), "two blocks are certified at height %d", h.Height)
		v.expect(agreement, same(blocks, [2]uint64{h.Epoch, h.Height - 1}, h.Parent), "block %d does not follow the one before", h.Height)
	}
	return roots
}
