package change_test

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAPardonKeepsTheNewestAddressAndHistoryGivesIt(t *testing.T) {
	base := chain.New(2, 1).Plan
	card := bootstrap.Member{Controller: bootstrap.Local(7)[1], Key: keys.Generate[keys.Controller]().Public(), Incarnation: 1}
	moved := card.Controller
	moved.PeerAddress = "c2.example:7410"
	d := change.NewDraft(base)
	d.Pardon("c2")
	d.MoveController(moved)
	d.Add(bootstrap.Keys{Members: []bootstrap.Member{card}})
	c := must.Get(d.Finish("")).Change
	if at := must.Get(base.After(c)).Roster().Named("c2").PeerAddress; at != moved.PeerAddress {
		t.Errorf("c2 is at %s", at)
	}
	told := strings.Join(must.Get(lookup.PlanChange(c.Bytes(), base)).Edits, "\n")
	if !strings.Contains(told, moved.PeerAddress) || !strings.Contains(told, card.Key.String()) {
		t.Errorf("history says:\n%s", told)
	}
}
