package install

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/card"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// newcomer leaves the working folder as NewController would for a cluster's first member, with the plan in "founding".
func newcomer(t *testing.T, settings string) *bootstrap.Cluster {
	t.Chdir(t.TempDir())
	network := &netfile.Network{Switches: []netfile.Switch{{Name: "a", Region: "r", Role: netfile.Edge}}}
	c := must.Get(bootstrap.New(network, bootstrap.Options{N: 4}))
	for name, content := range map[string][]byte{
		config.KeyFile: config.KeyText(c.Controllers[0]), config.ControllerFile: []byte("name = 'c1'\n" + settings), "founding": c.Genesis,
		ticketFile: []byte(card.FormatIncarnation(c.Plan.Roster().Members[0].FirstIncarnation)),
	} {
		must.Pass(t, os.WriteFile(name, content, secret))
	}
	return c
}

func wantJoined(t *testing.T, c *bootstrap.Cluster) {
	t.Helper()
	m := must.Get(Join(".", "founding", c.Lineage()))
	conf := must.Get(config.LoadController(config.ControllerFile))
	state := must.Get(store.Inspect(vfs.OS{}, conf.DataDir, store.Owner{Cluster: c.Plan.Cluster(), Member: m.ID}, Genesis(conf.Genesis, conf.Lineage)))
	if state.Memory.GetLost() != "" || state.Memory.GetIncarnation() != m.FirstIncarnation {
		t.Errorf("its memory is %v", state.Memory)
	}
}

func TestJoinWritesWhereTheConfigurationSays(t *testing.T) {
	wantJoined(t, newcomer(t, "data = '"+filepath.Join(t.TempDir(), "disk")+"'\ntrust = 'rosters'\nplan = 'first'\n"))
}

func TestJoinKeepsItsTicketBesideAnothersData(t *testing.T) {
	c := newcomer(t, "")
	must.Pass(t, store.Create(vfs.OS{}, config.DataFolder, store.Owner{Member: 1}, 1))
	if _, err := Join(".", "founding", c.Lineage()); !errors.Is(err, store.ErrExists) {
		t.Fatalf("got %v", err)
	}
	must.Pass(t, os.RemoveAll(config.DataFolder))
	wantJoined(t, c)
}

func TestAJoinThatWasCutShortIsCompleted(t *testing.T) {
	c := newcomer(t, "")
	must.Pass(t, createData(config.DataFolder, c.Plan.Cluster(), &c.Plan.Roster().Members[0]))
	wantJoined(t, c)
}
