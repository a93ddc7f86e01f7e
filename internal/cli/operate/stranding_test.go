package operate

import (
	"testing"

	"github.com/cairn-sdn/cairn/client"
)

func TestADrainDoesNotCountOnASwitchThatCannotTakeTheTraffic(t *testing.T) {
	s := founded(t)
	s.change("--service pay,10.0.0.0/8,e1,w1")
	for _, fw := range []*client.Switch{{Name: "fw", Contested: true}, {Name: "fw", Restored: true}, {Name: "fw", Absent: true}} {
		s.cluster.switches = []*client.Switch{fw}
		s.refuses("cairnctl drain w2 3"+onCallKey, "traffic of pay")
	}
	s.cluster.switches = nil
	s.says("cairnctl drain w2 3"+onCallKey, "certified")
}

func TestADrainOfASwitchNamesTheServicesWithinIt(t *testing.T) {
	s := founded(t)
	s.change("--service local,10.0.0.0/8,e1,e1")
	s.refuses("cairnctl drain e1"+onCallKey, "their traffic: local")
}

func TestAPairThatIsLeftOnePathIsNamedAndCounted(t *testing.T) {
	s := founded(t)
	s.change("--service a,10.0.0.0/8,e2,w2,diverse_from=b --service b,11.0.0.0/8,e2,w2,diverse_from=a")
	s.signed("--unwire fw,1", "services: 2; moved 0, lost 1", "want of a path: a, b")
	s.refuses("cairnctl drain w2 3"+onCallKey, "their traffic: a, b")
}
