package importer

import (
	"fmt"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// capacityKeys are in order of preference. The Topology Zoo gives a rate twice: in bits a second, and as a number with its unit apart.
var capacityKeys = []string{"capacity", "bandwidth", "linkspeedraw", "linkspeed", "speed"}

// capacity returns an edge's, or 0.
func (a attributes) capacity() (netfile.Rate, error) {
	for _, key := range capacityKeys {
		text := a[key]
		if text == "" {
			continue
		}
		switch key {
		case "linkspeedraw":
			text += "bit/s"
		case "linkspeed":
			text += a["linkspeedunits"]
		}
		rate, err := netfile.ParseRate(text)
		if err != nil {
			return 0, fmt.Errorf("the %s %.80q %w", key, a[key], err)
		}
		return rate, nil
	}
	return 0, nil
}
