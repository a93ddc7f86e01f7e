package netfile

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

// Write stores n in the folder dir, which it makes if need be. It writes all
// four files, so that none is left over from another network.
func Write(dir string, n *Network) error {
	if err := WriteTopology(dir, n); err != nil {
		return err
	}
	if err := WritePolicies(dir, n); err != nil {
		return err
	}
	return WriteServices(filepath.Join(dir, ServicesFile), n.Services)
}

// WritePolicies is [Write] for policies.csv alone, in a folder that exists.
func WritePolicies(dir string, n *Network) error {
	return WriteTable(filepath.Join(dir, PoliciesFile), policiesSchema.Required, func(t *TableWriter) {
		for _, p := range n.Policies {
			t.Row(p.FromRegion, p.ToRegion, string(p.Via))
		}
	})
}

// WriteTopology is [Write] for switches.csv and links.csv alone.
func WriteTopology(dir string, n *Network) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	placed := slices.ContainsFunc(n.Switches, func(s Switch) bool { return s.Position != nil })
	row := func(name, region, role, lat, lon, revoked string) []string {
		cells := []string{name, region, role}
		if placed {
			cells = append(cells, lat, lon)
		}
		if len(n.Revoked) > 0 {
			cells = append(cells, revoked)
		}
		return cells
	}
	err := WriteTable(filepath.Join(dir, SwitchesFile), row("name", "region", "role", "lat", "lon", "revoked"), func(t *TableWriter) {
		for _, s := range n.Switches {
			var lat, lon string
			if p := s.Position; p != nil {
				lat, lon = FormatFloat(p.Lat), FormatFloat(p.Lon)
			}
			t.Row(row(s.Name, s.Region, string(s.Role), lat, lon, strconv.FormatBool(n.Revoked[s.Name]))...)
		}
	})
	if err != nil {
		return err
	}
	ducted := slices.ContainsFunc(n.Links, func(l Link) bool { return l.Ducts != "" })
	limited := slices.ContainsFunc(n.Links, func(l Link) bool { return l.Capacity != 0 })
	linkRow := func(required []string, duct, capacity string) []string {
		cells := slices.Clip(required)
		if ducted {
			cells = append(cells, duct)
		}
		if limited {
			cells = append(cells, capacity)
		}
		return cells
	}
	return WriteTable(filepath.Join(dir, LinksFile), linkRow(linksSchema.Required, "duct", "capacity"), func(t *TableWriter) {
		for _, l := range n.Links {
			t.Row(linkRow([]string{l.A, l.APort, l.B, l.BPort, FormatUint(l.Cost)}, string(l.Ducts), l.Capacity.String())...)
		}
	})
}

// FormatUint returns the cell that [Row.Uint] reads as n.
func FormatUint(n uint32) string { return strconv.FormatUint(uint64(n), 10) }

// FormatFloat returns the cell that [Row.Float] reads as x.
func FormatFloat(x float64) string { return strconv.FormatFloat(x, 'f', -1, 64) }

// Bare returns what Write keeps of n. The other fields tell of the files that it was read from.
func (n *Network) Bare() *Network {
	return &Network{Switches: n.Switches, Links: n.Links, Policies: n.Policies, Services: n.Services, Revoked: n.Revoked}
}
