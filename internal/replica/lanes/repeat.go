package lanes

import "slices"

// audience is the peers that are sent the same repeats, because a message to any of them counts as lost after patience heartbeats.
type audience struct {
	peers    members
	patience int
}

// audiences sorts the peers by their lags. None counts as quicker than a quorum, as nothing becomes final sooner than that allows.
func (t *Term[P]) audiences() (list []audience) {
	least := t.lags.Quorum(t.quorum)
	for peer := range t.lanes {
		patience := max(t.lags[t.lanes[peer].owner], least).Patience()
		i := slices.IndexFunc(list, func(a audience) bool { return a.patience == patience })
		if i < 0 {
			i, list = len(list), append(list, audience{patience: patience})
		}
		list[i].peers.add(peer)
	}
	return list
}

// age returns the whole heartbeats since there had been so many retries.
func (t *Term[P]) age(seen int) int { return t.retries - seen - 1 }

// repeats reports whether to send again what is of that age. That is after 1, 2 and 4 heartbeats, and then after
// every 8, so that what is stuck costs little.
func (a audience) repeats(age int) bool { return a.lost(age) && (age&(age-1) == 0 || age%8 == 0) }

// lost reports whether something of that age has just outlasted the audience's patience once more.
func (a audience) lost(age int) bool { return age > 0 && age%a.patience == 0 }
