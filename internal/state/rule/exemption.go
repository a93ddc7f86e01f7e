package rule

import "github.com/cairn-sdn/cairn/proto/pb"

// SkipBypass is the text of an exemption's action.
const SkipBypass = "skip_bypass"

// Exemption is the number of a service whose packets no [Protection] of a switch applies to. They leave by their rule's
// port though it is dead. So a link's bypass can serve the other services where it would break this one's constraints.
type Exemption uint32

// Flow returns the exemption as a flow entry.
func (e Exemption) Flow() *pb.Flow {
	return &pb.Flow{
		Table: ProtectionTable, Priority: BypassPriority, Cookie: BypassCookie,
		Match: &pb.Match{Label: uint64(e) << serviceShift}, Actions: []*pb.Action{other(SkipBypass)},
	}
}

// Issued returns the flow with a serial in its cookie, by which a later step can tell one issue from another.
func (e Exemption) Issued(serial uint32) *pb.Flow {
	f := e.Flow()
	f.Cookie |= uint64(serial)
	return f
}

// Lapsed returns the flow with no action. A driver that is to set that removes the exemption. Unlike a removal, such a step can name the issue that it ends.
func (e Exemption) Lapsed() *pb.Flow {
	f := e.Flow()
	f.Actions = nil
	return f
}

// ParseExemption returns the exemption that a flow entry is, if it is exactly one. If only its actions are wrong, the result is still not 0.
func ParseExemption(f *pb.Flow) (Exemption, bool) {
	label := Label(f.GetMatch().GetLabel())
	if !isBypass(f, ProtectionTable) || label == 0 || label&^ServiceMask != 0 || f.Match.InPort != "" {
		return 0, false
	}
	return Exemption(label.Service()), len(f.Actions) == 1 && f.Actions[0].GetOther() == SkipBypass
}

// UnknownRing returns the flow that follows [BypassStray] on a bridge. By reporting it, a driver says that it takes exemptions.
func UnknownRing() *pb.Flow {
	f := BypassStray()
	f.Table = ProtectionTable
	return f
}

// Exempts reports whether a flow is [UnknownRing].
func Exempts(f *pb.Flow) bool {
	return f.GetCookie() == FailoverCookie && f.Table == ProtectionTable && f.Match.GetOther() == InBypass
}
