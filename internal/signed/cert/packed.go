package cert

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A packed commit certificate leaves out what its receiver can work out: the view's root, and the roster's hash.
// Numbers are uvarints, but for incarnations, which are random:
//
//	flags, epoch, term, height, time, closing, proposer, its incarnation, [its pardon], parent, parent's root, entries, opening, [next roster]
//	and for each vote: member, counter, incarnation, [pardon], signature

// The flags.
const namesRoster, endsEpoch, hasPardons = 1, 2, 4

// Pack returns a commit certificate in few bytes. Its header must be well-formed.
func Pack(c *pb.Certificate) []byte {
	h, _ := ParseHeader(c.GetHeader())
	var flags byte
	if len(c.GetRoster()) > 0 {
		flags |= namesRoster
	}
	if !h.NextRoster.IsZero() {
		flags |= endsEpoch
	}
	if h.Pardon != 0 || slices.ContainsFunc(c.GetVotes(), func(e *pb.Endorsement) bool { return e.Stamp.GetPardon() != 0 }) {
		flags |= hasPardons
	}
	b := append(make([]byte, 0, c.SizeVT()), flags)
	put := func(incarnation, pardon uint64, numbers ...uint64) {
		for _, n := range numbers {
			b = binary.AppendUvarint(b, n)
		}
		if b = binary.BigEndian.AppendUint64(b, incarnation); flags&hasPardons != 0 {
			b = binary.AppendUvarint(b, pardon)
		}
	}
	put(h.Incarnation, h.Pardon, h.Epoch, h.Term, h.Height, uint64(h.Time), uint64(h.Closing), uint64(h.Proposer))
	for _, hash := range h.packedHashes(flags) {
		b = append(b, hash[:]...)
	}
	for _, e := range c.GetVotes() {
		put(e.Stamp.GetIncarnation(), e.Stamp.GetPardon(), uint64(e.Member), e.Stamp.GetCounter())
		b = append(b, e.Signature...)
	}
	return b
}

func (h *Header) packedHashes(flags byte) []*ident.Hash {
	hashes := []*ident.Hash{&h.Parent, &h.ParentRoot, &h.Entries, &h.Opening, &h.NextRoster}
	if flags&endsEpoch == 0 {
		return hashes[:len(hashes)-1]
	}
	return hashes
}

// Unpack restores a certificate for a view with that root. It checks no signature, and those fail if the root is
// wrong. The result refers to packed.
func (l *Lineage) Unpack(packed []byte, root ident.Hash) (*pb.Certificate, error) {
	u := unpacker{rest: packed}
	h := u.header()
	h.Root = root
	c := &pb.Certificate{Kind: Commit, Header: h.Bytes()}
	if roster := l.At(h.Epoch); roster != nil && u.flags&namesRoster != 0 {
		c.Roster = roster.Hash[:]
	}
	for len(u.rest) > 0 && len(c.Votes) < MaxMembers {
		c.Votes = append(c.Votes, &pb.Endorsement{
			Member: uint32(u.number()), Stamp: &pb.Stamp{Counter: u.number(), Incarnation: u.incarnation(), Pardon: u.pardon()},
			Signature: u.take(keys.SignatureSize),
		})
	}
	if u.malformed || len(u.rest) > 0 {
		return nil, errPacked
	}
	return c, nil
}

// UnpackHeader returns a packed certificate's header, but for its Root. It does not read the votes.
func UnpackHeader(packed []byte) (Header, error) {
	u := unpacker{rest: packed}
	if h := u.header(); !u.malformed && uint64(h.Closing) <= h.Height {
		return h, nil
	}
	return Header{}, errPacked
}

var errPacked = errors.New("the packed certificate is malformed")

type unpacker struct {
	rest      []byte
	flags     byte
	malformed bool
}

func (u *unpacker) header() Header {
	u.flags = u.take(1)[0]
	h := Header{
		Epoch: u.number(), Term: u.number(), Height: u.number(), Time: int64(u.number()), Closing: uint32(u.number()),
		Proposer: ident.Member(u.number()), Incarnation: u.incarnation(), Pardon: u.pardon(),
	}
	for _, hash := range h.packedHashes(u.flags) {
		copy(hash[:], u.take(len(hash)))
	}
	return h
}

func (u *unpacker) number() uint64 {
	n, size := binary.Uvarint(u.rest)
	u.rest, u.malformed = u.rest[max(size, 0):], u.malformed || size <= 0
	return n
}

func (u *unpacker) take(n int) (b []byte) {
	if n > len(u.rest) {
		u.rest, u.malformed = nil, true
		return make([]byte, n)
	}
	b, u.rest = u.rest[:n], u.rest[n:]
	return b
}

func (u *unpacker) incarnation() uint64 { return binary.BigEndian.Uint64(u.take(8)) }

func (u *unpacker) pardon() uint64 {
	if u.flags&hasPardons == 0 {
		return 0
	}
	return u.number()
}
