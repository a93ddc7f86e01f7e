package fact

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
)

// WrittenRanges returns, in order, the keys of an application's own records but for its outcomes, and of all that writes keep of any's services.
func WrittenRanges(app ident.Application) []merkle.Range {
	return []merkle.Range{
		merkle.Prefix(WriterKey(app)),
		{From: applicationKey(app, partOutcomes+1), To: applicationKey(app+1, 0)},
		{From: []byte{areaService}, To: []byte{areaSpan + 1}},
	}
}
