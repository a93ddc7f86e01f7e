package operate

import "testing"

func TestARegionWithNoPolicyIsRefusedHoweverItIsSpelt(t *testing.T) {
	s := founded(t)
	for _, region := range []string{"esta", "east2", "ost"} {
		s.refuses("cairnctl plan draft x --switch e1,"+region+",edge", `switch e1 is in the region "`+region+`"`, "--force")
	}
	s.refuses("cairnctl plan draft x --switch fw,middle,core", `"middle"`) // As a firewall it needed no policy.
	s.change("--switch e1,nroht,edge --force")
	s.change("--policy east,west,firewall")
	s.refuses("cairnctl plan draft x --switch e2,north,core --switch w2,east,core --policy north,west,firewall", `"nroht"`)
	s.change("--switch w2,nroht,core --switch e2,west,core --switch e1,east,edge")
	s.change("--remove-policy east,west --remove-policy west,east")
	s.change("--switch e1,anywhere,edge")

	s.says("write net/switches.csv " + sampleSwitches + "e1,esta,edge")
	s.refuses("cairnctl init net other", `switch e1 is in the region "esta"`, "--force")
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
