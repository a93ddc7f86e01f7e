package delivery_test

import (
	"crypto/rand"
	"testing"
	"time"

	"golang.org/x/crypto/nacl/box"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestANeighbourReadsNoRecordByRepeatingAnOldPoll(t *testing.T) {
	o := newOffice(t, 3)
	old := o.parcel(0, 0, &pb.SwitchMessage{Queries: []*pb.RecordQuery{{Scope: &pb.RecordScope{Flows: new(pb.FlowSpan)}}}})
	o.now = o.now.Add(time.Hour)
	o.run(time.Second)
	if pages := len(o.poll(1, old).GetRecords()); pages > 0 {
		t.Errorf("it reads %d pages an hour later", pages)
	}
}

func TestOnlyTheSwitchCanOpenTheAnswerToItsPoll(t *testing.T) {
	o := newOffice(t, 3)
	key, secret, err := box.GenerateKey(rand.Reader)
	must.Pass(t, err)
	poll := &pb.SwitchMessage{AnswerKey: key[:], Queries: []*pb.RecordQuery{{Scope: &pb.RecordScope{Flows: new(pb.FlowSpan)}}}}
	o.send(1, &pb.SwitchMessage{Relayed: o.parcel(0, 0, poll)})
	opened, ok := box.OpenAnonymous(nil, o.heard(1)[0].Relayed.Content, key, secret)
	if answer := new(pb.HomeMessage); !ok || answer.UnmarshalVT(opened) != nil || len(answer.Records) != 1 {
		t.Errorf("the answer is %v; sealed: %t", answer, ok)
	}
}

func TestASwitchGetsNoMoreCarriedThanItsCredit(t *testing.T) {
	const sent = 200
	o := newOffice(t, 3)
	for seq := range uint64(sent) {
		o.report(0, seq)
	}
	covered := receipt.RestingCredit / len(o.sign(0, 0, 1, 1))
	o.wantSubmitted(covered)
}
