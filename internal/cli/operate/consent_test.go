package operate

import (
	"fmt"
	"net/netip"
	"os"
	"testing"
	"testing/synctest"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// order has an application save a service for 10.2.0.0/24, which leaves its last switch by the port "host".
func (s *session) order(name, from, to string, c *pb.ServiceConstraints) {
	must.Get(s.cluster.connect())
	first, _ := s.cluster.plan.Named(from)
	last, _ := s.cluster.plan.Named(to)
	s.cluster.written = append(s.cluster.written, plan.Service{
		ID: 1 << 20, Owner: 1, Name: "shop/" + name, Prefix: netip.MustParsePrefix("10.2.0.0/24"), From: first, To: last,
		Out: plan.Attachment{Port: "host"}, Constraints: plan.ConstraintsOf(c),
	})
}

func TestNoCommandPassesOverAWithdrawalInAFile(t *testing.T) {
	s := founded(t)
	file := s.signed("--remove-policy west,east")
	s.says("cp " + file + " copy")
	s.says("cairnctl plan withdraw copy --offline --key run/operators/operator2.key")
	s.says("cairnctl plan check copy", "WITHDRAWN by operator:")
	for _, command := range []string{"sign copy --key run/operators/operator3.key", "apply copy --force", "apply " + file + " copy"} {
		s.refuses("cairnctl plan "+command, "has been withdrawn")
	}
	s.says("cairnctl plan apply "+file, "certified")
	s.says("cairnctl plan apply copy", "certified") // The withdrawal came too late.
}

func TestForceForADraftCoversOnlyWhatItsRefusalShowed(t *testing.T) {
	s := founded(t)
	s.says("cairnctl plan export edited")
	s.says("write edited/switches.csv " + sampleSwitches + "e1,last,edge")
	s.refuses("cairnctl plan draft first --network edited", "typing error")
	s.change("--policy east,west,firewall")
	s.refuses("cairnctl plan draft second --network edited/ --force", "remove the policy from east to west", "--force again")
	s.says("cairnctl plan draft second --network edited --force", "Overruled: ")
}

func TestForceForADrainOrAnApplyCoversNoFurtherService(t *testing.T) {
	s := founded(t)
	file := s.signed("--service wide,10.2.0.0/16,w1,e1")
	for _, command := range []string{"cairnctl plan apply " + file, "cairnctl drain e1" + onCallKey} {
		for range 9 { // More than an objection lists.
			s.order(fmt.Sprint("a", len(s.cluster.written)), "w1", "e1", nil)
		}
		s.refuses(command, "shop/a0")
		s.order(fmt.Sprint("z", len(s.cluster.written)), "w1", "e1", nil)
		s.refuses(command+" --force", "--force again")
		s.says(command+" --force", "certified")
	}
}

func TestForceForALinkIsTheSameByEitherEnd(t *testing.T) {
	s := founded(t)
	s.change("--service near,10.3.0.0/16,w1,w2")
	s.refuses("cairnctl drain e1 1"+onCallKey, "--force")
	s.order("web", "w1", "e1", nil)
	s.refuses("cairnctl drain e2 1 --force"+onCallKey, "shop/web", "--force again")
	s.says("cairnctl drain e1 1 --force"+onCallKey, "certified")
}

func TestForceCoversNothingThatArisesBetweenTwoSendings(t *testing.T) {
	s := founded(t)
	file := s.signed("--unwire w2,2")
	synctest.Test(t, func(t *testing.T) {
		s := &session{t: t, cluster: s.cluster}
		s.cluster.overtake = func() { s.says("cairnctl drain fw 2 --force" + onCallKey) }
		_, err := s.run("cairnctl plan apply --force " + file)
		s.holds("apply", fmt.Sprint(err), []string{"not known to have committed", "cut off fw"})
		s.says("cairnctl plan show", "links 5")
	})
}

func TestApplyObjectsToEachKindOfHarmThatItsSignersDidNotSee(t *testing.T) {
	for flags, harm := range map[string]string{
		"--service wide,10.2.0.0/16,e1,w2":                    "displace shop/pay",
		"--service other,10.3.0.0/16,e1,w1,to_port=host":      "use the port and VLAN of shop/pay",
		"--wire w1,host,e2,9,5":                               "stop shop/pay",
		"--unwire fw,2 --remove-policy west,east":             "stop shop/pay",
		"--unwire w2,3 --wire w2,3,fw,3,5 --wire w2,4,e2,3,5": "loosen the constraints of shop/pay",
	} {
		t.Run(flags, func(t *testing.T) {
			s := founded(t)
			s.says("cairnctl keygen application shop shop")
			s.change("--add shop/shop.pub --grant shop,anywhere")
			file := s.signed(flags)
			s.order("pay", "e1", "w1", &pb.ServiceConstraints{AvoidLinks: []string{"w2:3"}})
			s.refuses("cairnctl plan apply "+file, harm)
		})
	}
}

func TestApplyObjectsToUnwiringALinkThatHasComeUp(t *testing.T) {
	s := founded(t)
	s.says("down w2 3")
	file := s.signed("--unwire w2,3")
	s.cluster.down = nil
	s.refuses("cairnctl plan apply "+file, "quarantine w2:3 - e2:3")
}

func TestADrainThatHasRunOutDoesNotAlterWhatTheSignersSaw(t *testing.T) {
	s := founded(t)
	s.says("cairnctl drain e1 1 --for 1h --force" + onCallKey)
	file := s.signed("--unwire e1,1", "lost 0")
	s.says("wait 2h")
	s.refuses("cairnctl plan apply "+file, "leave no route from")
}

func TestADrainHidesNoHarmThatOutlastsIt(t *testing.T) {
	s := founded(t)
	s.order("web", "w1", "e1", nil)
	s.says("cairnctl drain e1 1 --for 1h --force" + onCallKey)
	s.says("cairnctl drain fw --for 2h --force" + onCallKey)
	s.says("cairnctl plan draft first --unwire e1,1", "CUT OFF from the rest: e1", "STOPPED, for want of a path: shop/web")
	s.says("cairnctl plan draft second --revoke fw", "no firewall in reach", "shop/web")
}

func TestApplyingAnEnrolmentAgainBearsAServiceAtTheNewSwitch(t *testing.T) {
	s := founded(t)
	s.says("cairnctl keygen switch e3 e3")
	file := s.signed("--switch e3,east,edge --add e3")
	s.says("cairnctl plan apply " + file)
	s.order("pay", "w1", "e3", nil)
	s.says("cairnctl plan apply "+file, "certified")
}

func TestAChangeThatWasDraftedWithNoSightOfTheApplicationsIsJudgedOnThem(t *testing.T) {
	s := founded(t)
	s.says("cairnctl keygen application shop shop")
	first := s.signed("--add shop/shop.pub --grant shop,anywhere")
	second := s.signed("--after "+first+" --service wide,10.2.0.0/16,e1,w2", "leaves out the applications' services")
	s.says("cairnctl plan apply " + first)
	s.order("pay", "e1", "w1", nil)
	s.refuses("cairnctl plan apply "+second, "displace shop/pay")
}

func TestAServiceThatIsDownIsNamedWhenWhatItAvoidsIsCabledElsewhere(t *testing.T) {
	s := founded(t)
	s.order("pay", "e1", "w1", &pb.ServiceConstraints{AvoidLinks: []string{"w2:3"}})
	s.says("down fw 1")
	s.signed("--unwire w2,3 --wire w2,3,fw,3,5 --wire w2,4,e2,3,5", "that they avoid: shop/pay")
}

func TestAnEarlierReleasesDraftShowedNoServiceByName(t *testing.T) {
	s := founded(t)
	s.change("--service pay,10.0.0.0/8,e1,w1,avoid_switches=fw")
	file, wire := s.signed("--unwire w2,3"), new(pb.PlanProposal)
	must.Pass(t, wire.UnmarshalVT(must.Get(os.ReadFile(file))))
	wire.Cabling.Time = 0
	must.Pass(t, os.WriteFile(file, must.Get(wire.MarshalVT()), 0o600))
	s.refuses("cairnctl plan apply "+file, "stop pay")
}
