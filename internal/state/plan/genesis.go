package plan

import (
	"errors"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Genesis is a founding plan, signed or not.
type Genesis struct {
	*Signed
	Plan *Plan
}

// NewGenesis checks a founding plan and returns it unsigned.
func NewGenesis(wire *pb.PlanGenesis) (*Genesis, error) {
	return newGenesis(&Signed{Body: encode(wire)}, wire)
}

// ReadGenesis decodes and checks a founding plan, but not its signatures.
func ReadGenesis(raw []byte) (*Genesis, error) {
	signed, err := ParseSigned(raw)
	if err != nil {
		return nil, err
	}
	var wire pb.PlanGenesis
	if err := wire.UnmarshalVT(signed.Body); err != nil {
		return nil, errors.New("not a founding plan, or damaged")
	}
	return newGenesis(signed, &wire)
}

// ParseGenesis returns the plan of version 0, if enough of the operators that it lists signed it.
func ParseGenesis(signed []byte) (*Plan, error) {
	g, err := ReadGenesis(signed)
	if err == nil {
		err = g.Verify()
	}
	if err != nil {
		return nil, about("the founding plan", err)
	}
	return g.Plan, nil
}

func newGenesis(signed *Signed, wire *pb.PlanGenesis) (*Genesis, error) {
	if len(wire.Edit.GetRoster()) == 0 || len(wire.Edit.Switches) == 0 {
		return nil, errors.New("a founding plan lists controllers and switches")
	}
	if wire.Founded < 0 || hasUnknown(signed.Body, wire) {
		return nil, errors.New("not a founding plan that this release can read")
	}
	founding := Revision{Hash: signed.Digest()}
	p := &Plan{parts: parts{
		head: Head{
			Cluster: ident.Cluster(founding.Hash), Founded: wire.Founded, Latest: founding, Base: founding,
			Latency: DefaultLatency, Rate: DefaultRate,
		},
		switches: new(switchTable), wiring: new(wiring), layout: new(layout), claims: new(claimIndex),
	}}
	p.foundingSeed = SeedOf(signed.Body)
	if wire.Edit.Renumber {
		p.head.startRun(0)
	}
	if err := p.edit(wire.Edit); err != nil {
		return nil, err
	}
	return &Genesis{signed, p}, nil
}

// Sign adds an operator's signature.
func (g *Genesis) Sign(key keys.Private[keys.Operator]) {
	sign(g.Signed, key, keys.Genesis, g.Plan.Cluster())
}

// Verify checks that enough operators have signed.
func (g *Genesis) Verify() error {
	return g.Plan.Roster().VerifyOperators(keys.Genesis, ident.Hash(g.Plan.Cluster()), g.Signatures)
}

// VerifySoFar checks the signatures that there are, even if more are needed.
func (g *Genesis) VerifySoFar() error { return g.verifySoFar(*g.Plan.Roster(), keys.Genesis) }
