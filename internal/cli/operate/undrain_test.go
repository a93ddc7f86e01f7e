package operate

import (
	"errors"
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
