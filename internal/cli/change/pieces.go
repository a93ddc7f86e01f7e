package change

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// piece is a switch's entry in pieces. Size and roles are those of all the switches under it.
type piece struct {
	parent, next ident.Switch
	size         int32
	roles        netfile.RoleSet
}

// pieces are the connected parts of a network, as a union-find forest whose joins can be undone. Each one's switches form a ring by next.
type pieces struct {
	of     []piece
	joined []joining
}

// joining has a root that was put under another, and the roles that the other had.
type joining struct {
	child ident.Switch
	roles netfile.RoleSet
}

func newPieces(p *plan.Plan) *pieces {
	ps := &pieces{of: make([]piece, p.NumSwitches())}
	for sw := range ident.Switch(len(ps.of)) {
		ps.of[sw] = piece{sw, sw, 1, netfile.SetOf(p.Switch(sw).Role)}
	}
	return ps
}

func (ps *pieces) root(sw ident.Switch) ident.Switch {
	for ps.of[sw].parent != sw {
		sw = ps.of[sw].parent
	}
	return sw
}

func (ps *pieces) join(ends pair) {
	a, b := ps.root(ends[0]), ps.root(ends[1])
	if a == b {
		return
	}
	if ps.of[a].size < ps.of[b].size {
		a, b = b, a
	}
	parent, child := &ps.of[a], &ps.of[b]
	ps.joined = append(ps.joined, joining{b, parent.roles})
	child.parent, parent.size, parent.roles = a, parent.size+child.size, parent.roles|child.roles
	parent.next, child.next = child.next, parent.next
}

// undo keeps only so many of the first joins.
func (ps *pieces) undo(kept int) {
	for _, j := range slices.Backward(ps.joined[kept:]) {
		child := &ps.of[j.child]
		parent := &ps.of[child.parent]
		child.parent, parent.size, parent.roles = j.child, parent.size-child.size, j.roles
		parent.next, child.next = child.next, parent.next
	}
	ps.joined = ps.joined[:kept]
}

// connects reports whether a path joins two switches by way of some roles. It may go to each and come back.
func (ps *pieces) connects(ends pair, via netfile.RoleSet) bool {
	root := ps.root(ends[0])
	return root == ps.root(ends[1]) && ps.of[root].roles&via == via
}

// withoutEach calls visit for each failure, while just the links that it spares are joined. None may be joined before.
//
// It halves the list, and joins what only the other half takes away. So a link is joined once a level for each failure that has it.
func (ps *pieces) withoutEach(ends []pair, failures []Failure, visit func(failure int)) {
	taken := make([]int32, len(ends))
	count := func(some []Failure, by int32) {
		for i := range some {
			for _, link := range some[i].links {
				if taken[link] += by; taken[link] == 0 {
					ps.join(ends[link])
				}
			}
		}
	}
	var within func(first, end int)
	within = func(first, end int) {
		if end-first == 1 {
			visit(first)
			return
		}
		middle, kept := (first+end)/2, len(ps.joined)
		for _, halves := range [...][4]int{{first, middle, middle, end}, {middle, end, first, middle}} {
			others := failures[halves[2]:halves[3]]
			count(others, -1)
			within(halves[0], halves[1])
			count(others, 1)
			ps.undo(kept)
		}
	}
	count(failures, 1)
	for link, n := range taken {
		if n == 0 {
			ps.join(ends[link])
		}
	}
	if len(failures) > 0 {
		within(0, len(failures))
	}
}
