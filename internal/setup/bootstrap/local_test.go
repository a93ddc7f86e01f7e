package bootstrap

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/config"
)

func TestNoTwoProgramsOfATrialShareAPort(t *testing.T) {
	addresses := []string{config.DefaultMirrorAddress}
	for _, c := range Local(31) {
		addresses = append(addresses, c.PeerAddress, c.SwitchAddress, c.APIAddress)
	}
	if slices.Sort(addresses); len(slices.Compact(addresses)) != 1+3*31 {
		t.Error(addresses)
	}
}
