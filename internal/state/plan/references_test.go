package plan_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAChangeThatLeavesANameDanglingIsNotAdmittedAndStillReplays(t *testing.T) {
	c, end := ring(1), unwire.Unwire[0]
	edit := serviceEdit(8, 0, 1)
	edit.Services[0].Constraints = &pb.ServiceConstraints{AvoidLinks: []string{fmt.Sprintf("s%d:%s", end.Switch, end.Port)}}
	p := must.Get(c.Plan.After(must.Get(c.Sign(c.Plan, edit))))
	change := must.Get(c.Sign(p, unwire))
	if err := offer(p, change, noon); !strings.Contains(fmt.Sprint(err), "relies on") {
		t.Errorf("got %v", err)
	}
	next := must.Get(p.Apply(change.Bytes()))
	if limits := next.Limits(next.Services()[0].Constraints); len(limits.Gone) != 1 || !limits.Allow(next, route.Route{}) {
		t.Errorf("a service that an earlier release left so must go on carrying, and has %+v", limits)
	}
}
