package mirror

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// step is what a version did to a service. Unless after Follows, it only shows how the service was found.
type step struct {
	before, after archive.Stop
	was, is       census.Standing
	// recovered says that a recovery made the version.
	recovered bool
}

// matters reports whether a step changes the service, its state, its path, why it is down, or whether it has its bandwidth.
func (s step) matters() bool {
	was, is, short := s.was.Info, s.is.Info, fabric.NotRaised.Name()
	return s.was.Service != s.is.Service || was.GetState() != is.GetState() || !slices.Equal(was.GetPath(), is.GetPath()) ||
		stopped(is) && faultOf(was) != faultOf(is) || (was.GetReason() == short) != (is.GetReason() == short)
}

func (s step) change() *pb.ServiceChange {
	is := s.is.Info
	change := &pb.ServiceChange{
		Time: timestamppb.New(timeOf(s.after)), Version: s.after.Header.Version(), State: cmp.Or(is.GetState(), "absent"), Path: is.GetPath(), Reason: is.GetReason(),
	}
	causes := []string{"as found"}
	if s.after.Follows && s.before.View != nil && s.matters() {
		causes, change.Evidence = s.causes()
	}
	if is.GetWhy() != "" {
		causes = append(causes, strings.TrimPrefix(placeOf(is)+": "+is.Why, ": "))
	}
	change.Cause = strings.Join(causes, "; ")
	return change
}

// causes says what the version changed of the service, of the plan, and of the links and rules that carry it.
func (s step) causes() (causes []string, evidence []*pb.LinkEvent) {
	if s.recovered {
		return []string{"the cluster was recovered"}, s.after.Evidence(nil)
	}
	if s.was.Service != s.is.Service {
		return []string{s.definition()}, s.after.Evidence(nil)
	}
	var links []*pb.LinkInfo
	for d := range lookup.Differences(s.before.View, s.after.View, true) {
		switch kind := d.Kind.(type) {
		case *pb.Difference_Plan:
			causes = append(causes, "the plan changed")
		case *pb.Difference_Link:
			if was, is := kind.Link.Before, linkAfter(kind.Link); (was.GetUp() != is.Up || was.GetUsable() != is.Usable) && s.hangsOn(is) {
				links = append(links, is)
			}
		case *pb.Difference_Flow:
			if rule := kind.Flow.After; rule.GetService() != 0 && rule.Service == s.is.Service.ID {
				causes = append(causes, kind.Flow.Switch+" installed a new rule for it")
			}
		}
	}
	if i := slices.IndexFunc(links, func(l *pb.LinkInfo) bool { return blames(s.is.Info, l) }); i > 0 {
		links[0], links[i] = links[i], links[0]
	}
	if causes = slices.Insert(causes, 0, linkCauses(slices.DeleteFunc(slices.Clone(links), s.endsAtDeadSwitch))...); s.was.Withheld && !s.is.Withheld {
		causes = append(causes, s.departures()...)
	} else if was := s.was.Info; was.Reason != "" && faultOf(was) != faultOf(s.is.Info) && !stopped(s.is.Info) {
		fault, _, _ := strings.Cut(was.Why, ": ") // The rest is advice.
		causes = append(causes, "cleared at "+placeOf(was)+": "+fault)
	}
	return slices.Compact(causes), s.after.Evidence(links)
}

// endsAtDeadSwitch reports whether the status blames one of a link's switches as a whole, and so has said all.
func (s step) endsAtDeadSwitch(l *pb.LinkInfo) bool {
	return strings.HasPrefix(s.is.Info.Why, census.CutOff) && blames(s.is.Info, l)
}

// departures names the drains that a service has got out of the way of, but for one that its status names.
func (s step) departures() (causes []string) {
	drains := census.DrainsOf(s.before.View, s.was.Links...)
	if len(drains) == 0 {
		return []string{"it has left a barred link"}
	}
	for _, d := range drains {
		if text := census.DrainText(s.before.View.Plan(), d); !strings.Contains(s.is.Info.Why, text) && slices.Contains(s.after.View.Plan().Drains(), d) && d.Holds(s.after.View.Time()) {
			causes = append(causes, "it has made way for "+text)
		}
	}
	return causes
}

// linkCauses names the first few links. A cut duct has many, and the evidence has all.
func linkCauses(links []*pb.LinkInfo) (causes []string) {
	const most = 3
	for i, l := range links {
		if i == most {
			return append(causes, fmt.Sprintf("%d more of its links changed", len(links)-most))
		}
		now, _, _ := strings.Cut(cmp.Or(l.Why, "usable"), ": ")
		if l.Up && !l.Usable {
			now = "out of use (" + now + ")"
		}
		causes = append(causes, fmt.Sprintf("link %s:%s to %s:%s is now %s", l.A, l.APort, l.B, l.BPort, now))
	}
	return causes
}

func (s step) definition() string {
	text := func(in archive.Stop, service plan.Service) string {
		return plan.SpecRow(in.View.Plan().Spec(service)).Text()
	}
	switch {
	case s.is.Info == nil:
		return "it was removed"
	case s.was.Info == nil:
		return "it was created, as " + text(s.after, s.is.Service)
	case s.is.Service.Displaced():
		return "it was displaced"
	case s.was.Service.Displaced():
		return "it was put again, as " + text(s.after, s.is.Service)
	}
	return "it was redefined, as " + text(s.after, s.is.Service)
}

// hangsOn reports whether a link lies beside one of the service's paths or backups, or is the one that its status blames.
func (s step) hangsOn(l *pb.LinkInfo) bool {
	in := func(p *plan.Plan, standing census.Standing) bool {
		return blames(standing.Info, l) || slices.ContainsFunc(standing.Links, func(id uint32) bool {
			return p.Switch(p.Link(id).A).Name == l.A && p.Switch(p.Link(id).B).Name == l.B
		})
	}
	return in(s.before.View.Plan(), s.was) || in(s.after.View.Plan(), s.is)
}

func blames(s *pb.ServiceInfo, l *pb.LinkInfo) bool {
	whole := strings.HasPrefix(s.Why, census.CutOff)
	return s.Switch == l.A && (whole || s.Port == l.APort) || s.Switch == l.B && (whole || s.Port == l.BPort)
}

// stopped reports whether a service is not known to carry.
func stopped(s *pb.ServiceInfo) bool { return s.GetState() == "down" || s.GetState() == "unknown" }

// placeOf returns the switch and port that a status blames.
func placeOf(s *pb.ServiceInfo) string { return strings.TrimSuffix(s.Switch+":"+s.Port, ":") }

func faultOf(s *pb.ServiceInfo) string { return s.Reason + " at " + placeOf(s) }
