package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestADriverTakesOnlyItsOwnSettings(t *testing.T) {
	dir, _ := trial(t)
	for text, complaint := range map[string]string{
		"driver = 'frr'":                   `"ovs" or "linux"`,
		"interfaces = ['eth0']":            `needs driver = "linux"`,
		"driver = 'linux'\nbridge = 'br0'": "settings of a bridge",
	} {
		path := filepath.Join(dir, config.AgentFile)
		must.Pass(t, os.WriteFile(path, []byte("name = 's1'\nkey = 'switches/s1.key'\n"+text), 0o600))
		if _, err := config.LoadAgent(path); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%q gave %v, want %q", text, err, complaint)
		}
	}
}
