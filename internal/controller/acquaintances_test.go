package controller

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
)

func TestThoseThatAnOrderRemovedAreStillCalledInLaterEpochs(t *testing.T) {
	h := chain.New(2, 1)
	h.Lineage = h.Drafted(h.Head.View, 1, 7)
	h.Head = h.Head.Enter(h.Lineage)
	h.Remove(6)
	conf := new(config.Controller)
	conf.Key = h.Signer(1).Key
	var names []string
	for _, m := range (&controller{config: conf}).acquaintances(h.Lineage) {
		names = append(names, m.Name)
	}
	if !slices.Equal(names, []string{"c2", "c3", "c4", "c5", "c7"}) {
		t.Errorf("c1 calls %v", names)
	}
}
