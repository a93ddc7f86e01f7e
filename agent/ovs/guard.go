package ovs

import (
	"encoding/binary"

	"github.com/cairn-sdn/cairn/agent/internal/describe"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// zone is where a filter finds its packet's tenant.
var zone = openflow.RegisterBit(openflow.LastRegister, 0).Low(16)

// These are bits of reg13. While the first is set, a door finds admissions in place of bars. While the second is too, no packet is stopped.
const seekingAdmission, lenient = 2, 3

var (
	seeksAdmission = openflow.BitIs(openflow.Register13, seekingAdmission, 1)
	seeking        = openflow.RegisterBit(openflow.Register13, seekingAdmission).Low(2)
	// stopTenants ends the way of a packet that has an admission, or whose port has no door.
	stopTenants = []openflow.Action{seeking.Load(0b01), askDoor, seeking.Load(0)}
	findZone    = []openflow.Action{zone.Load(0), seeking.Load(0b11), askDoor, seeking.Load(0)}
	noAdmission = openflow.Flow{Table: rule.GuardTable, Priority: rule.GuardPriority + 1, Cookie: rule.DoorCookie, Match: openflow.Match{seeksAdmission}}
	// No port has the number 0, so askNoDoor stops a packet unless the search is lenient.
	askNoDoor = openflow.ResubmitAs(0, rule.StampTable)
)

// guardFlow gives a guard its form on a bridge. A door looks for bars and admissions, and a waypoint for the others. The packet goes on unless they end its way.
func guardFlow(g rule.Guard) openflow.Flow {
	f := openflow.Flow{Table: rule.GuardTable, Priority: uint16(g.Flow().Priority), Cookie: rule.GuardCookie, Match: prefixMatch(g.Prefix)}
	if g.From.Port != "" {
		if f.Match = append(f.Match, named(g.From.Port)); g.From.VLAN != rule.AnyVLAN {
			f.Match = append(f.Match, openflow.OfVLAN(g.From.VLAN))
		}
		f.Actions = []openflow.Action{openflow.Note([]byte(g.From.Port)), openflow.Exit()}
		if g.Passes {
			f.Match = append(f.Match, seeksAdmission)
			f.Actions = append(f.Actions[:1], zone.Load(uint64(g.Zone)), askNoDoor, openflow.Note(binary.BigEndian.AppendUint32(nil, g.For)))
		}
		return f
	}
	f.Match = append(f.Match, addressWith(rule.NewLabel(g.Service, false, rule.Filtering, 0, 0), rule.ServiceMask|rule.StageMask), beingFiltered)
	if f.Actions = []openflow.Action{openflow.Exit()}; g.Passes {
		f.Actions[0] = zone.Load(uint64(g.Zone))
	}
	return f
}

// describeGuard returns the view's form of a flow that is exactly a guard, or else nil.
func (ports portTable) describeGuard(f openflow.Flow) *pb.Flow {
	if g, ok := ports.guardOf(f); ok {
		return g.Flow()
	}
	return nil
}

func (ports portTable) guardOf(f openflow.Flow) (g rule.Guard, _ bool) {
	if f.Cookie != rule.GuardCookie || len(f.Actions) == 0 {
		return g, false
	}
	g.Prefix, _ = evidence.ParsePrefix(ports.describeMatch(f.Match).Prefix)
	if address, _ := f.Match.Find(openflow.EthDst); address.Masked {
		value, _ := openflow.Field{Data: address.Data[:len(address.Data)/2]}.Number()
		loaded, passes := zone.Loaded(f.Actions[0])
		g.Service, g.Passes, g.Zone = rule.Label(describe.HighBits(value)).Service(), passes, uint16(loaded)
	} else if name := notedName(f); evidence.CheckPort(name) == nil {
		g.From = rule.Attachment{Port: name, VLAN: f.Match.VLAN()}
		if service, _ := f.Actions[len(f.Actions)-1].Noted(); len(f.Actions) == 4 && len(service) == 4 {
			loaded, _ := zone.Loaded(f.Actions[1])
			g = rule.Admission(binary.BigEndian.Uint32(service), g.From, g.Prefix, uint16(loaded))
		} else if _, byTag := f.Match.Find(openflow.OfVLAN(0).ID); !byTag {
			g.From.VLAN = rule.AnyVLAN
		}
	}
	if !g.Prefix.IsValid() {
		return g, false
	}
	exact := guardFlow(g)
	return g, exact.Key() == f.Key() && sameEffect(exact, f)
}
