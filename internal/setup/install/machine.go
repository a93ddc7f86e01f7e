package install

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/card"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/volume"
)

// ticketFile holds a new controller's first incarnation until Join spends it. A data folder says
// "I have promised nothing", which is true only once: a controller that loses its disk must rejoin.
const ticketFile = "ticket"

// CardPath returns where the public key of a folder's owner is.
func CardPath(dir, name string) string { return filepath.Join(dir, name+card.Extension) }

// NewOperator makes an operator's key and its card in dir.
func NewOperator(dir, name string) error { return newKey[keys.Operator](dir, name) }

// NewOnCall makes an on-call key and its card in dir.
func NewOnCall(dir, name string) error { return newKey[keys.OnCall](dir, name) }

// NewReader makes a reader's key, card and configuration in dir.
func NewReader(dir, name string) error {
	return newKey[keys.Reader](dir, name, file{config.ClientFile, config.ClientText()}, file{config.MirrorFile, config.MirrorText()})
}

// ApplicationKeyFile signs an application's writes. It lies beside the reader's key with which the application connects.
const ApplicationKeyFile = "application.key"

// NewApplication makes an application's two keys, their card and its configuration in dir.
func NewApplication(dir, name string) error {
	reader, writer := keys.Generate[keys.Reader](), keys.Generate[keys.Application]()
	return createHome(dir, name, config.KeyText(reader), append(card.Of(name, reader.Public()), card.Of(name, writer.Public())...),
		file{config.ClientFile, config.ClientText()}, file{ApplicationKeyFile, config.KeyText(writer)})
}

// NewSwitch makes a switch's key, card and configuration in dir.
func NewSwitch(dir, name string) error {
	return newKey[keys.Switch](dir, name, file{config.AgentFile, config.AgentText(name)})
}

func newKey[R keys.Role](dir, name string, others ...file) error {
	key := keys.Generate[R]()
	return createHome(dir, name, config.KeyText(key), card.Of(name, key.Public()), others...)
}

// NewController makes a controller's key, first incarnation, configuration and card in dir. Once the
// plan lists it, Join completes the folder.
func NewController(dir string, c bootstrap.Controller) (bootstrap.Member, error) {
	if err := cmp.Or(plan.CheckAddress(c.PeerAddress), plan.CheckAddress(c.SwitchAddress), plan.CheckAddress(c.APIAddress)); err != nil {
		return bootstrap.Member{}, err
	}
	if err := netfile.CheckLabel(c.Site); err != nil {
		return bootstrap.Member{}, fmt.Errorf("site: %w", err)
	}
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	key := keys.Generate[keys.Controller]()
	m := bootstrap.Member{Controller: c, Key: key.Public(), Incarnation: binary.BigEndian.Uint64(random[:]) | 1}
	return m, createHome(dir, c.Name, config.KeyText(key), card.OfMember(m),
		file{config.ControllerFile, config.ControllerText(c.Name)}, ticket(m))
}

func ticket(m bootstrap.Member) file {
	return file{ticketFile, []byte(card.FormatIncarnation(m.Incarnation) + "\n")}
}

type file struct {
	name    string
	content []byte
}

func createHome(dir, name string, key, publicKey []byte, others ...file) error {
	if err := netfile.CheckName(name); err != nil {
		return fmt.Errorf("name: %w", err)
	}
	others = append(others, file{name + card.Extension, publicKey})
	names := []string{config.KeyFile}
	for _, f := range others {
		names = append(names, f.name)
	}
	w := writer{cmp.Or(CheckUser(dir), claim(dir, names...))}
	w.create(filepath.Join(dir, config.KeyFile), key, secret)
	for _, f := range others {
		mode := os.FileMode(public)
		if f.name == ApplicationKeyFile {
			mode = secret
		}
		w.create(filepath.Join(dir, f.name), f.content, mode)
	}
	return w.err
}

// Founding writes a founding plan, which need not be signed yet, and its trust file in dir.
func Founding(dir string, g *plan.Genesis) error {
	w := writer{claim(dir, config.GenesisFile, config.TrustFile)}
	w.founding(dir, g.Bytes(), cert.NewLineage(g.Plan.Roster()))
	return w.err
}

