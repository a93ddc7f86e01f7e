package census

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Follower tells how one service stands at one version after another. It is a Census of that service alone,
// so a step costs as much as the two versions differ, however many services there are.
type Follower struct {
	// Application is empty for the operators.
	Application, Name string

	index *index
}

// Standing is that of one service. It is zero if there is no such service.
type Standing struct {
	Info    *pb.ServiceInfo
	Service plan.Service
	// Links has those of its path and of that path's backups. The first link of a bundle stands for all.
	Links []uint32
	// Withheld says that the plan wants its packets off a link that they are sent over.
	Withheld bool
}

// At returns the service's standing at any version.
func (f *Follower) At(v *view.View) Standing {
	q := &pb.ServicesQuestion{Application: f.Application, Name: f.Name}
	found := chosen(v, q, 1)
	if len(found) == 0 {
		return Standing{}
	}
	if f.index == nil || !f.index.reaches(v) {
		f.index = newIndex(v, slices.Values(found), 1)
	} else {
		was := f.index.services[0].Service
		f.index.advance(v, func(yield func(was, is plan.Service) bool) {
			if was != found[0] {
				yield(was, found[0])
			}
		})
	}
	standing := Standing{Info: f.index.answer(q).Listed[0], Service: found[0]}
	for _, direction := range f.index.services {
		for _, id := range direction.turns {
			t := &f.index.all[id]
			standing.Links, standing.Withheld = append(standing.Links, t.witnesses...), standing.Withheld || t.Withheld
		}
	}
	return standing
}
