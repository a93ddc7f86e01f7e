package fact

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/merkle"
)

// Scanned is a page of undecoded records from a list of ranges.
type Scanned struct {
	Entries []merkle.Entry
	// Rest is the ranges that are still to be read.
	Rest []merkle.Range
}

// Scan asks for the first MaxPage records in some ranges, taken in order.
func Scan(ranges []merkle.Range) Query[Scanned] {
	return func(r *Reader) (s Scanned) {
		for s.Rest = ranges; len(s.Rest) > 0 && len(s.Entries) < MaxPage; s.Rest = s.Rest[1:] {
			entries, next := r.scan(s.Rest[0], MaxPage-len(s.Entries))
			if len(s.Entries) > 0 {
				entries = append(s.Entries, entries...)
			}
			if s.Entries = entries; next != nil {
				s.Rest = slices.Clone(s.Rest)
				s.Rest[0].From = next
				break
			}
		}
		return s
	}
}