// Join completes a folder that NewController made, or Rekey. It copies in the signed founding plan and a
// trust file that lists the controller, and makes the first data folder, each where its configuration says. It works only once.
func Join(dir, genesisPath string, lineage *cert.Lineage) (*cert.Member, error) {
	conf, err := config.LoadNewController(filepath.Join(dir, config.ControllerFile))
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(CheckUser(dir), CheckUser(conf.DataDir), volume.Note{Dir: conf.DataDir, Trust: conf.Trust}.Check()); err != nil {
		return nil, err
	}
	incarnation, err := config.ReadFile(filepath.Join(dir, ticketFile), 64)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has joined before; if its data is lost, start it with an empty data folder and it will rejoin", dir)
	} else if err != nil {
		return nil, err
	}
	if _, err := config.ReadGenesis(genesisPath, lineage); err != nil {
		return nil, err
	}
	keyPath := conf.KeyPath
	if Rekeying(dir) {
		keyPath += nextSuffix
	}
	key, err := config.ReadKey[keys.Controller](keyPath)
	if err != nil {
		return nil, err
	}
	m := lineage.Roster().WithKey(key.Public().Array())
	if m == nil {
		return nil, fmt.Errorf("epoch %d, the newest in the trust file, does not list the key in %s; "+
			"apply the change that adds it, and copy the trust file after that", lineage.Roster().Epoch, dir)
	}
	if strings.TrimSpace(string(incarnation)) != card.FormatIncarnation(m.FirstIncarnation) {
		return nil, fmt.Errorf("the plan gives %s another incarnation than its card did", m.Name)
	}
	genesis, err := config.ReadFile(genesisPath, config.MaxGenesis)
	w := writer{err}
	w.do(func() error { return firstData(conf.DataDir, lineage, m, Genesis(genesisPath, lineage)) })
	w.do(func() error { return vfs.WriteBytes(vfs.OS{}, conf.Genesis, genesis) })
	w.do(func() error { return config.SaveTrust(conf.Trust, lineage) })
	w.do(func() error { return os.Rename(keyPath, conf.KeyPath) })
	w.do(func() error { return vfs.OS{}.SyncDir(filepath.Dir(keyPath)) })
	w.do(func() error { return os.Remove(filepath.Join(dir, ticketFile)) })
	w.do(func() error { return vfs.OS{}.SyncDir(dir) })
	return m, w.err
}

// firstData makes a controller's first data folder. It keeps one with which the controller can vote already, as from a Join that was cut short,
// and inherits that of its former key.
func firstData(dir string, lineage *cert.Lineage, m *cert.Member, genesis store.Genesis) error {
	cluster := lineage.Cluster()
	if former, err := store.ReadOwner(vfs.OS{}, dir); err == nil && former.Cluster == cluster && succeeds(lineage, m, former.Member) {
		if err := store.Inherit(vfs.OS{}, dir, former, store.Owner{Cluster: cluster, Member: m.ID}, m.FirstIncarnation); err != nil {
			return fmt.Errorf("%w; stop %s if it runs, or else move that folder away, and join again", err, m.Name)
		}
		return store.Vouch(vfs.OS{}, dir)
	}
	err := createData(dir, cluster, m)
	if !errors.Is(err, store.ErrExists) {
		return err
	}
	state, unread := store.Inspect(vfs.OS{}, dir, store.Owner{Cluster: cluster, Member: m.ID}, genesis)
	switch {
	case unread != nil:
		return fmt.Errorf("%w, which is not %s's; move that away, and join again", err, m.Name)
	case state.Memory.GetLost() != "":
		return fmt.Errorf("%w, from a join that was cut short or a start before joining; stop %s if it runs, move that away, and join again", err, m.Name)
	}
	return nil
}

// succeeds reports whether a member has the name of an earlier one.
func succeeds(lineage *cert.Lineage, m *cert.Member, former ident.Member) bool {
	for r := range lineage.Rosters() {
		if was := r.Member(former); was != nil {
			return former < m.ID && was.Name == m.Name
		}
	}
	return false
}
