package pipeline

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// On a link, a service's packet is
//
//	[a backup: [a wrapper]  Ethernet, MPLS]  [wrappers]  Ethernet, the leg's NSH header, an IP packet or a whole frame
//
// The kernel's datapath cannot change an NSH header. So the hops stay as they were written, in nibbles, and a cursor in the
// destination address says how many nibbles are left. The next one to be read is the highest of those.
//
// The leg's header has the service and the leg's index in the path and index fields. Its context has the tag in the high 48 bits,
// and the last 20 nibbles of the path. Earlier hops are in wrappers. A wrapper is Ethernet and NSH round a whole frame, with
// 32 nibbles in the context, and that frame's cursor in the index field.
//
// A backup's last 15 nibbles are in an MPLS header and its address. Writing those reads nothing of the leg's header, so all the
// services on a backup with no wrapper share the datapath's cache entries. [Compiler.BackupFlows] says when it is a wrapper alone.
const (
	legRoom, wrapperRoom, labelRoom = segment.MaxOnceSize, 32, 15
	// widestHop is in nibbles. No hop is split between two headers.
	widestHop = 4

	cursorBits, entropyBits = 6, 3
)

// The parts of the destination address. The source address is the link's token.
var (
	// class is a leg's. An MPLS backup has hops there.
	class  = openflow.EthDstBits.Low(32)
	cursor = openflow.EthDstBits.Run(32, cursorBits)
	// onBackup is set in a backup's Ethernet headers, and wraps in all but the leg's own.
	onBackup, wraps = openflow.EthDstBits.Run(38, 1), openflow.EthDstBits.Run(39, 1)
	// marked holds [Mark].
	marked = openflow.EthDstBits.Run(40, 4)
	// spread is the hash of the packet's flow, by which parallel links share the load.
	spread = openflow.EthDstBits.Run(44, entropyBits)
)

// Mark is the low half of the first byte of the destination address, in all of Cairn's frames on a link but link frames.
// No frame with it passes between a link and its twin. BFD is to use such an address too.
const Mark = 0x7

// LinkMTU is the MTU that a link needs for the longest leg on the longest backup, round a frame of 1,500 bytes with two tags.
const LinkMTU = (ethernetSize + 2*tagSize + 1500) + nshSize + (ethernetSize + labelSize) + (legWrappers+backupWrappers)*(ethernetSize+nshSize)

const (
	ethernetSize, tagSize, labelSize, nshSize = 14, 4, 4, 24

	// Every header but the outermost may have this much room unused.
	waste          = widestHop - 1
	legWrappers    = (segment.MaxLegSize-legRoom-1)/(wrapperRoom-waste) + 1
	backupWrappers = (segment.MaxBackupSize-labelRoom-1)/(wrapperRoom-waste) + 1
)

// A hop's code has 1, 2 or 4 nibbles, and the first says how many. None starts with 0, so its value alone says whether a code
// has been read to its end. The code 1 is free.
const firstShort, firstMedium, firstLong = 0x2, 0xc0, 0xf000

func codeOf(a segment.Adjacency) uint64 {
	switch {
	case a <= segment.MaxShortAdjacency:
		return firstShort + uint64(a-1)
	case a <= segment.MaxMediumAdjacency:
		return firstMedium + uint64(a-segment.MaxShortAdjacency-1)
	}
	return firstLong + uint64(a-segment.MaxMediumAdjacency-1)
}

// path is the hops of one header, in words of eight nibbles, from the lowest.
type path struct {
	words   [4]uint32
	nibbles int
}

// pack spreads hops over headers, from the innermost, which has that much room. The first two hops share one, so the switch
// that adds the headers never has to remove one in order to find a backup, which Linux would refuse.
func pack(hops segment.Hops, room int) []path {
	headers := []path{{}}
	for i, hop := range slices.Backward(hops) {
		size := hop.Size()
		if i == 1 {
			size += hops[0].Size()
		}
		if headers[len(headers)-1].nibbles+size > room {
			headers, room = append(headers, path{}), wrapperRoom
		}
		h := &headers[len(headers)-1]
		for c := codeOf(hop); c != 0; c >>= 4 {
			h.words[h.nibbles/8] |= uint32(c&0xf) << (h.nibbles % 8 * 4)
			h.nibbles++
		}
	}
	return headers
}

// nshNibble and labelNibble return the place of a nibble in each kind of header.
func nshNibble(n int) openflow.Bits {
	return openflow.NSHContext(n/8).Bits().Run(uint16(n%8*4), 4)
}

func labelNibble(n int) openflow.Bits {
	at := uint16(4 * n)
	for _, bits := range []openflow.Bits{class, openflow.MPLSLabelBits} {
		if at < bits.Len() {
			return bits.Run(at, 4)
		}
		at -= bits.Len()
	}
	return openflow.MPLSTTLBits.Run(at, 4)
}

