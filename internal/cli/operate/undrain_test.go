package operate

import (
	"errors"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/client"
)

// crews has the link at port 3 of w2 in the ducts north and bridge, and that at port 4 in north alone.
func crews(s *session) *session {
	s.says("cairnctl plan export ducts")
	s.says("write ducts/links.csv a,a_port,b,b_port,cost,duct w1,1,w2,1,1, w2,2,fw,1,10, fw,2,e2,2,10, w2,3,e2,3,5,bridge;north w2,4,e2,4,5,north e1,1,e2,1,1,")
	s.change("--network ducts")
	return s
}

func (s *session) wantDrained(ports ...string) {
	s.t.Helper()
	var drained []string
	for _, d := range s.cluster.plan.LastDrains() {
		drained = append(drained, d.Port)
	}
	if !slices.Equal(drained, ports) {
		s.t.Errorf("the ports %q are drained, and not %q", drained, ports)
	}
}

func TestCrewsEndOnlyTheirOwnDrains(t *testing.T) {
	s := crews(founded(t))
	works := map[string][]string{"--duct bridge": {"3"}, "--duct north": {"3", "4"}, "w2 3": {"3"}}
	for first, firstPorts := range works {
		for second, secondPorts := range works {
			for finishing, other := range map[string]string{first: second, second: first} {
				if first == second {
					continue
				}
				s.says("cairnctl drain " + first + " --for 2h" + onCallKey)
				s.says("cairnctl drain " + second + " --for 4h" + onCallKey)
				s.says("cairnctl undrain "+finishing+onCallKey, "Still drained: ")
				s.wantDrained(map[string][]string{first: firstPorts, second: secondPorts}[other]...)
				s.says("cairnctl undrain " + other + onCallKey)
				s.wantDrained()
			}
		}
	}
	s.says("cairnctl drain --duct north" + onCallKey)
	s.says("cairnctl undrain --duct bridge"+onCallKey, "no drain of its own")
	s.refuses("cairnctl undrain w2 3"+onCallKey, "for the duct north", "--force")
	s.says("cairnctl undrain w2 3 --force" + onCallKey)
	s.wantDrained("4")
	s.says("cairnctl drain w2 3" + onCallKey)
	s.refuses("cairnctl undrain --duct bridge"+onCallKey, "for other work")
}

func TestAnUndrainDoesNotOverlookTheDrainsOfADuctsFormerName(t *testing.T) {
	s := crews(founded(t))
	s.says("cairnctl drain --duct north" + onCallKey)
	s.says("cairnctl plan export renamed")
	s.says("write renamed/links.csv a,a_port,b,b_port,cost,duct w1,1,w2,1,1, w2,2,fw,1,10, fw,2,e2,2,10, w2,3,e2,3,5,bridge;upper w2,4,e2,4,5,upper e1,1,e2,1,1,")
	s.change("--network renamed")
	s.refuses("cairnctl undrain --duct upper"+onCallKey, "for the duct north")
	s.says("cairnctl undrain --duct north" + onCallKey)
	s.wantDrained()
}

func TestAWaitForADuctHoldsItsVersion(t *testing.T) {
	s := crews(founded(t))
	s.cluster.via = func(string, string) ([]*client.ServiceStatus, error) {
		if s.cluster.holds == 0 {
			return nil, errors.New("the version has gone")
		}
		return nil, nil
	}
	if s.says("cairnctl drain --duct north --wait --timeout 5s"+onCallKey, "The traffic has left"); s.cluster.holds != 0 {
		t.Error("the hold was not released")
	}
}
