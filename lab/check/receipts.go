package check

import "github.com/cairn-sdn/cairn/lab/check/history"

// gatherReceipts returns the receipts by version.
func (c *checker) gatherReceipts() [][]history.Raw {
	receipts := make([][]history.Raw, len(c.log))
	for _, f := range c.record.by(history.Switches) {
		for raw, rec := range c.record.of(f, history.OfReceipt) {
			r := rec.GetReceipt()
			if r == nil {
				continue
			}
			at := c.index(r.Version)
			if at == len(c.log) {
				c.violate(Saved, "switch number %d has a receipt at version %d, which the log never reaches", r.Switch, r.Version)
				continue
			}
			if r.Version > f.certified && f.ended {
				c.violate(Saved, "switch number %d has a receipt at version %d, but no certificate for it", r.Switch, r.Version)
			}
			receipts[at] = append(receipts[at], raw)
		}
	}
	return receipts
}

// checkReceipts checks the receipts of the version that the model is at. The running hash covers
// each report of the boot, so one comparison shows that all of them are in the log.
func (c *checker) checkReceipts(b *block, receipts []history.Raw) {
	for _, raw := range receipts {
		r := c.record.decode(raw).GetReceipt()
		switch s := c.model.streams[r.Switch]; {
		case hashOf(r.Root) != b.Root:
			c.violate(Saved, "switch number %d has a receipt at version %d with another root than the log's", r.Switch, r.Version)
		case r.Boot != s.boot || r.Seq != s.seq:
			c.violate(Saved, "switch number %d has a receipt for report %d of boot %d, but at version %d the log has reached report %d of boot %d",
				r.Switch, r.Seq, r.Boot, r.Version, s.seq, s.boot)
		case hashOf(r.Chain) != s.chain:
			c.violate(Saved, "switch number %d has a receipt at version %d for other reports than the log's", r.Switch, r.Version)
		}
	}
	c.count("receipts", len(receipts))
}
