package config_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestBGPPeers(t *testing.T) {
	dir, _ := trial(t)
	load := func(text string) (*config.Mirror, error) {
		path := filepath.Join(dir, "peers.toml")
		must.Pass(t, os.WriteFile(path, []byte(text), 0o600))
		return config.LoadMirror(path)
	}
	const good = "[[bgp_ls]]\npeer = '192.0.2.7'\nrouter_id = '192.0.2.1'\nlocal_as = 65000\n"
	want := config.BGPPeer{
		Address: netip.MustParseAddrPort("192.0.2.7:179"), RouterID: netip.MustParseAddr("192.0.2.1"),
		LocalAS: 65000, PeerAS: 65000, ProtocolID: 2, StaleAfter: 5 * time.Second,
	}
	if peers := must.Get(load(good)).BGPPeers; !slices.Equal(peers, []config.BGPPeer{want}) {
		t.Errorf("the peers are %+v", peers)
	}
	for text, complaint := range map[string]string{
		good + good:                                    "number 2: 192.0.2.7:179 is listed twice",
		good + "protocol_id = 3":                       "protocol_id must be",
		good + "local_address = '::1'":                 "both be IPv4",
		good + "password_file = '/dev/null'":           "1 to 80 bytes",
		good + "port = 70000":                          "peers.toml:5",
		"[[bgp_ls]]":                                   "the peer's IP address",
		strings.Replace(good, "192.0.2.7", "pce", 1):   "peers.toml:2",
		strings.Replace(good, "192.0.2.1", "fd::1", 1): "BGP identifier",
		strings.Replace(good, "65000", "0", 1):         "AS number",
	} {
		if _, err := load(text); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%q gave %v, want %q", text, err, complaint)
		}
	}
}
