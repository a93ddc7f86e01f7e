package fact

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// Right is a service's right to room. From rules 5 on the view has one for each service with a bandwidth. It outlasts the service's number and its rules.
type Right struct {
	// First is the service's first switch, whose reports of its ingress rule keep the rest up to date.
	First ident.Switch
	// Rank is its place in the order in which services get room. It never changes.
	Rank uint64
	// Granted is the rate that it was last let in at, or 0 if it has been refused since.
	Granted uint64
	// Admitted is when that last rose. Moved is when it last took another Path, or began to overbook. That stands still while it Overbooks.
	Admitted, Moved int64
	Overbooks       bool
	// Former is the path that it had before.
	Path, Former Path
}

// Path is as much of a service's path as its ingress rule shows: a checksum of its stops in four bytes, and its first leg's hops in two each. It is empty for none.
type Path string

// PathOf returns that of an ingress rule.
func PathOf(r *segment.Rule) Path {
	b := make([]byte, 0, 128)
	for _, stop := range r.Chain.Stops {
		b = binary.BigEndian.AppendUint32(b, uint32(stop.Switch))
	}
	b = binary.BigEndian.AppendUint32(b[:0], crc32.ChecksumIEEE(b))
	for i := 0; r.Send != nil && i < len(r.Send.Hops); i++ {
		b = binary.BigEndian.AppendUint16(b, uint16(r.Send.Hops[i]))
	}
	return Path(b)
}

// SameStops reports whether two paths have the same ends and waypoints.
func (p Path) SameStops(o Path) bool { return p != "" && o != "" && p[:crc32.Size] == o[:crc32.Size] }

// Hops returns those of the first leg.
func (p Path) Hops() (hops segment.Hops) {
	for i := crc32.Size; i+1 < len(p); i += 2 {
		hops = append(hops, segment.Adjacency(p[i])<<8|segment.Adjacency(p[i+1]))
	}
	return hops
}

// RightsPrefix returns the prefix of every RightKey.
func RightsPrefix() []byte { return []byte{areaRight} }

// RightKey returns the key of the Right of the service that has a number.
func RightKey(number uint32) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 5), areaRight), number)
}

// Record encodes the right.
func (r Right) Record() []byte {
	var overbooks uint64
	if r.Overbooks {
		overbooks = 1
	}
	b := appendNumbers(make([]byte, 0, 128), uint64(r.First), r.Rank, r.Granted, uint64(r.Admitted), uint64(r.Moved), overbooks)
	return appendText(appendText(b, string(r.Path)), string(r.Former))
}

// DecodeRight reads a Record.
func DecodeRight(value []byte) (Right, error) {
	d := decoder{rest: value}
	r := Right{ident.Switch(d.number()), d.number(), d.number(), int64(d.number()), int64(d.number()), d.number() != 0, Path(d.bytes()), Path(d.bytes())}
	return r, d.end()
}
