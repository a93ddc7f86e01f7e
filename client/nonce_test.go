package client

import "testing"

func TestProbesTakeParallelLinksInTurnAndShareNothingElse(t *testing.T) {
	seen := map[uint64]bool{}
	for sent := range 1000 {
		nonce := probeNonce(sent)
		if near := nonce >> 8; seen[near] || int(nonce%8) != sent%8 {
			t.Fatalf("probe %d has the nonce %x", sent, nonce)
		}
		seen[nonce>>8] = true
	}
}
