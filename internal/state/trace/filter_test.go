package trace_test

import (
	"slices"
	"testing"
)

// fencedAll gives every switch on the service's way its fence, and makes fw a bridge.
var fencedAll = []string{
	"e 65533 labels", "e 65534 labels,in=hub admit", "fw 65533 labels", "fw 65534 labels,in=hub admit", "fw 65535 frames",
	"hub 65533 labels", "hub 65534 labels,in=w admit", "hub 65534 labels,in=fw admit", "hub 65534 labels,in=e admit",
}

func TestAuditFollowsAPacketThroughItsFilter(t *testing.T) {
	const pass, passMisses = "fw 65535 table=251,filter=reg13=1 from_filter", "fw 0 table=1,filter=reg13=1 goto=251"
	table := []string{"fw 65535 table=250,filter=labelled_IPv4 to_filter", "fw 65535 table=250,filter=labelled_IPv6", pass}
	appliance := []string{
		"fw 65535 table=250,filter=labelled_IPv4 to_appliance out", "fw 65533 in=back,dst=0.0.0.0/0,filter=given_back to_filter",
		"fw 65531 in=back,filter=not_passed", "fw 65531 in=out,filter=not_passed", pass, passMisses,
	}
	const dropAtTheEnd, lost = "e 1 table=1,dst=10.1.0.0/16", "web black hole 10.1.0.0 [w hub fw hub e]"
	for name, c := range map[string]struct{ flows, want []string }{
		"a miss passes":                    {append(table, passMisses, dropAtTheEnd), []string{lost}},
		"a miss is dropped":                {flows: append(table, dropAtTheEnd, "fw 5 table=1,dst=10.9.0.0/16 goto=251")},
		"the filter is lost":               {append(table, "fw 5 table=1,reg13=0"), []string{"web black hole 10.1.0.0 [w hub fw]"}},
		"a drop is no fault":               {flows: append(table, passMisses, dropAtTheEnd, "fw 5 table=1")},
		"a part is passed":                 {append(table, dropAtTheEnd, "fw 5 table=1,dst=10.1.7.0/24 goto=251"), []string{"web black hole 10.1.7.0 [w hub fw hub e]"}},
		"a flow for hosts takes it":        {append(table, passMisses, "fw 5 table=1 host"), []string{"web black hole 10.1.0.0 [w hub fw]"}},
		"a flow for hosts only":            {flows: append(table, passMisses, "fw 5 table=1,reg13=0 host")},
		"an output to a link":              {append(table, "fw 5 table=1 output:in_port", "hub 5 dst=10.1.0.0/16,in=fw host"), []string{"web black hole 10.1.0.0 [w hub fw hub]"}},
		"the bridge lacks its flows":       {want: []string{"web black hole 10.1.0.0 [w hub fw]"}},
		"an appliance":                     {append(appliance, dropAtTheEnd), []string{lost}},
		"the table comes after it":         {flows: append(appliance, dropAtTheEnd, "fw 5 table=1")},
		"a miss goes on to the next table": {[]string{"w 180000 miss goto=1", "w 180000 table=1,miss goto=2", "w 5 table=2,dst=10.9.0.0/16 hub", "w 5 in=host,tcp=22", "hub 5 dst=10.9.0.0/16,in=w e", "e 5 dst=10.9.0.0/16,in=hub host", pass, passMisses, table[0]}, []string{"bypass 10.9.0.0 [w hub e]"}},
	} {
		if got, coverage := audit(t, slices.Concat(c.flows, fencedAll)...); !slices.Equal(got, c.want) || coverage.Unfollowed > 0 {
			t.Errorf("%s: found %q with %+v; want %q", name, got, coverage, c.want)
		}
	}
}

func TestAuditFindsALoopThatNeedsAMissToGoOn(t *testing.T) {
	flows := []string{"e 5 dst=10.9.0.0/16 clear_in_port hub", "hub 5 table=1,dst=10.9.0.0/16 clear_in_port e"}
	if got, _ := audit(t, append(flows, "hub 180000 miss goto=1")...); !slices.Contains(got, "loop 10.9.0.0 [e hub e hub]") {
		t.Errorf("found %q", got)
	}
}

func TestAuditDoubtsAGateAtALinkThatIsDownUnlessItAsksForAToken(t *testing.T) {
	for gate, doubts := range map[string]int{"hub 65534 labels,in=dark admit": 1, "hub 65534 labels,token,in=dark admit": 0} {
		if _, coverage := audit(t, append(fencedAll, gate, "fw 65535 table=250,filter=labelled_IPv4 to_filter")...); coverage.Unfollowed != doubts {
			t.Errorf("%s: %+v", gate, coverage)
		}
	}
}
