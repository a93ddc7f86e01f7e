package plan_test

import (
	"encoding/json"
	"math"
	"testing"
	"unicode"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// unchecked signs an on-call change as another program might, with none of NewOnCallChange's checks.
func unchecked(c *bootstrap.Cluster, edit *pb.PlanEdit, alter func(*pb.PlanChange)) []byte {
	cluster, tip := c.Plan.Cluster(), c.Plan.Head().Latest
	wire := &pb.PlanChange{Cluster: cluster[:], OnCall: true, Follows: &pb.PlanMark{Hash: tip.Hash[:]}, Edit: must.Get(edit.MarshalVT())}
	alter(wire)
	change := must.Get(plan.ParseChange((&plan.Signed{Body: must.Get(wire.MarshalVT())}).Bytes()))
	change.SignOnCall(c.OnCall)
	return change.Bytes()
}

func addLaterField(m proto.Message) {
	m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
}

func TestALaterReleasesFieldIsRefusedAtAnyDepthAndStillReplays(t *testing.T) {
	c := ring(1)
	nested := drain(c.Plan, 1, "")
	addLaterField(nested.Drains[0].Target)
	for _, body := range [][]byte{
		unchecked(c, nested, func(*pb.PlanChange) {}),
		unchecked(c, drain(c.Plan, 1, ""), func(wire *pb.PlanChange) { addLaterField(wire) }),
	} {
		wantError(t, c.Plan.VerifyChange(body), "does not know")
		wantError(t, c.Plan.CheckChange(must.Get(plan.ParseChange(body))), "does not know")
		if drains := must.Get(c.Plan.Apply(body)).Drains(); len(drains) != 1 {
			t.Errorf("a replay gives the drains %v", drains)
		}
	}
}

func TestValidityDoesNotDependOnTheToolchainsUnicode(t *testing.T) {
	const newLetter = 0x10D50 // Of the Garay script, which came with Unicode 16.
	c := ring(1)
	later := &unicode.RangeTable{R32: []unicode.Range32{{Lo: newLetter, Hi: newLetter, Stride: 1}}}
	// IsPrint reads these tables, so changing them stands for a build with another toolchain.
	letters := *unicode.L
	defer func() { *unicode.L = letters }()
	for _, *unicode.L = range []unicode.RangeTable{letters, *later} {
		edit := drain(c.Plan, 1, "")
		edit.Drains[0].Reason = string(rune(newLetter))
		body := unchecked(c, edit, func(*pb.PlanChange) {})
		wantError(t, c.Plan.VerifyChange(body), "Unicode 15.0.0 lacks")
		if _, err := c.Plan.Apply(body); err != nil {
			t.Errorf("a block that another build has certified does not replay: %v", err)
		}
		edit.Drains[0].Reason = "Zürich 東京"
		must.Pass(t, c.Plan.VerifyChange(unchecked(c, edit, func(*pb.PlanChange) {})))
	}
}

func TestAStoredDrainWithNoEndCanBeShownAndEnded(t *testing.T) {
	c := ring(1)
	edit := drain(c.Plan, 1, "l")
	edit.Drains[0].Until = math.MaxInt64
	p := must.Get(c.Plan.Apply(onCall(c, c.Plan, edit)))
	if _, err := json.Marshal(p.Drains()[0].End()); err != nil {
		t.Error(err)
	}
	must.Pass(t, p.Admit(onCall(c, p, drain(p, 3, "")), p.Founded()))
	must.Pass(t, p.Admit(onCall(c, p, &pb.PlanEdit{Undrain: []*pb.PlanPort{edit.Drains[0].Target}}), p.Founded()))
	edit.Drains[0].Target.Switch = 3
	wantError(t, p.Admit(onCall(c, p, edit), p.Founded()), "would last over 720h")
}
