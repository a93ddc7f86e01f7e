package receipt_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// provable returns the proofs of all kinds that a switch can ask for, with spans that begin and end anywhere.
func provable(t *testing.T, n *vt.Net, sw ident.Switch) (all []byte) {
	t.Helper()
	scopes := []*pb.RecordScope{nil, {Enrolments: []uint32{0, 1, 5, 99, 1 << 30, 1<<32 - 1}, Standings: true, Floors: true, Adjacencies: true}}
	for _, from := range []string{"", "\x00", "e0", "\xff", "\xff\xff\xff"} {
		scopes = append(scopes, &pb.RecordScope{Flows: &pb.FlowSpan{From: []byte(from)}},
			&pb.RecordScope{Ports: &pb.PortSpan{First: from}}, &pb.RecordScope{Ports: &pb.PortSpan{First: from, Last: "a"}})
	}
	for _, scope := range scopes {
		proof := receipt.AppendProof(nil, n.View.Tree(), sw, scope)
		if _, err := receipt.Verify(n.View.Root(), sw, scope, proof); err != nil {
			t.Fatalf("switch %d, %v: %v", sw, scope, err)
		}
		all = append(all, proof...)
	}
	return all
}

func TestNoProofShowsAnotherSwitchsEntryOrTheSeed(t *testing.T) {
	const switches = 9
	mark := func(sw ident.Switch) []byte { return fmt.Appendf(nil, "tag of %d", sw) }
	for round := range uint64(40) {
		random, n := rand.New(rand.NewPCG(round, 0)), vt.New(t, vt.Ring(switches, 1))
		seed, _ := n.View.Seed()
		for _, next := range random.Perm(switches) {
			for _, asker := range n.S {
				proofs := provable(t, n, asker.ID)
				if bytes.Contains(proofs, seed[:]) {
					t.Errorf("round %d: switch %d is shown the seed", round, asker.ID)
				}
				for _, other := range n.S {
					shown, holds := bytes.Contains(proofs, mark(other.ID)), n.View.Stream(other.ID).Flows > 0
					if shown != (holds && other == asker) {
						t.Fatalf("round %d: switch %d is shown an entry of switch %d: %t", round, asker.ID, other.ID, shown)
					}
				}
			}
			s := n.S[next]
			n.Commit(s.Boot())
			for i := range []int{0, 1, 2, 12, 30}[random.IntN(5)] {
				n.Commit(s.Report(vt.Set(evidence.EntryFlow(append([]byte{byte(i)}, mark(s.ID)...), mark(s.ID)))))
			}
		}
	}
}

// The proof that a stream is absent would be the page where it would lie. With that comes the hash of the same switch's ports and flows.
func TestASwitchThatHasNeverBootedIsShownNoOthersStream(t *testing.T) {
	n := vt.New(t, vt.Ring(3, 1))
	n.Commit(n.S[0].Boot())
	n.Commit(n.S[0].Report(vt.Set(evidence.EntryFlow("key", "value"))))
	late := &pb.PlanSwitchEdit{Name: "late", Region: "r", Role: "core", Key: keys.FromSeed[keys.Switch]([32]byte{7}).Public().Bytes()}
	n.Commit(n.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{late}}))
	for booted := range ident.Switch(3) {
		if booted > 0 {
			n.Commit(n.S[booted].Boot())
		}
		running := n.View.Stream(booted).Hash
		for asker := booted + 1; asker <= 3; asker++ {
			if bytes.Contains(provable(t, n, asker), running[:]) {
				t.Errorf("switch %d is shown the running hash of switch %d", asker, booted)
			}
		}
	}
}

// A proof has a hash of the next switch's stream and flows. If nothing else in those were secret, tags could be tried against it.
func TestAfterARecoveryTheHashOfASwitchStillCoversItsNonce(t *testing.T) {
	var proofs [2][]byte
	for i := range proofs {
		n := vt.New(t, vt.Ring(2, 1))
		boot := &pb.Report{Generation: 1, Boot: 1, Nonce: bytes.Repeat([]byte{byte(i)}, evidence.NonceSize)}
		n.Commit(n.Entry(evidence.SignReport(n.Plan.Cluster(), n.S[0].Key, boot)))
		for range 2 {
			next := n.View.Plan().NextRoster()
			next.LastRecovery = next.Epoch
			n.View = must.Get(n.View.Recover(must.Get(next.MarshalVT())))
		}
		proofs[i] = provable(t, n, 1)
	}
	if bytes.Equal(proofs[0], proofs[1]) {
		t.Error("the other switch's proofs do not depend on the nonce")
	}
}
