package check

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/lab/check/history"
)

// gatherCopies returns, by version, what the watchers of local copies and of a mirror were told.
func (c *checker) gatherCopies() [][]*history.Copied {
	copies := make([][]*history.Copied, len(c.log))
	recovered := slices.ContainsFunc(slices.Collect(maps.Values(c.rosters)), func(r *roster) bool { return r.recovery != nil })
	for _, f := range c.record.by(history.Readers) {
		newest := map[uint32]uint64{}
		for _, rec := range c.record.of(f, history.OfCopied) {
			switch copied := rec.GetCopied(); {
			case copied == nil:
			case copied.Error != "":
				if f.Name == history.MirrorReader && !recovered {
					c.violate(Watch, "the archiving mirror has a gap after version %d: %s", newest[copied.Reader], copied.Error)
				}
			case c.index(copied.Version) == len(c.log):
				c.violate(Watch, "a watcher was told of version %d, which the log never reaches", copied.Version)
			default:
				if copied.Version < newest[copied.Reader] {
					c.violate(Watch, "a watcher was told of version %d after version %d", copied.Version, newest[copied.Reader])
				}
				newest[copied.Reader], copies[c.index(copied.Version)] = copied.Version, append(copies[c.index(copied.Version)], copied)
			}
		}
	}
	return copies
}

// checkCopies checks what watchers held at the version that the model is at. One change that a
// watcher missed spoils its sum at every later version.
func (c *checker) checkCopies(version uint64, copies []*history.Copied) {
	for _, copied := range copies {
		if c.count("versions told to watchers", 1); hashOf(copied.Root) != c.log[c.index(version)].Root {
			c.violate(Equal, "a local copy has another root than the log's at version %d", version)
		} else if copied.UsableCost != c.model.usable {
			c.violate(Watch, "by what a watcher was told, the usable links of version %d cost %d in all, but by the log %d", version, copied.UsableCost, c.model.usable)
		}
	}
}
