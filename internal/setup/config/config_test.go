package config_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func trial(t testing.TB) (string, *bootstrap.Cluster) {
	t.Helper()
	c, err := bootstrap.New(&netfile.Network{Switches: []netfile.Switch{{Name: "s1", Region: "r", Role: netfile.Edge}}}, bootstrap.Options{N: 4})
	must.Pass(t, err)
	dir := t.TempDir()
	must.Pass(t, install.Trial(dir, c))
	return dir, c
}

func TestEveryProgramLoadsItsFiles(t *testing.T) {
	dir, c := trial(t)
	controller, err := config.LoadController(filepath.Join(dir, "c2", config.ControllerFile))
	must.Pass(t, err)
	founding, err := config.ReadGenesis(controller.Genesis, controller.Lineage)
	must.Pass(t, err)
	if founding.Roster().Named(controller.Name).Key.Public() != controller.Key.Public() || controller.DataDir != filepath.Join(dir, "c2", "data") {
		t.Errorf("%+v", controller)
	}
	mirror, err := config.LoadMirror(filepath.Join(dir, config.ClientFile))
	must.Pass(t, err)
	if mirror.Key.Public() != c.Reader.Public() || mirror.Listen != config.DefaultMirrorAddress {
		t.Errorf("%+v", mirror)
	}
	path := filepath.Join(dir, "switches", config.AgentFile)
	must.Pass(t, os.WriteFile(path, []byte("name = 's1'\nkey = '"+install.SwitchKeyPath(dir, "s1")+"'\ntrust = '../trust'"), 0o600))
	agent, err := config.LoadAgent(path)
	must.Pass(t, err)
	if agent.Key.Public() != c.Switches[0].Public() || agent.Lineage.Cluster() != c.Plan.Cluster() {
		t.Errorf("%+v", agent)
	}
}

func TestKeysArePrivateAndNeverReplaced(t *testing.T) {
	dir, _ := trial(t)
	for _, path := range []string{filepath.Join(dir, "key"), filepath.Join(dir, "c1", "key"), install.OperatorKeyPath(dir, 1), install.SwitchKeyPath(dir, "s1")} {
		info, err := os.Stat(path)
		must.Pass(t, err)
		if info.Mode().Perm() != 0o600 || config.CreateFile(path, config.KeyText(keys.Generate[keys.Reader]()), 0o600) == nil {
			t.Errorf("%s has the mode %v, or was replaced", path, info.Mode())
		}
	}
}

func TestFilesAsEditorsSaveThem(t *testing.T) {
	dir, c := trial(t)
	utf16 := func(text string) string {
		encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		must.Pass(t, err)
		return encoded
	}
	for _, save := range []func(string) string{
		utf16, strings.TrimSpace,
		func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", " \r\n\r\n") },
	} {
		path := filepath.Join(dir, config.ClientFile)
		must.Pass(t, os.WriteFile(path, []byte(save(string(config.ClientText()))), 0o600))
		must.Pass(t, os.WriteFile(filepath.Join(dir, config.KeyFile), []byte(save(string(config.KeyText(c.Reader)))), 0o600))
		loaded, err := config.LoadClient(path)
		must.Pass(t, err)
		if loaded.Key.Public() != c.Reader.Public() {
			t.Error("another key was read")
		}
	}
}

func TestMistakesAreNamedAndQuoteNoSecret(t *testing.T) {
	dir, c := trial(t)
	secret := c.Controllers[0].Secret()
	for text, want := range map[string]string{
		"name = 'c1'\n[listen]\npeers = ':1'": `:3: "listen.peers" is not a setting`,
		"name = 'c1'\nmetrics = 7":            "x.toml:2:",
		"format = 2\nlater = true":            "has format 2",
		"":                                    "does not name its controller",
		"name = 'c1'\nkey = '../key'":         `found "secret-reader:"`,
		"name = 'c1'\ntrust = 'absent'":       "no such file",
		"name = 'c1'\nkey = '" + secret + "'": "give the path",
		strings.Repeat("#", 70_000):           "over the limit",
		secret:                                "x.toml:1:",
	} {
		path := filepath.Join(dir, "c1", "x.toml")
		must.Pass(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := config.LoadController(path)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), secret[len(secret)-20:]) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// FuzzLoad holds that any text loads, or gets an error that does not quote the key beside it.
func FuzzLoad(f *testing.F) {
	dir, c := trial(f)
	f.Add(config.ClientText())
	f.Add([]byte("name = 'c1'\nkey = 'c1/key'\nmetrics = ':1'\n[listen]\npeer = ':2'\n"))
	f.Add([]byte("trust = 'key'\nhosts = ['a']\nkeep_alive_ms = -1\n"))
	f.Add(config.KeyText(c.Reader))
	f.Fuzz(func(t *testing.T, text []byte) {
		// A path in the text must not lead out of the test's folder.
		if bytes.ContainsAny(text, "\\\x00") || leadsOut.Match(text) {
			return
		}
		path := filepath.Join(dir, "any.toml")
		must.Pass(t, os.WriteFile(path, text, 0o600))
		_, controller := config.LoadController(path)
		_, mirror := config.LoadMirror(path)
		_, agent := config.LoadAgent(path)
		_, reader := config.LoadClient(path)
		if err := errors.Join(controller, mirror, agent, reader); err == nil || strings.Contains(err.Error(), c.Reader.Secret()) {
			t.Fatalf("one key served every role, or was shown: %v", err)
		}
	})
}

var leadsOut = regexp.MustCompile(`\.\.|['"]\s*/`)
