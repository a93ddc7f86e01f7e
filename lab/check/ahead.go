package check

import (
	"crypto/sha256"
	"runtime"
	"slices"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// logged is an entry of the log. All but its id is empty unless a switch signed it.
type logged struct {
	id              hash
	signed          bool
	signature, body []byte
	digest          hash
	report          pb.Report
	// err says that it is malformed.
	err error
}

// readAhead decodes the entries of each version in turn, on all cores. The caller must take them all.
func (c *checker) readAhead() <-chan chan []logged {
	versions := make(chan chan []logged, 4*runtime.GOMAXPROCS(0))
	go func() {
		for _, b := range c.log {
			done := make(chan []logged, 1)
			versions <- done
			go func() { done <- c.decodeEntries(b.body.GetIds()) }()
		}
	}()
	return versions
}

func (c *checker) decodeEntries(ids []byte) []logged {
	entries := make([]logged, 0, len(ids)/sha256.Size)
	for id := range slices.Chunk(ids, sha256.Size) {
		entries = append(entries, logged{id: hashOf(id)})
		e := &entries[len(entries)-1]
		var entry []byte
		if entry, e.signed = c.record.reports[e.id]; !e.signed {
			continue
		}
		if e.signature, e.body, e.err = splitSigned(entry); e.err == nil {
			e.digest, e.err = sha256.Sum256(e.body), e.report.UnmarshalVTUnsafe(e.body)
		}
	}
	return entries
}
