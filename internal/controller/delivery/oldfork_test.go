package delivery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// wantOnlyWitnessAsked has all other switches name blocks of the log, and probe first.
func wantOnlyWitnessAsked(o *office, witness ident.Switch, forked cert.Header, own ...cert.Header) {
	asked := 0
	for sw := range witness {
		if o.send(sw, &pb.SwitchMessage{Probe: &pb.SwitchProbe{Sent: 1, Header: own[int(sw)%len(own)].Bytes()}}); o.only(sw).ShowNewest {
			asked++
		}
	}
	forked.Root[0]++
	o.send(witness, &pb.SwitchMessage{Probe: &pb.SwitchProbe{Sent: 1, Header: forked.Bytes()}})
	if shows := o.only(witness).ShowNewest; !shows || asked > o.core.Shards() {
		o.Errorf("the witness is asked: %t; so are %d others", shows, asked)
	}
}

// The kept blocks have a gap.
func TestTheOneWitnessOfAnOldForkIsAskedAtOnce(t *testing.T) {
	const witness = 19
	o := newOffice(t, witness+1)
	var before []cert.Header
	for range 3 {
		o.run(tick)
		before = append(before, o.Ring.Latest().Header)
	}
	o.restart()
	o.core.Remember(slices.Values([]cert.Header{before[0], before[2]}))
	o.run(time.Second)
	wantOnlyWitnessAsked(o, witness, before[0], before...)
}

func TestAControllerThatLeapsStillKnowsTheBlocksBefore(t *testing.T) {
	const witness = 19
	o := newOffice(t, witness+1)
	before := o.Ring.Latest().Header
	o.Commit(o.now)
	missed := o.Ring.Latest().Header
	o.run(time.Second)
	wantOnlyWitnessAsked(o, witness, before, before, missed)
}

func TestAfterAChangeOfLeaderOnlyTheWitnessOfAForkIsAsked(t *testing.T) {
	const witness = 19
	o := newOffice(t, witness+1)
	o.run(tick)
	before := o.Ring.Latest().Header
	o.NextTerm()
	if o.run(time.Second); o.Ring.Latest().Header.Term == before.Term {
		t.Fatal("the term has not changed")
	}
	wantOnlyWitnessAsked(o, witness, before, before)
}
