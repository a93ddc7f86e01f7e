package repair

import (
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestALateSurvivorEntersAnExpiredOrderThatHasBegun(t *testing.T) {
	trial(t)
	sealSurvivors(t)
	expect(t, "recover draft r"+sealedSite+" --expires 1us", "It expires at")
	signBy(t, "Not ready: the order expired", 1, 2)
	signed, trust := must.Get(config.ReadTrust(filepath.Join("r", config.TrustFile))), must.Get(locate("c7")).Trust
	must.Pass(t, config.SaveTrust(trust, signed))
	expect(t, "recover apply r c7", "!copy a reader's trust file")

	anchor, _ := signed.Anchor()
	first := chain.Certify(chain.New(4, 1).Cluster, signed.Roster(), cert.Commit, &cert.Header{Epoch: anchor.Epoch, Term: 1, Height: anchor.Height + 1})
	must.Pass(t, config.SaveTrust(trust, must.Get(signed.BeforeOrder().Advance(0, signed.News(1, first)))))
	expect(t, "recover apply r c7", "entered epoch 2")
}
