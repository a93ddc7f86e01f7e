package operate

import "testing"

func TestNoChangeTakesAwayWhatAServiceOfTheOperatorsNames(t *testing.T) {
	s := founded(t)
	const links = "write net/links.csv a,a_port,b,b_port,cost"
	s.says(links + ",duct w1,1,w2,1,1, w2,2,fw,1,10, fw,2,e2,2,10, w2,3,e2,3,5,bridge e1,1,e2,1,1,")
	s.change("--network net --service a,10.0.0.0/8,w2,e2,avoid_ducts=bridge,diverse_from=b --service b,11.0.0.0/8,w2,e2,avoid_links=w1:1,diverse_from=a")
	s.says("rm net/services.csv")
	s.says(links + ",duct w1,1,w2,1,1, w2,2,fw,1,10, fw,2,e2,2,10, w2,3,e2,3,5, e1,1,e2,1,1,")
	for flags, cause := range map[string]string{
		"--network net":                    `no duct "bridge"`,
		"--unwire w1,1 --wire w1,2,w2,1,1": `no link at "w1:1"`,
		"--remove-service b":               "diverse_from",
		"--service b,11.0.0.0/8,w2,e2":     "diverse_from",
	} {
		s.refuses("cairnctl plan draft x --force "+flags, "relies on", cause)
	}
	s.change("--unwire w2,3 --wire e2,3,w2,3,6")
	s.says(links + " w1,1,w2,1,1 w2,2,fw,1,10 fw,2,e2,2,10 w2,3,e2,3,7 e1,1,e2,1,1")
	s.change("--network net")
	s.says("cairnctl plan export after")
	s.says("cat after/links.csv", "w2,3,e2,3,7,bridge")
}
