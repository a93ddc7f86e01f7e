package controller

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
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
