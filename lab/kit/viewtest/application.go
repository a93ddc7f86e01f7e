package viewtest

import (
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Application signs as one application.
type Application struct {
	*plan.Grant
	Secret keys.Private[keys.Application]
	// At is the number of the newest write signed.
	At uint64

	net *Net
}

// Grant commits a grant with a new key.
func (n *Net) Grant(g *pb.PlanGrant) *Application {
	n.tb.Helper()
	key := keys.FromSeed[keys.Application](ident.Sum(fmt.Append(nil, g.Name, n.View.Version())))
	g.Key = key.Public().Bytes()
	n.Commit(n.Change(&pb.PlanEdit{Grants: []*pb.PlanGrant{g}}))
	granted := n.View.Plan().GrantNamed(g.Name)
	return &Application{granted, key, n.View.Writer(granted.ID).Position, n}
}

// Sign signs the next write.
func (a *Application) Sign(operations ...*pb.Operation) *evidence.Entry {
	a.At++
	w := &pb.Write{Application: a.Name, Generation: a.Generation, Number: a.At, Operations: operations}
	return a.net.Entry(evidence.SignWrite(a.net.Plan.Cluster(), a.Secret, w))
}

// Write commits the next write, and returns its outcome.
func (a *Application) Write(operations ...*pb.Operation) fact.Outcome {
	a.net.tb.Helper()
	a.net.Commit(a.Sign(operations...))
	return fact.Read(a.net.View.Tree(), func(r *fact.Reader) fact.Outcome {
		o, _ := r.Outcome(a.ID, a.At)
		return o
	})
}

// Put returns the operation that puts a service between two whole switches.
func Put(name, prefix, from, to string) *pb.Operation {
	return &pb.Operation{Put: &pb.ServiceSpec{Name: name, Prefix: prefix, From: &pb.ServiceEnd{Switch: from}, To: &pb.ServiceEnd{Switch: to}}}
}

// Remove returns the operation that removes a service.
func Remove(name string) *pb.Operation { return &pb.Operation{Remove: name} }
