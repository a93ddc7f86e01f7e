package arena

import "runtime"

// Own calls free(cells) some time after nothing refers to owner any more. Whoever reads those cells
// keeps owner alive until the read is over.
func Own[Owner, Cells any](owner *Owner, free func(Cells), cells Cells) {
	runtime.AddCleanup(owner, func(cells Cells) {
		shared.mu.Lock()
		shared.taken = 0
		shared.mu.Unlock()
		free(cells)
	}, cells)
}

// Only a collection finds dead owners, and Go starts one by the growth of its own heap, to which cells add
// nothing. So the arena starts one itself if this much has been taken since the last: a share of what is
// in use, which keeps the cost for each cell the same at any size, but no less than minSlack lines.
const (
	slackShare = 6
	minSlack   = 128 << 20 / Line
)

type pacer struct {
	// taken counts the lines handed out since a collection last began here, or found a dead owner.
	taken int64
}

func (p *pacer) pace(taken, used int64) {
	if p.taken += taken; p.taken > max(minSlack, used/slackShare) {
		p.taken = 0
		go runtime.GC()
	}
}
