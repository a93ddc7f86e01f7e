// Package netfile reads and writes a network folder: the CSV files in which
// operators describe their switches, wiring, flows, policies and services.
//
// Files read the same whether a program or a spreadsheet saved them, and every
// error names the file, the line and the cause. [ReadTable] and [WriteTable]
// give other packages the same treatment of their own tables.
package netfile

import (
	"fmt"
	"math"
	"net/netip"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// The files of a network folder. Only the first two must exist.
const (
	SwitchesFile = "switches.csv"
	LinksFile    = "links.csv"
	FlowsFile    = "flows.csv"
	PoliciesFile = "policies.csv"
	ServicesFile = "services.csv"
)

// Limits on values.
const (
	MaxCost     = 1<<24 - 1      // the dearest link; the cheapest costs 1
	MaxPriority = math.MaxUint32 // the highest flow priority; the lowest is 0
	MaxName     = 64             // bytes in the name of a switch, port, region or service
)

// Role is what a switch is for.
type Role string

// The roles.
const (
	Core        Role = "core"
	Aggregation Role = "aggregation"
	Edge        Role = "edge"
	Firewall    Role = "firewall"
	NAT         Role = "nat"
	Inspection  Role = "ids"
	Proxy       Role = "proxy"
)

// Roles lists every role.
var Roles = []Role{Core, Aggregation, Edge, Firewall, NAT, Inspection, Proxy}

// Middlebox reports whether a role is one that exists only for policies to name.
func (r Role) Middlebox() bool { return r != Core && r != Aggregation && r != Edge }

// Network is a folder's contents, flows aside, in the order of the files' rows.
type Network struct {
	Switches []Switch
	Links    []Link
	Policies []Policy
	Services []Service
	// Revoked has the switches that an export marks as revoked, and is nil if there are none.
	Revoked map[string]bool
	// AboveFloor has the links of an export whose cost is above the floor that it gives them.
	AboveFloor []Link
	// Exempt has the regions that a row of policies.csv names with the role "none", and is nil if there are none.
	Exempt map[string]bool
	// HasDucts says that links.csv has the column of ducts.
	HasDucts bool
	// HasCapacities says the same of capacities.
	HasCapacities bool
	// Unread has the columns that were passed over.
	Unread []Column
}

// MarkRevoked adds a switch to n.Revoked.
func (n *Network) MarkRevoked(name string) {
	if n.Revoked == nil {
		n.Revoked = map[string]bool{}
	}
	n.Revoked[name] = true
}

// Switch is a row of switches.csv.
type Switch struct {
	Name     string
	Region   string
	Role     Role
	Position *Position // nil when the file gives none
}

// Link is a row of links.csv. Cost is the same both ways, and is also the floor.
type Link struct {
	A, APort string
	B, BPort string
	Cost     uint32
	Ducts    Ducts
	// Capacity is what services may reserve of it, each way.
	Capacity Rate
}

// Port names one end of a link.
type Port struct{ Switch, Name string }

// Unformatted returns the port 12 for one that is named 12.0 or 1.2E+01, as a spreadsheet may save that number.
func (p Port) Unformatted() (plain Port, is bool) {
	digits, is := unformat(p.Name)
	return Port{p.Switch, digits}, is
}

// Number returns the port's name as a spreadsheet would save it if it took that for a number: 7 for 07, and 1.1 for 1.10.
func (p Port) Number() (plain Port, is bool) {
	x, err := strconv.ParseFloat(p.Name, 64)
	return Port{p.Switch, FormatFloat(x)}, err == nil && strings.Trim(p.Name, "0123456789.") == ""
}

// Ends returns the link's two ports, A's first.
func (l Link) Ends() [2]Port { return [2]Port{{l.A, l.APort}, {l.B, l.BPort}} }

// Flow is a row of flows.csv. Its key is Switch, Priority and Prefix.
type Flow struct {
	Switch   string
	Priority uint32
	Prefix   netip.Prefix
	OutPort  string
}

// Policy is a row of policies.csv: routes from one region to another, in that
// direction only, must pass a switch that has the role Via.
type Policy struct {
	FromRegion, ToRegion string
	Via                  Role
}

// Position is a place on Earth, in degrees.
type Position struct{ Lat, Lon float64 }

// Valid reports whether p is a possible latitude and longitude.
func (p Position) Valid() bool { return math.Abs(p.Lat) <= 90 && math.Abs(p.Lon) <= 180 }

// Kilometers returns the great-circle distance from p to q.
func (p Position) Kilometers(q Position) float64 {
	const earthRadius, radian = 6371, math.Pi / 180
	lat, lon := math.Sin((q.Lat-p.Lat)*radian/2), math.Sin((q.Lon-p.Lon)*radian/2)
	h := lat*lat + math.Cos(p.Lat*radian)*math.Cos(q.Lat*radian)*lon*lon
	return 2 * earthRadius * math.Asin(math.Sqrt(min(h, 1)))
}

// Index maps each switch's name to its place in n.Switches.
func (n *Network) Index() map[string]int {
	index := make(map[string]int, len(n.Switches))
	for i, s := range n.Switches {
		index[s.Name] = i
	}
	return index
}

// Wired returns the ports that have a link.
func (n *Network) Wired() map[Port]bool {
	wired := make(map[Port]bool, 2*len(n.Links))
	for _, l := range n.Links {
		wired[l.Ends()[0]], wired[l.Ends()[1]] = true, true
	}
	return wired
}

// IsNameRune reports whether c may stand in the name of a switch or service.
func IsNameRune(c rune) bool {
	return c < utf8.RuneSelf && (unicode.IsLetter(c) || unicode.IsDigit(c) || c == '.' || c == '_' || c == '-')
}

// CheckName checks the name of a switch or service.
func CheckName(name string) error {
	if strings.ContainsFunc(name, func(c rune) bool { return !IsNameRune(c) }) {
		return fmt.Errorf("%.80q may hold only the letters a-z and A-Z, digits, '.', '_' and '-'", name)
	}
	if name == "." || name == ".." {
		return fmt.Errorf("%q cannot be a name, since names are also used for files", name)
	}
	return CheckLabel(name)
}

// CheckLabel checks the name of a port or region, which may be any short line
// of text, such as "xe-0/0/1" or "North East".
func CheckLabel(label string) error {
	switch {
	case label == "":
		return errEmpty
	case len(label) > MaxName:
		return fmt.Errorf("%.80q is longer than %d bytes", label, MaxName)
	case strings.ContainsRune(label, utf8.RuneError):
		return fmt.Errorf("%q is not UTF-8 text; save the file as CSV UTF-8", label)
	case !IsVisible(label):
		return fmt.Errorf("%q holds a line break or an invisible character", label)
	}
	return nil
}

// Skeleton keeps a label's letters and digits, in lower case and without accents. Two labels with one
// skeleton are most likely one label, mistyped.
func Skeleton(label string) string {
	return strings.Map(func(c rune) rune {
		if unicode.IsLetter(c) || unicode.IsDigit(c) {
			return unicode.ToLower(c)
		}
		return -1
	}, norm.NFKD.String(label))
}
