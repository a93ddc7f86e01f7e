package controller

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// warm builds what the first burst and the first readers would otherwise wait for. It takes one core, which catching up leaves idle.
func (c *controller) warm(v *view.View) {
	p := v.Plan()
	var current []*keys.Verifier[keys.Switch]
	for id := range ident.Switch(p.NumSwitches()) {
		if s := p.Switch(id); !s.Revoked {
			current = append(current, s.Key(s.Generation))
		}
	}
	keys.Warm(current)
	c.routers.Prepare(v)
}
