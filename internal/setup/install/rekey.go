package install

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/card"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// nextSuffix ends the name of the key that Rekey has made, until Join puts it in the present one's place.
const nextSuffix = ".next"

// Rekey makes the next key of the controller in dir, which may go on running, and that key's card. Once the plan
// lists it, Join completes the change. Until then, Rekey gives the same key again.
func Rekey(dir string) (bootstrap.Member, error) {
	conf, err := config.LoadController(filepath.Join(dir, config.ControllerFile))
	if err != nil {
		return bootstrap.Member{}, err
	}
	now := conf.Lineage.Roster().Named(conf.Name)
	if now == nil {
		return bootstrap.Member{}, fmt.Errorf("%s lists no controller %s", conf.Trust, conf.Name)
	}
	w := writer{CheckUser(dir)}
	key, err := config.ReadKey[keys.Controller](conf.KeyPath + nextSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		key, err = keys.Generate[keys.Controller](), nil
		w.create(conf.KeyPath+nextSuffix, config.KeyText(key), secret)
	}
	if err := cmp.Or(err, w.err); err != nil {
		return bootstrap.Member{}, err
	}
	place := bootstrap.Controller{Name: now.Name, Site: now.Site, PeerAddress: now.PeerAddress, SwitchAddress: now.SwitchAddress, APIAddress: now.APIAddress}
	next := bootstrap.Member{Controller: place, Key: key.Public(), Incarnation: binary.BigEndian.Uint64(key.Public().Bytes()) | 1}
	for _, f := range []file{ticket(next), {now.Name + card.Extension, card.OfMember(next)}} {
		w.do(func() error { return os.RemoveAll(filepath.Join(dir, f.name)) })
		w.create(filepath.Join(dir, f.name), f.content, public)
	}
	return next, w.err
}

// Rekeying reports whether the controller in dir has a next key.
func Rekeying(dir string) bool {
	conf, err := config.LoadNewController(filepath.Join(dir, config.ControllerFile))
	if err == nil {
		_, err = os.Stat(conf.KeyPath + nextSuffix)
	}
	return err == nil
}
