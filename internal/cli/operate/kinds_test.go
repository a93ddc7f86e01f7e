package operate

import "testing"

func TestTwoFlagsCannotSetOneThingDifferently(t *testing.T) {
	s := founded(t)
	for _, flags := range []string{
		"--policy east,west,firewall --policy east,west,core",
		"--policy west,east,core --remove-policy west,east",
		"--service web,10.0.0.0/8,w1,e1 --service web,10.0.0.0/8,w1,e2",
		"--service web,10.0.0.0/8,w1,e1 --remove-service web",
		"--switch w2,west,firewall --switch w2,west,edge",
		"--wire w2,3,e2,3,6 --wire e2,3,w2,3,7",
		"--wire w2,9,e2,9,6 --wire w1,9,e2,9,6",
		"--move-controller c1,a=127.0.0.1:9000 --move-controller c1,b=127.0.0.1:9000",
		"--move-controller c1,a=127.0.0.1:9000 --remove-controller c1",
	} {
		s.refuses("cairnctl plan draft x "+flags, "keep one")
	}
	s.change("--policy east,west,firewall --policy east,west,Firewall --wire w2,3,e2,3,6 --wire e2,3,w2,3,6", "floor 5 -> 6")
}

func TestASwitchAloneInARegionThatNoPolicyCoversMustBeMeant(t *testing.T) {
	s := founded(t)
	s.refuses("cairnctl plan draft x --switch e1,orient,edge", `e1 in "orient"`, "--force")
	s.change("--switch e1,middle,edge")
	s.change("--switch w1,north,edge --force")
	s.change("--wire w2,3,e2,3,6")

	s.says("write net/switches.csv name,region,role w1,west,edge w2,west,core fw,middle,firewall e2,east,core e1,orient,edge")
	s.refuses("cairnctl init net other", `e1 in "orient"`, "orient,orient,none")
	s.says("write net/policies.csv from_region,to_region,via_role west,east,firewall orient,orient,none")
	s.says("cairnctl init net other", "policies 1,")
	s.says("cairnctl plan draft y --after run/plan --network net --switch e1,orient,edge")
	s.says("write net/policies.csv from_region,to_region,via_role west,east,none west,east,firewall")
	s.refuses("cairnctl init net third", "line 3", "an earlier row")

	s.says("write net/policies.csv from_region,to_region,via_role west,east,firewall")
	s.says("write net/switches.csv name,region,role w1,west,edge w2,west,core fw,middle,firewall e2,east,core e1,eeats,edge e3,eeats,edge")
	s.refuses("cairnctl init net third", `"eeats"`, "typing error")
}

func TestColumnsThatAreNotReadAreNamed(t *testing.T) {
	s := founded(t)
	s.says("write net/services.csv name,prefix,from,to,vlan,note,spare web,10.0.0.0/8,w1,e1,100,payroll,")
	s.refuses("cairnctl init net other", `"vlan" in services.csv`, "--force")
	s.refuses("cairnctl plan draft x --network net", `"vlan" in services.csv`)
	s.says("write net/services.csv name,prefix,from,to,note,spare web,10.0.0.0/8,w1,e1,payroll,")
	s.says("write net/links.csv a,a_port,b,b_port,cost,duct,speed w1,1,w2,1,1,d1,10G w2,2,fw,1,10,d1, fw,2,e2,2,10,, w2,3,e2,3,5,, e1,1,e2,1,1,,")
	s.refuses("cairnctl init net other", `"speed" in links.csv`, "--force")
	s.refuses("cairnctl plan draft x --network net", `"speed" in links.csv`)
	s.says("write net/links.csv a,a_port,b,b_port,cost,duct,km w1,1,w2,1,1,d1,10 w2,2,fw,1,10,d1, fw,2,e2,2,10,, w2,3,e2,3,5,, e1,1,e2,1,1,,")
	const named = `Not read: the columns "km" in links.csv, "note" in services.csv.`
	s.says("cairnctl init net other", named)
	s.says("cairnctl plan draft x --network net", named)
}

func TestAPortThatLosesItsZerosIsNoticed(t *testing.T) {
	s := founded(t)
	s.change("--wire w1,07,e1,1.10,9")
	s.refuses("cairnctl plan draft x --unwire w1,07 --wire w1,7,e1,1.10,9", `port 07 of w1 as "7"`, "--force")
	s.refuses("cairnctl plan draft x --unwire w1,07 --wire w1,07,e1,1.1,9", `port 1.10 of e1 as "1.1"`)
	s.refuses("cairnctl plan draft x --wire w1,7,e1,8,9", `port 07 of w1 as "7"`)
	s.change("--wire w1,8,e1,1.1,9")
}
