package paths

import (
	"hash/maphash"

	"github.com/cairn-sdn/cairn/internal/state/fabric"
)

// reasons says why an entry is to be removed at once. It is small, since a stolen key can report a million.
type reasons struct {
	count int32
	// stray, unless 0, says that it is malformed or no service's rule. It is a hash of the ingress that it names, whose service may come back.
	stray uint32
}

var straySeed = maphash.MakeSeed()

func strayOf(ingress fabric.Place) uint32 { return uint32(maphash.Comparable(straySeed, ingress)) | 1 }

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
func (x *index) adopt(hashes set[uint32]) {
	if len(hashes) == 0 {
		return
	}
	var places []fabric.Place
	for sw, keys := range x.unwanted {
		for key, r := range keys {
			if hashes.has(r.stray) {
				places = append(places, fabric.Place{Switch: sw, Key: key})
			}
		}
	}
	for _, at := range places {
		x.setStray(at, 0)
		if e, _, has := x.Entry(at); has {
			x.file(x.filing(at.Switch, e), true)
		}
	}
}