// pushNSH adds a header, whose path and index fields together hold name.
func pushNSH(p path, name uint32) actions {
	do := actions{openflow.Encap(openflow.NSH), openflow.SetField(openflow.NSHPath.Is(name >> 8)), openflow.SetField(openflow.NSHIndex.Is(name & 0xff))}
	for i, word := range p.words {
		if word != 0 {
			do = append(do, openflow.SetField(openflow.NSHContext(i).Is(word)))
		}
	}
	return do
}

// pushWrappers adds all the headers but the innermost, with more bits in their addresses.
func pushWrappers(headers []path, more uint64) (do actions) {
	for inner, p := range headers[1:] {
		do = slices.Concat(do, pushNSH(p, uint32(headers[inner].nibbles)), pushEthernet(p, more|wraps.Into(1)))
	}
	return do
}

func pushEthernet(p path, more uint64) actions {
	address := marked.Into(Mark) | cursor.Into(uint64(p.nibbles)) | more
	return actions{openflow.Encap(openflow.Ethernet), openflow.EthDstBits.Load(address), entropy.MoveTo(spread)}
}

func nameOf(l segment.Leg) uint32 { return l.Service<<segment.IndexBits | uint32(l.Index) }

// pushLeg puts a bare IP packet, or a frame, in a leg's headers. It does more, if given any, while the leg's own is the first.
func pushLeg(s *segment.Send, more ...openflow.Action) actions {
	inner, outer := legHeaders(s)
	return slices.Concat(inner, more, outer)
}

// legHeaders returns the actions that add the leg's own NSH header, and those that add all the others.
func legHeaders(s *segment.Send) (inner, outer actions) {
	headers := pack(s.Hops, legRoom)
	headers[0].words[2] |= uint32(s.Leg.Tag << 16)
	headers[0].words[3] = uint32(s.Leg.Tag >> 16)
	ofClass := class.Into(uint64(s.Class))
	return pushNSH(headers[0], nameOf(s.Leg)), slices.Concat(pushEthernet(headers[0], ofClass), pushWrappers(headers, ofClass))
}

// bears returns the conditions that a packet be on a leg, with a payload of that kind.
func bears(l segment.Leg, p segment.Payload) match {
	next := uint32(openflow.NextIsEthernet)
	if p.Prefix.Addr().Is4() {
		next = openflow.NextIsIPv4
	} else if p.Prefix.IsValid() {
		next = openflow.NextIsIPv6
	}
	return match{
		ofType(openflow.TypeNSH), openflow.NSHFlags.Is(0), openflow.NSHForm.Is(openflow.FixedContext), openflow.NSHNext.Is(next),
		openflow.NSHPath.Is(nameOf(l) >> 8), openflow.NSHIndex.Is(nameOf(l) & 0xff),
		openflow.NSHContext(2).Has(uint32(l.Tag<<16), 0xffff0000), openflow.NSHContext(3).Is(uint32(l.Tag >> 16)),
	}
}

// leaveHeader comes before a backup's. The token that the frame came with is wiped, since the backup's switches must not learn it.
func leaveHeader() actions { return actions{openflow.EthSrcBits.Load(0), spread.MoveTo(entropy)} }

// pushNSHBackup wraps a frame in one wrapper, which must hold all a backup's hops.
func pushNSHBackup(hops segment.Hops) actions {
	return pushWrappers(append([]path{{}}, pack(hops, wrapperRoom)...), onBackup.Into(1))
}

// pushBackup wraps a frame in a backup's headers.
func pushBackup(hops segment.Hops) actions {
	headers, labelBits := pack(hops, labelRoom), openflow.MPLSLabelBits.Len()
	words := headers[0].words
	return slices.Concat(
		actions{
			openflow.Encap(openflow.MPLS),
			openflow.MPLSLabelBits.Load(uint64(words[1] & (1<<labelBits - 1))), openflow.MPLSTTLBits.Load(uint64(words[1] >> labelBits)),
		},
		pushEthernet(headers[0], onBackup.Into(1)|wraps.Into(1)|class.Into(uint64(words[0]))), pushWrappers(headers, onBackup.Into(1)))
}

// popNSH removes an Ethernet header and the NSH header after it.
func popNSH() actions {
	return actions{openflow.Decap(openflow.NextHeader), openflow.Decap(openflow.NextHeader)}
}

// address is a condition on some parts of the destination address.
type address struct{ value, mask uint64 }

func (a address) with(part openflow.Bits, value uint64) address {
	return address{a.value | part.Into(value), a.mask | part.Mask()}
}

func (a address) field() openflow.Field { return openflow.Masked(openflow.EthDst, 6, a.value, a.mask) }
