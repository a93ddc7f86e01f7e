package netfile

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// MaxVLAN is the highest VLAN id.
const MaxVLAN = 4094

// Line is the type of an Ethernet line. It also stands in the place of a line's prefix, wherever one is stated or shown.
const Line = "e-line"

var servicesSchema = Schema{
	Required: []string{"name", "prefix", "from", "to"},
	Optional: []string{"from_port", "from_vlan", "to_port", "to_vlan", "to_mac", "avoid_switches", "avoid_links", "avoid_ducts", "max_cost", "diverse_from", "type", "bandwidth"},
	Aliases:  map[string]string{"avoidswitch": "avoid_switches", "avoidlink": "avoid_links", "avoidduct": "avoid_ducts"},
	StandIns: map[string]string{"prefix": "type"},
}

// Service is a row of services.csv: traffic for Prefix is carried from the switch From to the switch To.
type Service struct {
	Name     string
	Prefix   netip.Prefix
	From, To string
	// Line says that it is an Ethernet line. That has no Prefix, carries both ways, and with VLAN 0 has the whole port.
	Line bool
	// An end with no port is the whole switch. At a port, VLAN 0 is its untagged frames.
	FromPort, ToPort string
	FromVLAN, ToVLAN uint32
	// ToMAC is empty, or like 02:00:00:00:00:0a.
	ToMAC string
	// Bandwidth is reserved along its path, for a line each way.
	Bandwidth Rate
	Constraints
}

// Constraints limits the paths of a service.
type Constraints struct {
	// A link is named by either end, as SWITCH:PORT.
	AvoidSwitches, AvoidLinks, AvoidDucts List
	MaxCost                               uint64
	DiverseFrom                           string
}

// List is a set of names: in order, and with semicolons between.
type List string

// ListOf returns the list of some names.
func ListOf(names []string) List {
	return List(strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ";"))
}

// Items returns the names.
func (l List) Items() []string {
	return strings.FieldsFunc(string(l), func(c rune) bool { return c == ';' })
}

// cells returns the service's row, with every column.
func (s Service) cells() []string {
	number := func(n uint64) string { return strings.TrimPrefix(strconv.FormatUint(n, 10), "0") }
	prefix, kind := s.Prefix.String(), ""
	if s.Line {
		prefix, kind = "", Line
	}
	return []string{
		s.Name, prefix, s.From, s.To, s.FromPort, number(uint64(s.FromVLAN)), s.ToPort, number(uint64(s.ToVLAN)), s.ToMAC,
		string(s.AvoidSwitches), string(s.AvoidLinks), string(s.AvoidDucts), number(s.MaxCost), s.DiverseFrom, kind, s.Bandwidth.String(),
	}
}

// Options returns the optional columns that the service fills, each as COLUMN=VALUE. Its type is left to Carries.
func (s Service) Options() (options []string) {
	for i, cell := range s.cells()[len(servicesSchema.Required):] {
		if cell != "" && servicesSchema.Optional[i] != "type" {
			options = append(options, servicesSchema.Optional[i]+"="+cell)
		}
	}
	return options
}

// Carries returns the service's prefix, or Line.
func (s Service) Carries() string {
	if s.Line {
		return Line
	}
	return s.Prefix.String()
}

// Text describes all of a service but its name.
func (s Service) Text() string {
	return strings.Join(append([]string{fmt.Sprintf("%s from %s to %s", s.Carries(), s.From, s.To)}, s.Options()...), ", ")
}

// Directions counts the services, and each Ethernet line twice.
func (n *Network) Directions() (count int) {
	for _, s := range n.Services {
		if count++; s.Line {
			count++
		}
	}
	return count
}

// WriteServices writes a services.csv. It has the optional columns only if a service needs one.
func WriteServices(path string, services []Service) error {
	columns := servicesSchema.Required
	if slices.ContainsFunc(services, func(s Service) bool { return s != Service{Name: s.Name, Prefix: s.Prefix, From: s.From, To: s.To} }) {
		columns = servicesSchema.Columns()
	}
	return WriteTable(path, columns, func(t *TableWriter) {
		for _, s := range services {
			t.Row(s.cells()[:len(columns)]...)
		}
	})
}

func (n *Network) readServices(path string) error {
	index := n.Index()
	return readWhole(path, servicesSchema, n.serviceReader(func(r *Row, column int) string { return r.Switch(column, index) }))
}

// ScanServices reads the text of a services.csv that has no switches.csv beside it, and gives each row's line.
// It refuses a column that it does not know, if that may have been meant to limit a service. Errors call the text by name.
func ScanServices(src io.Reader, name string) (services []Service, lines []int, err error) {
	n := new(Network)
	read := n.serviceReader((*Row).Name)
	err = ScanTable(src, name, servicesSchema, func(r *Row) {
		read(r)
		if i := slices.IndexFunc(n.Unread, Column.MayNarrow); i >= 0 {
			r.Failf("a service has no %.64q, only %s; start the heading of a column of notes with #", n.Unread[i].Heading, strings.Join(servicesSchema.Columns(), ", "))
		}
		lines = append(lines, r.Line())
	})
	return n.Services, lines, err
}

