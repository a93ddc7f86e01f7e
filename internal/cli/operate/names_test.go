package operate

import "testing"

func TestAFlagSaysThatARegionRightlyHasNoPolicy(t *testing.T) {
	s := founded(t)
	s.refuses("cairnctl plan draft x --switch e1,north,edge", "--policy", "north,north,none")
	s.refuses("cairnctl plan draft x --policy west,east,none", "--remove-policy")
	s.change("--switch e1,north,edge --policy north,north,none")
}

func TestARegionThatRightlyHasNoPolicyNeedsARowAndNoForce(t *testing.T) {
	s := founded(t)
	s.change("--switch fw,transit,firewall --switch w2,transit,core")
	s.refuses("cairnctl plan draft x --switch e1,eastern,edge --switch fw,eastern,firewall", `e1 in "eastern"`)
	s.refuses("cairnctl plan draft x --switch e1,eastern,edge --switch w2,eastern,core", `w2 in "eastern"`)
	s.says("write net/switches.csv " + sampleSwitches + "e1,north,edge e3,north,edge")
	s.refuses("cairnctl init net other", "north,north,none")
	s.says("write net/policies.csv from_region,to_region,via_role west,east,firewall north,north,none")
	s.says("cairnctl init net other")
}

func TestTheFirstPolicyAsksAboutTheRegionsThatItLeavesOut(t *testing.T) {
	s := founded(t)
	s.change("--remove-policy west,east --switch e1,eastern,edge")
	s.refuses("cairnctl plan draft x --policy west,east,firewall", `e1 in "eastern"`)
}

func TestAPortThatASpreadsheetRewroteIsRefused(t *testing.T) {
	s := founded(t)
	for _, port := range []string{"12.0", "12.00", "1.2E+01"} {
		s.refuses("cairnctl plan draft x --wire w1,"+port+",e1,9,5", `port 12 of w1 as "`+port+`"`, "--force")
	}
	s.change("--wire w1,1.1,e1,1.0,5") // The port 1 of e1 has a link, so this is another.
	s.change("--wire w1,12.0,e1,9,5 --force")
	s.change("--wire w1,12.0,e1,9,6")

	s.says("write net/links.csv a,a_port,b,b_port,cost w1,12.0,w2,1.0,1.0")
	s.refuses("cairnctl init net other", `port 12 of w1 as "12.0", port 1 of w2 as "1.0"`, "--force")
	s.says("cairnctl init net other --force")
}
