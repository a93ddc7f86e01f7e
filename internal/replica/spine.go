package replica

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// spineLength is how many certificates a spine keeps after it has been thinned.
	spineLength = 1024
	// spineEpochs is how many epochs before the head's keep their spines.
	spineEpochs = 4
)

// certified is a commit certificate, and its block's header.
type certified struct {
	*pb.Certificate
	header cert.Header
}

// spine holds verified certificates of one epoch, by height: the newest, and the first and last of each earlier term.
type spine []*certified

// find returns where a certificate belongs, and whether its height is taken.
func (s spine) find(c *certified) (int, bool) {
	return slices.BinarySearchFunc(s, c.header.Height, func(held *certified, height uint64) int { return cmp.Compare(held.header.Height, height) })
}

// rival returns a certificate that conflicts with c, or nil.
func (s spine) rival(c *certified) *certified {
	i, _ := s.find(c)
	for _, held := range s[max(i-1, 0):min(i+1, len(s))] {
		if cert.Conflict(&held.header, &c.header) {
			return held
		}
	}
	return nil
}

// settles reports whether c's having no rival shows that it is of this log.
func (s spine) settles(c *certified) bool {
	i, _ := s.find(c)
	return i < len(s) && s[i].header.Height <= c.header.Height+1
}

// add takes a certificate that has no rival.
func (s *spine) add(c *certified) {
	if i, held := s.find(c); !held {
		*s = slices.Insert(*s, i, c)
	}
	if len(*s) == 2*spineLength {
		s.thin()
	}
}

func (s *spine) thin() {
	all, recent := *s, len(*s)-spineLength/2
	var kept spine
	for i, c := range all {
		if i == 0 || i >= recent || all[i-1].header.Term != all[i+1].header.Term {
			kept = append(kept, c)
		}
	}
	*s = kept[max(len(kept)-spineLength, 0):]
}
