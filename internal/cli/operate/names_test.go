package operate

import "testing"

func TestARegionThatRightlyHasNoPolicyNeedsNoForce(t *testing.T) {
	s := founded(t)
	s.change("--switch fw,transit,firewall --switch w2,transit,core")
	s.says("write net/switches.csv " + sampleSwitches + "e1,north,edge e3,north,edge")
	s.says("cairnctl init net other")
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
