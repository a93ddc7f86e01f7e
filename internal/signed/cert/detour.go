package cert

import "github.com/cairn-sdn/cairn/proto/pb"

// Detours counts the orders that the lineage has reached from a rival history. It then lacks the rosters of the one that they keep.
func (l *Lineage) Detours() (n int) {
	for i, e := range l.epochs[1:] {
		if predecessor(e.terms(), l.epochs[i].roster) > 0 {
			n++
		}
	}
	return n
}

// Strays reports whether the lineage has a roster for an epoch that another lacks.
func (l *Lineage) Strays(from *Lineage, epoch uint64) bool {
	return l.At(epoch) != nil && !from.has(l.At(epoch))
}

// Straightens reports whether the lineage leads to the same roster as another, with fewer detours.
func (l *Lineage) Straightens(taken *Lineage) bool {
	return l.Founders() == taken.Founders() && l.Roster().Hash == taken.Roster().Hash && l.Detours() < taken.Detours()
}

// Straighter returns another party's way to the newest roster if it Straightens this one, and otherwise nil. It is given
// that party's changes since an epoch, unchecked.
func (l *Lineage) Straighter(news func(since uint64) []*pb.EpochChange) *Lineage {
	if l.Detours() == 0 {
		return nil
	}
	way := l.Until(0)
	for since := uint64(0); since < way.Roster().Epoch && way.Roster().Epoch < l.Roster().Epoch; {
		since = way.Roster().Epoch
		way, _ = way.Advance(0, news(since)) // What is sound of them counts.
	}
	if way = way.Until(l.Roster().Epoch); !way.Straightens(l) {
		return nil
	}
	return way
}
