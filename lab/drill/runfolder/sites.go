package runfolder

import (
	"sync/atomic"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
)

// Sites knows how far away each controller is, as the membership changes.
type Sites struct {
	wan.Map
	dir     Dir
	lineage atomic.Pointer[cert.Lineage]
}

// Sites starts from the folder's founding roster.
func (d Dir) Sites(trips wan.RoundTrips) (*Sites, error) {
	s := &Sites{dir: d}
	s.Map = wan.Map{RoundTrips: trips, SiteOf: wan.RosterSites(func() *cert.Roster { return s.Lineage().Roster() })}
	lineage, err := config.ReadTrust(d.Path(config.TrustFile))
	if err != nil {
		return nil, err
	}
	return s, s.Follow(lineage)
}

// Lineage returns the newest lineage that Follow was given.
func (s *Sites) Lineage() *cert.Lineage { return s.lineage.Load() }

// Follow takes note of a lineage, if it is newer.
func (s *Sites) Follow(l *cert.Lineage) error {
	for {
		old := s.lineage.Load()
		if old != nil && old.Roster().Epoch >= l.Roster().Epoch || s.lineage.CompareAndSwap(old, l) {
			return nil
		}
	}
}

func (s *Sites) followBytes(trust []byte) error {
	l, err := cert.ParseLineage(trust)
	if err != nil {
		return err
	}
	return s.Follow(l)
}

// Client returns a reader in a site.
func (s *Sites) Client(site string) (*client.Client, error) {
	return client.Open(s.dir.Path(config.ClientFile), client.WithDial(s.Dialer(site)), client.WithTrustSaver(s.followBytes))
}

// Client returns a reader that meets no added delay.
func (f *Folder) Client() (*client.Client, error) {
	sites, err := f.Dir.Sites(wan.RoundTrips{})
	if err != nil {
		return nil, err
	}
	return sites.Client("")
}
