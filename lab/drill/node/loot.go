package node

import (
	"fmt"
	"path/filepath"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/liar"
)

// steal takes a switch's key from the run folder that holds the controller's own folder.
func (o *Options) steal(p *plan.Plan, name string) (*liar.Loot, error) {
	sw, enrolled := p.Named(name)
	if !enrolled {
		return nil, fmt.Errorf("there is no switch %.80q to steal a key from", name)
	}
	key, err := config.ReadKey[keys.Switch](install.SwitchKeyPath(filepath.Join(filepath.Dir(o.Config), ".."), name))
	return &liar.Loot{Switch: sw, Key: key, Signed: func(entries [][]byte) {
		for _, entry := range entries {
			o.Record.Add(&history.Record_Signed{Signed: &history.Signed{Entry: entry}})
		}
		o.Record.Flush()
	}}, err
}
