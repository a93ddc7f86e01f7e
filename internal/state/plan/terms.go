package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// TermsSyntax lists the terms of a grant.
const TermsSyntax = "anywhere, region=REGION[@VLANS], switch=SWITCH[:PORT][@VLANS], hand-over, prefix=PREFIX, services=N, per_switch=N, rate=N and bandwidth=RATE"

const anywhere = "anywhere"

// Terms returns a grant's scope and quota in the form that ParseTerms reads, with commas between.
func Terms(g *pb.PlanGrant) string {
	var terms []string
	if len(g.Sites) == 0 {
		terms = append(terms, anywhere)
	}
	for _, s := range g.Sites {
		var term string
		for _, part := range [][2]string{{"region=", s.Region}, {" switch=", s.Switch}, {":", s.Port}} {
			if part[1] != "" {
				term += part[0] + part[1]
			}
		}
		if s.LastVlan != 0 {
			term += fmt.Sprintf("@%d-%d", s.FirstVlan, s.LastVlan)
		}
		if term == ":"+segment.HandOver {
			term = segment.HandOver
		}
		terms = append(terms, cmp.Or(strings.TrimPrefix(term, " "), anywhere))
	}
	for _, raw := range g.Prefixes {
		prefix, _ := evidence.ParsePrefix(raw) // A bad one prints as such.
		terms = append(terms, "prefix="+prefix.String())
	}
	if g.Bandwidth != 0 {
		terms = append(terms, "bandwidth="+Rate(g.Bandwidth).String())
	}
	return fmt.Sprintf("%s,services=%d,per_switch=%d,rate=%d", strings.Join(terms, ","),
		cmp.Or(int(g.Services), DefaultQuota.Services), cmp.Or(int(g.ServicesPerSwitch), DefaultQuota.PerSwitch), cmp.Or(int(g.Rate), DefaultQuota.Rate))
}

// ParseTerms returns the grant that some terms describe, with no key. The whole network must be asked for in so many words.
func ParseTerms(name string, terms []string) (*pb.PlanGrant, error) {
	g := &pb.PlanGrant{Name: name}
	for _, term := range terms {
		if err := addTerm(g, term); err != nil {
			return nil, fmt.Errorf("%.80q %w", term, err)
		}
	}
	if slices.Contains(terms, anywhere) == (len(g.Sites) > 0) {
		return nil, errors.New("a grant names the regions and switches where its services may start and end, or else says anywhere")
	}
	if slices.Contains(terms, segment.HandOver) { // Its site has no place, since the others say where a service may start.
		if len(g.Sites) == 0 {
			g.Sites = []*pb.PlanSite{{}}
		}
		g.Sites = append(g.Sites, &pb.PlanSite{Port: segment.HandOver})
	}
	return g, nil
}

func addTerm(g *pb.PlanGrant, term string) error {
	kind, value, _ := strings.Cut(term, "=")
	switch quota := map[string]*uint32{"services": &g.Services, "per_switch": &g.ServicesPerSwitch, "rate": &g.Rate}[kind]; {
	case term == anywhere || term == segment.HandOver:
	case kind == "region" || kind == "switch":
		site, err := parseSite(kind == "region", value)
		g.Sites = append(g.Sites, site)
		return err
	case kind == "prefix":
		prefix, err := netfile.ParsePrefix(value)
		g.Prefixes = append(g.Prefixes, evidence.PrefixBytes(prefix))
		return err
	case kind == "bandwidth" && value != "" && g.Bandwidth == 0:
		rate, err := netfile.ParseRate(value)
		g.Bandwidth = uint64(rate)
		return err
	case kind == "bandwidth":
		return errors.New("needs one rate, such as 10G")
	case quota == nil:
		return errors.New("is not one of " + TermsSyntax)
	case *quota != 0:
		return errors.New("sets a quota for the second time")
	default:
		n, err := strconv.ParseUint(value, 10, 32)
		if *quota = uint32(n); err != nil || n == 0 {
			return errors.New("needs a whole number from 1 up")
		}
	}
	return nil
}

func parseSite(region bool, text string) (*pb.PlanSite, error) {
	place, vlans, tagged := strings.Cut(text, "@")
	site := &pb.PlanSite{Region: place}
	if sw, port, ported := strings.Cut(place, ":"); !region {
		if site = (&pb.PlanSite{Switch: sw, Port: port}); ported && port == "" {
			return nil, errors.New("names no port")
		}
	}
	if site.Region+site.Switch == "" {
		return nil, errors.New("names no place")
	}
	if !tagged {
		return site, nil
	}
	low, high, ranged := strings.Cut(vlans, "-")
	if !ranged {
		high = low
	}
	first, firstErr := strconv.ParseUint(low, 10, 16)
	last, lastErr := strconv.ParseUint(high, 10, 16)
	if cmp.Or(firstErr, lastErr) != nil || first < 1 || first > last || last > netfile.MaxVLAN {
		return nil, fmt.Errorf("needs a VLAN from 1 to %d after the @, or a range such as 100-199", netfile.MaxVLAN)
	}
	site.FirstVlan, site.LastVlan = uint32(first), uint32(last)
	return site, nil
}
