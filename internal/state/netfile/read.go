package netfile

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

var (
	switchesSchema = Schema{
		Required: []string{"name", "region", "role"},
		Optional: []string{"lat", "lon", "revoked"},
		Aliases:  map[string]string{"latitude": "lat", "longitude": "lon", "lng": "lon"},
	}
	linksSchema = Schema{
		Required: []string{"a", "a_port", "b", "b_port", "cost"},
		Optional: []string{"why", "floor", "duct", "capacity"},
		Aliases:  map[string]string{"ducts": "duct"},
	}
	policiesSchema = Schema{Required: []string{"from_region", "to_region", "via_role"}}
)

// Read reads and checks the network in the folder dir. It leaves the flows,
// which can be many, to [ReadFlows].
func Read(dir string) (*Network, error) {
	n := new(Network)
	for _, file := range []struct {
		name string
		read func(path string) error
	}{
		{SwitchesFile, n.readSwitches},
		{LinksFile, n.readLinks},
		{PoliciesFile, n.readPolicies},
		{ServicesFile, n.readServices},
	} {
		if err := file.read(filepath.Join(dir, file.name)); err != nil {
			return nil, err
		}
	}
	return n, nil
}

// firstLines remembers where each key of a table first stood.
type firstLines[K comparable] map[K]int

// claim records key for the row, and returns the line that had it before, if any.
func (seen firstLines[K]) claim(r *Row, key K) (line int, taken bool) {
	if line, taken = seen[key]; !taken {
		seen[key] = r.Line()
	}
	return line, taken
}

func (n *Network) readSwitches(path string) error {
	const name, region, role, lat, lon, revoked = 0, 1, 2, 3, 4, 5
	seen := firstLines[string]{}
	err := ReadTable(path, switchesSchema, n.notingUnread(SwitchesFile, func(r *Row) {
		s := Switch{Name: r.Name(name), Region: r.Label(region), Role: Keyword(r, role, Roles)}
		if r.Text(lat) != "" || r.Text(lon) != "" {
			s.Position = &Position{r.Float(lat, -90, 90), r.Float(lon, -180, 180)}
		}
		if line, taken := seen.claim(r, s.Name); taken {
			r.Failf("switch %s is already on line %d", s.Name, line)
		}
		if r.Text(revoked) != "" && Keyword(r, revoked, []string{"true", "false"}) == "true" {
			n.MarkRevoked(s.Name)
		}
		n.Switches = append(n.Switches, s)
	}))
	if err == nil && len(n.Switches) == 0 {
		return fmt.Errorf("%s lists no switches", path)
	}
	return err
}

// IsQuarantined reports whether what an export says under "why" marks a link that is up against the plan.
func IsQuarantined(why string) bool { return strings.HasPrefix(why, "quarantined:") }

func (n *Network) readLinks(path string) error {
	const a, aPort, b, bPort, cost, why, floor, duct, capacity = 0, 1, 2, 3, 4, 5, 6, 7, 8
	index, seen, spellings := n.Index(), firstLines[Port]{}, ductSpellings{}
	return ReadTable(path, linksSchema, n.notingUnread(LinksFile, func(r *Row) {
		if IsQuarantined(r.Text(why)) {
			r.Failf("the export marks this link as %q, and this row would put it to use; delete the row, or to accept the link at this cost, empty its cell under why", r.Text(why))
		}
		n.HasDucts, n.HasCapacities = r.Heading(duct) != "", r.Heading(capacity) != ""
		ducts, err := ParseDucts(r.Text(duct))
		r.Check(duct, err)
		r.Check(duct, spellings.add(ducts))
		l := Link{r.Switch(a, index), r.Label(aPort), r.Switch(b, index), r.Label(bPort), r.Uint(cost, 1, MaxCost), ducts, r.Rate(capacity)}
		for _, end := range l.Ends() {
			if line, taken := seen.claim(r, end); taken {
				r.Failf("port %q of %s already has a link, on line %d", end.Name, end.Switch, line)
			}
		}
		if was, err := strconv.ParseUint(r.Text(floor), 10, 32); err == nil && was > 0 && uint64(l.Cost) > was {
			n.AboveFloor = append(n.AboveFloor, l)
		}
		n.Links = append(n.Links, l)
	}))
}

func (n *Network) readPolicies(path string) error {
	return readWhole(path, policiesSchema, n.notingUnread(PoliciesFile, n.policyReader()))
}

// ScanPolicies adds to n, which has its switches, the policies in the text of a policies.csv. Errors call it by name.
func (n *Network) ScanPolicies(src io.Reader, name string) error {
	return ScanTable(src, name, policiesSchema, n.policyReader())
}

func (n *Network) policyReader() func(*Row) {
	const from, to, via = 0, 1, 2
	regions := map[string]bool{}
	for _, s := range n.Switches {
		regions[s.Region] = true
	}
	// A misspelt region would let traffic past its firewall without a word.
	region := func(r *Row, column int) string {
		if !regions[r.Text(column)] {
			r.reject(column, "is not the region of any switch in "+SwitchesFile)
		}
		return r.Text(column)
	}
	roles := map[[2]string]Role{}
	return func(r *Row) {
		p := Policy{region(r, from), region(r, to), TidyVia(r.Text(via))}
		if p.Via.Len() <= 1 {
			p.Via = Keyword(r, via, append(slices.Clip(Roles), NoRole))
		} else if err := CheckVia(p.Via); err != nil {
			r.reject(via, "is no list of roles: "+err.Error())
		}
		pair := [2]string{p.FromRegion, p.ToRegion}
		if role, ok := roles[pair]; !ok {
			roles[pair] = p.Via
			n.addPolicy(p)
		} else if role != p.Via {
			r.Failf("an earlier row sends routes from %s to %s via %s", p.FromRegion, p.ToRegion, role)
		}
	}
}

// NoRole in a policy's row says that the lack of a policy is meant.
const NoRole Role = "none"

func (n *Network) addPolicy(p Policy) {
	if p.Via == NoRole {
		n.Excuse(p)
	} else {
		n.Policies = append(n.Policies, p)
	}
}

// Excuse records that the two regions of a row with [NoRole] are meant.
func (n *Network) Excuse(p Policy) {
	if n.Exempt == nil {
		n.Exempt = map[string]bool{}
	}
	n.Exempt[p.FromRegion], n.Exempt[p.ToRegion] = true, true
}
