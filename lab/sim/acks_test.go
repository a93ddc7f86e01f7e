package sim

import "testing"

// The leader gets no batch that it could enclose.
func TestLostAcksAreRepeatedAtTheNextHeartbeats(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := stage(t, Config{Seed: 1 + seed}).boot()
		s.Load(500)
		s.run(promise)
		s.Network.Impose(Rule{Kinds: Batches, To: s.Nodes[:1], For: promise})
		s.Network.Impose(Rule{Kinds: Acks, For: 30 * ms})
		s.run(promise)
		s.wantNoWaitOver(200 * ms)
		s.wantTerm(1)
	}
}
