package operate

import (
	"testing"

	"github.com/cairn-sdn/cairn/client"
)

func TestSimulateNamesWhatEachFailureWouldLose(t *testing.T) {
	s := founded(t)
	s.says("cairnctl simulate --json", `"failures": []`)
	s.change("--service a,10.0.0.0/8,e2,w2,diverse_from=b --service b,11.0.0.0/8,e2,w2,diverse_from=a --service dear,12.0.0.0/8,e1,w1,max_cost=1")
	s.cluster.switches = []*client.Switch{{Name: "fw", Absent: true}}
	s.says("cairnctl simulate", "switch e2 loses 2: a, b", "switch fw loses 1: b\n  either half of a diverse pair may be the one: a, b", "NO ROUTE NOW: dear", "take no new rules: fw")
	s.says("cairnctl simulate --each link --json", `"kind": "link"`, `"name": "`, `"lost": [`)
	s.refuses("cairnctl simulate --each link,port", `not "port"`)
	s.refuses("cairnctl simulate --each=", `not ""`)
}