// ParseService reads a service from its required cells, and then any of its Options.
func ParseService(cells []string) (Service, error) {
	columns, required := servicesSchema.Columns(), min(len(cells), len(servicesSchema.Required))
	r := Row{header: header{separator: ','}, names: columns, cells: make([]string, len(columns))}
	for i := range columns {
		r.header.places = append(r.header.places, i)
	}
	copy(r.cells, cells[:required])
	for _, option := range cells[required:] {
		column, value, _ := strings.Cut(option, "=")
		i := slices.Index(columns, column)
		if i < required || value == "" || r.cells[i] != "" {
			return Service{}, fmt.Errorf("%.80q is not COLUMN=VALUE, with each of these at most once: %s", option, strings.Join(servicesSchema.Optional, ", "))
		}
		r.cells[i] = value
	}
	s := r.service((*Row).Name)
	return s, r.err
}

func (n *Network) serviceReader(sw func(r *Row, column int) string) func(*Row) {
	seen := firstLines[string]{}
	return n.notingUnread(ServicesFile, func(r *Row) {
		s := r.service(sw)
		if line, taken := seen.claim(r, s.Name); taken {
			r.Failf("service %s is already on line %d", s.Name, line)
		}
		n.Services = append(n.Services, s)
	})
}

func (r *Row) service(sw func(r *Row, column int) string) Service {
	const name, prefix, from, to, fromPort, toPort, toMAC, switches, links, ducts, maxCost, diverseFrom, kind, bandwidth = 0, 1, 2, 3, 4, 6, 8, 9, 10, 11, 12, 13, 14, 15
	s := Service{Name: r.Name(name)}
	s.Prefix, s.Line = r.traffic(prefix, kind)
	s.From, s.To, s.ToMAC, s.Bandwidth = sw(r, from), sw(r, to), r.mac(toMAC), r.Rate(bandwidth)
	s.FromPort, s.FromVLAN = r.attachment(fromPort)
	s.ToPort, s.ToVLAN = r.attachment(toPort)
	if s.Line && (s.FromPort == "" || s.ToPort == "" || s.ToMAC != "") {
		r.Failf("an %s needs a from_port and a to_port, and has no to_mac", Line)
	}
	s.AvoidSwitches, s.AvoidLinks, s.AvoidDucts = r.list(switches, CheckName), r.list(links, checkLinkEnd), r.list(ducts, CheckLabel)
	if r.Text(maxCost) != "" {
		s.MaxCost = uint64(r.Uint(maxCost, 1, math.MaxUint32))
	}
	if r.Text(diverseFrom) != "" {
		s.DiverseFrom = r.Name(diverseFrom)
	}
	return s
}

// traffic reads a service's prefix and its type.
func (r *Row) traffic(prefix, kind int) (_ netip.Prefix, line bool) {
	switch stated, named := strings.ToLower(r.Text(kind)), r.Text(prefix) == Line; {
	case stated == "ip" || stated == "" && !named:
		return r.Prefix(prefix), false
	case stated != Line && stated != "":
		r.reject(kind, "is neither ip nor "+Line)
	case !named && r.Text(prefix) != "":
		r.reject(prefix, "must be empty, since an "+Line+" carries every frame")
	}
	return netip.Prefix{}, true
}

// attachment reads a port, and the VLAN in the next column.
func (r *Row) attachment(column int) (port string, vlan uint32) {
	if r.Text(column+1) != "" {
		vlan = r.Uint(column+1, 0, MaxVLAN)
	}
	if r.Text(column) != "" {
		port = r.Label(column)
	} else if vlan != 0 {
		r.reject(column+1, "needs a "+r.names[column])
	}
	if digits, is := unformat(port); is {
		r.reject(column, "looks like a number that a spreadsheet has formatted; write "+digits)
	}
	return port, vlan
}

var (
	macForms = regexp.MustCompile(`^([0-9a-f]{2}([:-][0-9a-f]{2}){5}|[0-9a-f]{4}(\.[0-9a-f]{4}){2})?$`)
	hexByte  = regexp.MustCompile(`[0-9a-f]{2}`)
)

func (r *Row) mac(column int) string {
	text := strings.ToLower(r.Text(column))
	if !macForms.MatchString(text) {
		r.reject(column, "is not an Ethernet address such as 02:00:00:00:00:0a")
	}
	return strings.Join(hexByte.FindAllString(text, -1), ":")
}

func (r *Row) list(column int, check func(string) error) List {
	names, err := splitList(r.Text(column), check)
	r.Check(column, err)
	return names
}

// splitList takes names in any order, with any spaces round them. A list that was read as one name would hide a
// risk, so commas and bars part names as semicolons do.
func splitList(text string, check func(string) error) (List, error) {
	var names []string
	for name := range strings.FieldsFuncSeq(text, func(c rune) bool { return strings.ContainsRune(";,|", c) }) {
		if name = strings.TrimSpace(name); name == "" {
			continue
		}
		if err := check(name); err != nil {
			return "", err
		}
		names = append(names, name)
	}
	return ListOf(names), nil
}

func checkLinkEnd(end string) error {
	sw, port, _ := strings.Cut(end, ":")
	if cmp.Or(CheckName(sw), CheckLabel(port)) != nil {
		return fmt.Errorf("%.80q is not SWITCH:PORT", end)
	}
	return nil
}
