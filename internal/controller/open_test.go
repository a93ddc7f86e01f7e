package controller

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAnAbandonedOrderInTheTrustFileErasesNothing(t *testing.T) {
	c := chain.New(4, 1)
	sealed := c.Next(1, 1).Head.View
	state := durable.State{Head: c.Next(1, 1).Head, Lineage: c.Lineage}
	conf := new(config.Controller)
	conf.Lineage = c.Abandoned(sealed)
	if _, err := reconcile(nil, state, conf, 4); !errors.Is(err, cert.ErrVoid) { // It must not touch the store.
		t.Fatal(err)
	}
}

func TestATrustFileMovesNobodyIntoAnOrderThatIsNotInForce(t *testing.T) {
	c := chain.New(4, 1)
	state := durable.State{Head: c.Next(1, 1).Head, Lineage: c.Lineage}
	order := c.Abandoned(state.Head.View).Since(1)[0]
	order.GetRecovery().Decision = nil
	conf := new(config.Controller)
	conf.Lineage = must.Get(c.Lineage.Follow(order))
	if epoch := must.Get(reconcile(nil, state, conf, 4)).Lineage.Roster().Epoch; epoch != 1 { // It must not touch the store.
		t.Errorf("it is in epoch %d", epoch)
	}
}
