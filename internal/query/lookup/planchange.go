package lookup

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// PlanChange spells out a change that has committed. Any later plan can give the names, since switches and
// controllers keep their numbers.
func PlanChange(body []byte, later *plan.Plan) (*pb.PlanChangeInfo, error) {
	c, err := plan.ParseChange(body)
	if err != nil {
		return nil, err
	}
	edit, err := c.Edit()
	if err != nil {
		return nil, err
	}
	w := editWriter{plan: later}
	w.trust(edit)
	w.traffic(edit)
	w.wiring(edit)
	for _, d := range c.Ends {
		w.add("end the drain of %s", w.place(uint32(d.Switch), d.Port))
	}
	info := &pb.PlanChangeInfo{Id: c.Digest().String(), Note: c.Note, OnCall: c.OnCall, Edits: w.lines}
	for _, signature := range c.Signatures {
		info.Signers = append(info.Signers, signer(signature.Key, c.OnCall, later))
	}
	if taken := edit.Withdrawal; taken != nil {
		info.Edits = []string{fmt.Sprintf("withdraw the change %x", taken.Change)}
		info.Signers = []string{keyText[keys.Operator](taken.Operator)}
	}
	return info, nil
}

func signer(key []byte, onCall bool, p *plan.Plan) string {
	if !onCall {
		return keyText[keys.Operator](key)
	}
	text := keyText[keys.OnCall](key)
	if i := slices.IndexFunc(p.Access(), func(a plan.Access) bool { return bytes.Equal(a.Key[:], key) }); i >= 0 {
		text += " (" + p.Access()[i].Name + ")"
	}
	return text
}

func keyText[R keys.Role](raw []byte) string {
	key, _ := keys.NewPublic[R](raw) // The voters checked it.
	return key.String()
}

type editWriter struct {
	plan  *plan.Plan
	lines []string
}

func (w *editWriter) add(format string, args ...any) {
	w.lines = append(w.lines, fmt.Sprintf(format, args...))
}

// place names a port, or with no port a switch.
func (w *editWriter) place(sw uint32, port string) string {
	name := cmp.Or(w.plan.Switch(ident.Switch(sw)), &plan.Switch{Name: fmt.Sprint("switch number ", sw)}).Name
	if port == "" {
		return name
	}
	return name + " port " + port
}

func (w *editWriter) trust(edit *pb.PlanEdit) {
	if roster, err := cert.ParseRoster(w.plan.Cluster(), edit.Roster); err == nil {
		var members, operators []string
		for _, m := range roster.Members {
			members = append(members, m.Name)
		}
		for _, key := range roster.Operators {
			operators = append(operators, key.String())
		}
		w.add("start epoch %d with the controllers %s", roster.Epoch, strings.Join(members, " "))
		for _, m := range roster.Members {
			w.add("have %s in %s at %s, %s and %s, with %s", m.Name, m.Site, m.PeerAddress, m.SwitchAddress, m.APIAddress, m.Key.Public())
		}
		w.add("changes need %d of the operators %s", roster.Threshold, strings.Join(operators, " "))
	}
	if edit.Rules != 0 {
		w.add("finalize the upgrade to rules version %d", edit.Rules)
	}
	for _, member := range edit.Pardons {
		w.add("pardon %s", cmp.Or(w.plan.Controller(ident.Member(member)), new(plan.Controller)).Name)
	}
	if p := edit.Promise; p != nil {
		w.add("promise %d ms at up to %d updates a second", p.LatencyMs, p.Rate)
		if p.RoundTripMs > 0 {
			w.add("allow for round trips of %d ms", p.RoundTripMs)
		}
	}
	for _, g := range edit.Grants {
		switch {
		case g.Revoked:
			w.add("revoke the application %s", g.Name)
		case len(g.Key) > 0:
			w.add("grant %s to the application %s, with %s", plan.Terms(g), g.Name, keyText[keys.Application](g.Key))
		default:
			w.add("grant %s to the application %s", plan.Terms(g), g.Name)
		}
	}
	for _, a := range edit.Access {
		switch a.Role {
		case plan.Reader:
			w.add("admit %s (%s)", keyText[keys.Reader](a.Key), a.Name)
		case plan.OnCall:
			w.add("admit %s (%s)", keyText[keys.OnCall](a.Key), a.Name)
		default:
			w.add("remove the reader's or on-call key %s", keyText[keys.Reader](a.Key))
		}
	}
}

func (w *editWriter) traffic(edit *pb.PlanEdit) {
	for _, p := range edit.Policies {
		if p.ViaRole == "" {
			w.add("remove the policy from %s to %s", p.FromRegion, p.ToRegion)
		} else {
			w.add("send routes from %s to %s via %s", p.FromRegion, p.ToRegion, p.ViaRole)
		}
	}
	for _, s := range edit.Services {
		if prefix, _ := evidence.ParsePrefix(s.Prefix); prefix.IsValid() || s.Line {
			w.add("carry %s as the service %s from %s to %s", netfile.Service{Prefix: prefix, Line: s.Line}.Carries(), s.Name, w.place(s.From, ""), strings.Join(append([]string{w.place(s.To, "")}, optionsOf(s)...), ", "))
		} else {
			w.add("remove the service %s", s.Name)
		}
	}
	for _, target := range edit.Undrain {
		w.add("undrain %s", w.drained(target))
	}
	for _, d := range edit.Drains {
		w.add("drain %s until %s: %s", w.drained(d.Target), timeText(d.Until), cmp.Or(d.Reason, "no reason given"))
	}
}

func (w *editWriter) drained(target *pb.PlanPort) string {
	place := w.place(target.GetSwitch(), target.GetPort())
	if target.GetDuct() != "" {
		return place + " for the duct " + target.Duct
	}
	return place
}

func optionsOf(s *pb.PlanService) []string {
	return plan.SpecRow(&pb.ServiceSpec{
		From: &pb.ServiceEnd{Port: s.FromPort, Vlan: s.FromVlan}, To: &pb.ServiceEnd{Port: s.ToPort, Vlan: s.ToVlan},
		ToMac: net.HardwareAddr(s.ToMac).String(), Constraints: s.Constraints, Prefix: plan.WithBandwidth("", plan.Rate(s.Bandwidth)),
	}).Options()
}

func (w *editWriter) wiring(edit *pb.PlanEdit) {
	for _, s := range edit.Switches {
		switch {
		case s.Revoke:
			w.add("revoke %s, %s switch in %s", s.Name, s.Role, s.Region)
		case len(s.Key) > 0:
			w.add("enrol %s as %s switch in %s, with %s", s.Name, s.Role, s.Region, keyText[keys.Switch](s.Key))
		default:
			w.add("restate %s as %s switch in %s", s.Name, s.Role, s.Region)
		}
	}
	for _, end := range edit.Unwire {
		w.add("unwire %s", w.place(end.Switch, end.Port))
	}
	for _, l := range edit.Wire {
		w.add("wire %s to %s at cost %d%s%s", w.place(l.A, l.APort), w.place(l.B, l.BPort), l.Floor, netfile.Ducts(l.Ducts).Phrase(), plan.Rate(l.Capacity).Phrase())
	}
}
