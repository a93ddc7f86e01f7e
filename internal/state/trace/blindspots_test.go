package trace_test

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAuditSeesWhatABridgeDoes(t *testing.T) {
	const toTheHosts = "e 1 in=to-cairn,dst=10.1.0.0/16 set_field:eth_dst=06:00:00:00:00:02 host"
	for name, c := range map[string]struct{ flows, want []string }{
		"a sound network":       {flows: []string{toTheHosts}},
		"no flow for the hosts": {want: []string{"web black hole 10.1.0.0 [w hub fw hub e]"}},
		"a host's own label": {
			[]string{toTheHosts, "w 5 label=100,in=host hub", "hub 5 label=100,in=w e", "e 5 label=100,in=hub-twin host"},
			[]string{"bypass invalid IP [w hub e]"},
		},
		"any frame but ARP": {
			[]string{toTheHosts, "w 9 eth_type=0x0806", "w 9 dst=0.0.0.0/0", "w 9 dst=::/0", "w 5 in=host hub", "hub 5 in=w e", "e 5 in=hub-twin host"},
			[]string{"bypass invalid IP [w hub e]"},
		},
		"a type that only a later switch names": {
			[]string{toTheHosts, "w 5 in=host hub", "hub 1 any", "hub 5 eth_type=0x8864,in=w e", "e 5 in=hub-twin host"},
			[]string{"bypass invalid IP [w hub e]"},
		},
		"a label that only a later switch names": {
			[]string{toTheHosts, "w 5 eth_type=0x8847,in=host hub", "hub 1 any", "hub 5 label=100,in=w e", "e 5 in=hub-twin host"},
			[]string{"bypass invalid IP [w hub e]"},
		},
		"a loop of ARP": {
			[]string{toTheHosts, "w 5 eth_type=0x0806,in=hub output:in_port", "hub 5 eth_type=0x0806,in=w output:in_port"},
			[]string{"loop invalid IP [hub w hub]", "loop invalid IP [w hub w]"},
		},
	} {
		if got, coverage := audit(t, append(c.flows, "e moved")...); !slices.Equal(got, c.want) || coverage.Unfollowed > 0 {
			t.Errorf("%s: found %q with %+v; want %q", name, got, coverage, c.want)
		}
	}
}

func TestAuditCountsWhatAMissMayLeadTo(t *testing.T) {
	onward := []string{"w 5 table=2,dst=10.9.0.0/16,in=host hub", "hub 5 dst=10.9.0.0/16,in=w e", "hub 1 any", "e 5 dst=10.9.0.0/16,in=hub host"}
	for name, c := range map[string]struct {
		flows           []string
		hidden, counted bool
	}{
		"a bypass in a table after a miss":  {onward, true, true},
		"the same where misses are dropped": {onward, false, false},
		"the same after a flow that drops":  {append(onward, "w 0 any"), true, false},
		"no bypass in a table after a miss": {[]string{"w 5 table=1,dst=10.9.0.0/16 host"}, true, false},
	} {
		w := star(t, tenant, append(c.flows, "w bridge")...).has("w", on("in", foreign.Adopted))
		if c.hidden {
			w.has("w", foreign.Fact{Trait: foreign.MissesHidden})
		}
		if got, coverage := w.audit(); len(got) > 0 || (coverage.Unfollowed > 0) != c.counted {
			t.Errorf("%s: found %q with %+v", name, got, coverage)
		}
	}
}

func TestAuditFollowsAMissThatGoesOn(t *testing.T) {
	continues := func(table uint16) foreign.Fact { return foreign.Fact{Trait: foreign.Continues, Number: table} }
	star(t, web, "w 5 table=2,dst=10.9.0.0/16 hub", "w 5 in=host,tcp=22", "hub 5 dst=10.9.0.0/16,in=w e", "e 5 dst=10.9.0.0/16,in=hub host").
		has("w", continues(0), continues(1)).wantAudit(t, "a bypass", []string{"bypass 10.9.0.0 [w hub e]"})
	star(t, web, "e 5 dst=10.9.0.0/16 clear_in_port hub", "hub 5 table=1,dst=10.9.0.0/16 clear_in_port e").
		has("hub", continues(0)).wantAudit(t, "a loop", []string{"loop 10.9.0.0 [e hub e hub]"})
}

func TestAuditNeverCountsAnUnseenSwitchAsWell(t *testing.T) {
	for name, flow := range map[string]*pb.Flow{
		"in-band control":          foreign.Fact{Trait: foreign.InBand}.Flow(),
		"a mirror":                 foreign.Fact{Trait: foreign.Mirrors}.Flow(),
		"a mirror on a filter":     foreign.Fact{Trait: foreign.Mirrors, Bridge: foreign.WaypointFilter}.Flow(),
		"a bridge that fails open": foreign.Fact{Trait: foreign.FailsOpen}.Flow(),
		"a bridge that is away":    foreign.Fact{Trait: foreign.Unread, Text: "it"}.Flow(),
		"a later release's fact":   segment.Entry{Key: "\x01\x7f\x00\x00"}.Flow(),
		"flows in Cairn's bridge":  segment.Condition{Kind: segment.ForeignFlows}.Entry().Flow(),
		"no room there":            segment.Condition{Kind: segment.TableFull}.Entry().Flow(),
		"an old rule":              parseFlow([]string{"60016", "cookie=0xca12000000000001,dst=10.7.0.0/16", "push=7", "hub"}),
		"a trap that does more":    parseFlow([]string{"65535", "cookie=0xca12000100000000,eth_type=0x88b5", "hub"}),
		"an entry under rules 3":   {Table: evidence.MaxTable},
	} {
		w := star(t, web, "dark bridge", "dark 65535 cookie=0xca12000100000000,eth_type=0x88b5 to_agent")
		w.wantAudit(t, "without "+name, nil)
		w.reported["dark"] = append(w.reported["dark"], flow)
		if got, coverage := w.audit(); got != nil || coverage.Unfollowed == 0 {
			t.Errorf("with %s it finds %q with %+v", name, got, coverage)
		}
	}
}

func TestAServiceOfASwitchWithOldRulesIsNotFollowed(t *testing.T) {
	const old = "w 60016 cookie=0xca12000000000001,dst=10.1.0.0/16 push=7 e"
	wantOutcomes(t, "not moved", pair(t, tenant, old).snapshot(false), trace.Unknown)
	wantOutcomes(t, "moved", pair(t, tenant, old, "w moved").lay("w e").snapshot(false), trace.Delivered)
}
