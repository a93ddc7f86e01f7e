package notary

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// Effects returns what a replica would say of the latest version, whose block had reports of those switches. Nil means any.
func (n *Notary) Effects(switches []ident.Switch, writableUntil time.Time) *replica.Effects {
	v := n.Ring.Latest()
	head := durable.Head{View: v.View, Header: v.Header, Certificate: v.Proof.GetCertificate()}
	return &replica.Effects{
		Saved:  []replica.Commit{{Head: head, Switches: switches, CaughtUp: switches == nil}},
		Status: replica.Status{Lineage: n.Ring.Lineage(), FreshUntil: writableUntil, WritableUntil: writableUntil},
	}
}
