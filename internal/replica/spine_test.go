package replica

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/known"
)

func TestAnOldCertificateOfAnotherBranchShowsAFork(t *testing.T) {
	const length = 2 * spineLength
	var s spine
	head := cert.Header{Term: 1}
	for range length {
		head = cert.Header{Term: 1, Height: head.Height + 1, Parent: head.Hash()}
		s.add(&certified{header: head})
	}
	missed := 0
	for height := uint64(1); height <= length; height++ {
		if s.rival(&certified{header: cert.Header{Term: 1, Height: height, Time: 1}}) == nil {
			missed++
		}
	}
	known.Bug(t, "old-fork-unnoticed", "heights at which a fork is missed", missed, length-spineLength/2)
}
