package shield

import (
	"slices"

	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// marking returns the rules that give [pipeline.Dot1ADMark] to just the frames whose outer tag is one of 802.1ad.
func marking() [][]expr.Any {
	set := func(bit uint32) []expr.Any {
		return []expr.Any{
			&expr.Meta{Key: expr.MetaKeyMARK, Register: 1},
			&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: binaryutil.NativeEndian.PutUint32(^uint32(pipeline.Dot1ADMark)), Xor: binaryutil.NativeEndian.PutUint32(bit)},
			&expr.Meta{Key: expr.MetaKeyMARK, Register: 1, SourceRegister: true},
		}
	}
	const typeAt = 12
	isDot1AD := []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseLLHeader, Offset: typeAt, Len: 2},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: binaryutil.BigEndian.PutUint16(unix.ETH_P_8021AD)},
	}
	return [][]expr.Any{set(0), append(isDot1AD, set(pipeline.Dot1ADMark)...)}
}

// condition is a part of a rule.
type condition = []expr.Any

func word(value uint16) []byte { return binaryutil.BigEndian.PutUint16(value) }

func compare(load expr.Any, how expr.CmpOp, value []byte) condition {
	return condition{load, &expr.Cmp{Op: how, Register: 1, Data: value}}
}

// bytesAt loads those at an offset from the end of the Ethernet header, and of any first tag.
func bytesAt(offset, size uint32) expr.Any {
	return &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: size}
}

// misreadings returns the rules that drop the frames which Linux and ovs-vswitchd read differently, and which no flow can tell from sound ones.
// A filter's verdict on what the daemon has read would be cached under what Linux has.
func misreadings() (rules [][]expr.Any) {
	const tagSize = 4
	protocol := &expr.Meta{Key: expr.MetaKeyPROTOCOL, Register: 1}
	rules = misreadingsBehind(nil, protocol, 0)
	for _, second := range []uint16{unix.ETH_P_8021Q, unix.ETH_P_8021AD} {
		// Were this an equation, the program nft would abort as it lists the rule.
		tagged := slices.Concat(compare(protocol, expr.CmpOpGte, word(second)), compare(protocol, expr.CmpOpLte, word(second)))
		rules = append(rules, misreadingsBehind(tagged, bytesAt(2, 2), tagSize)...)
	}
	return rules
}

// misreadingsBehind returns those for the frames with some tags, whose payload has a type and an offset.
func misreadingsBehind(tags condition, ethType expr.Any, at uint32) [][]expr.Any {
	const sap, unnumbered, snapSize = 0xaa, 3, 8
	drop := func(all ...condition) []expr.Any {
		return slices.Concat(tags, slices.Concat(all...), condition{&expr.Verdict{Kind: expr.VerdictDrop}})
	}
	snap := slices.Concat(
		compare(ethType, expr.CmpOpLt, word(unix.ETH_P_802_3_MIN)),
		compare(bytesAt(at, 2), expr.CmpOpEq, []byte{sap, sap}), compare(bytesAt(at+3, 3), expr.CmpOpEq, make([]byte, 3)))
	// Linux takes the type from such a header whatever its control byte, and the daemon sees a frame with none.
	rules := [][]expr.Any{drop(snap, compare(bytesAt(at+2, 1), expr.CmpOpNeq, []byte{unnumbered}), compare(bytesAt(at+6, 2), expr.CmpOpGte, word(unix.ETH_P_802_3_MIN)))}
	for _, short := range shortICMP(at) {
		rules = append(rules, drop(compare(ethType, expr.CmpOpEq, word(unix.ETH_P_IP)), short))
	}
	for _, short := range shortICMP(at + snapSize) {
		rules = append(rules, drop(snap, compare(bytesAt(at+6, 2), expr.CmpOpEq, word(unix.ETH_P_IP)), short))
	}
	return rules
}

// shortICMP returns conditions for a first fragment whose IP length may end within its ICMP header. Linux reads on, and the daemon sees an echo reply.
// With IP options it is any that is shorter than the least MTU, which has room for all of them and that header.
func shortICMP(at uint32) []condition {
	const lengthAt, fragmentAt, protocolAt, more, offset, noOptions, bothHeaders, leastMTU = 2, 6, 9, 0x2000, 0x1fff, 0x45, 28, 68
	first := slices.Concat(
		compare(bytesAt(at+protocolAt, 1), expr.CmpOpEq, []byte{unix.IPPROTO_ICMP}), condition{bytesAt(at+fragmentAt, 2)},
		compare(&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 2, Mask: word(more | offset), Xor: word(0)}, expr.CmpOpEq, word(more)))
	under := func(size uint16) condition { return compare(bytesAt(at+lengthAt, 2), expr.CmpOpLt, word(size)) }
	return []condition{slices.Concat(first, under(bothHeaders)), slices.Concat(first, under(leastMTU), compare(bytesAt(at, 1), expr.CmpOpGt, []byte{noOptions}))}
}
