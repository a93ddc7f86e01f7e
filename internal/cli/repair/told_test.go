package repair

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestUnsealingTakesNoFolderOutOfAnOrder(t *testing.T) {
	trial(t)
	sealSurvivors(t)
	expect(t, "recover draft r"+sealedSite, "It expires at")
	signBy(t, "ready to apply", 1, 2)
	expect(t, "recover apply r c7", "entered epoch 2")
	expect(t, "recover unseal c7 --abandon", "stays in the order for epoch 2")
}

func TestSignersAreToldWhichEndedKeyStays(t *testing.T) {
	trial(t)
	sealSurvivors(t)
	expect(t, "recover draft r"+sealedSite, "It expires at")
	order, start, err := readOrder("r")
	must.Pass(t, err)
	last, other := chain.New(4, 1).Reader.Public(), keys.Generate[keys.Switch]().Public()
	order.Roster.Terms.Revoked = [][]byte{last.Bytes(), other.Bytes()}
	var out strings.Builder
	describe(&out, order, start.Head.View.Plan())
	for verb, key := range map[string]string{"KEEPS": last.String(), "REVOKES": other.String()} {
		if _, bare, _ := strings.Cut(key, ":"); !strings.Contains(out.String(), verb+" the key "+bare) {
			t.Errorf("it does not say that it %s %s:\n%s", verb, key, &out)
		}
	}
}
