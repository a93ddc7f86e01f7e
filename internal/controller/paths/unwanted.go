package paths

import (
	"hash/maphash"

	"github.com/cairn-sdn/cairn/internal/state/fabric"
)

// reasons says why an entry is to be removed at once. It is small, since a stolen key can report a million.
type reasons struct {
	count int32
	// stray, unless 0, says that it is malformed or no service's rule. It is a hash of the origin that it names, whose service may come back.
	stray uint32
}

var straySeed = maphash.MakeSeed()

func strayOf(origin fabric.Origin) uint32 { return uint32(maphash.Comparable(straySeed, origin)) | 1 }

// condemn adds a reason to remove an entry, or with -1 takes one back.
func (x *index) condemn(at fabric.Place, delta int32) {
	r := x.unwanted[at.Switch][at.Key]
	x.setReasons(at, reasons{r.count + delta, r.stray})
}

func (x *index) setStray(at fabric.Place, stray uint32) {
	x.setReasons(at, reasons{x.unwanted[at.Switch][at.Key].count, stray})
}

func (x *index) setReasons(at fabric.Place, r reasons) {
	switch keys := x.unwanted[at.Switch]; {
	case r == reasons{}:
		if delete(keys, at.Key); len(keys) == 0 {
			delete(x.unwanted, at.Switch)
		}
	case keys == nil:
		x.unwanted[at.Switch] = map[string]reasons{at.Key: r}
	default:
		keys[at.Key] = r
	}
}

// adopt files again the strays with some hashes.
func (x *index) adopt(chosen func(stray uint32) bool) {
	var changes []fabric.EntryChange
	for sw, keys := range x.unwanted {
		for key, r := range keys {
			if r.stray != 0 && chosen(r.stray) {
				at := fabric.Place{Switch: sw, Key: key}
				e, date, has := x.Entry(at)
				changes = append(changes, fabric.EntryChange{Place: at, New: fabric.Record{Value: e.Value, Date: date, Has: has}})
			}
		}
	}
	x.refile(changes)
}
