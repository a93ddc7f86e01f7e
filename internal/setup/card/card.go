// Package card reads and writes the files in which public keys travel to the operators.
//
// A card is a CSV table with the columns name and key. A key's text says its role. A controller's
// row also has site, peer, switch, api and incarnation. One table may list any number of keys.
package card

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Extension ends the name of a card.
const Extension = ".pub"

var schema = netfile.Schema{Required: []string{"name", "key"}, Optional: []string{"site", "peer", "switch", "api", "incarnation"}}

const (
	nameColumn = iota
	keyColumn
	siteColumn
	peerColumn
	switchColumn
	apiColumn
	incarnationColumn
)

// incarnationPrefix keeps a spreadsheet from rounding an incarnation as a number.
const incarnationPrefix = "i"

// Of returns the card of any key but a controller's.
func Of[R keys.Role](name string, key keys.Public[R]) []byte { return table(name, key.String()) }

// OfMember returns a controller's card.
func OfMember(m bootstrap.Member) []byte {
	return table(m.Name, m.Key.String(), m.Site, m.PeerAddress, m.SwitchAddress, m.APIAddress, FormatIncarnation(m.Incarnation))
}

// FormatIncarnation returns an incarnation's text form.
func FormatIncarnation(n uint64) string { return fmt.Sprintf("%s%016x", incarnationPrefix, n) }

func table(cells ...string) []byte {
	var b bytes.Buffer
	w := netfile.NewTableWriter(&b, schema.Columns()[:len(cells)]...)
	w.Row(cells...)
	_ = w.Flush() // A buffer never fails.
	return b.Bytes()
}

// Read reads cards. A folder stands for the .pub and .csv files in it. Controllers come out in the order of
// their names, c9 before c10.
func Read(paths ...string) (bootstrap.Keys, error) {
	set := bootstrap.Keys{
		Switches: map[string]keys.Public[keys.Switch]{},
		Readers:  map[string]keys.Public[keys.Reader]{},
		OnCall:   map[string]keys.Public[keys.OnCall]{},

		Applications: map[string]keys.Public[keys.Application]{},
	}
	operators := map[string]keys.Public[keys.Operator]{}
	for _, path := range paths {
		files, err := expand(path)
		if err != nil {
			return set, err
		}
		for _, file := range files {
			if !isCard(file) {
				// It may well be a private key, which an error about its content would quote.
				return set, fmt.Errorf("%s is not a card of public keys: its name must end in %s or .csv", file, Extension)
			}
			if err := netfile.ReadTable(file, schema, func(r *netfile.Row) { r.Check(keyColumn, readRow(&set, operators, r)) }); err != nil {
				return set, err
			}
		}
	}
	slices.SortFunc(set.Members, func(a, b bootstrap.Member) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	return set, nil
}

func isCard(path string) bool {
	return slices.Contains([]string{Extension, ".csv"}, strings.ToLower(filepath.Ext(path)))
}

func expand(path string) ([]string, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return []string{path}, err
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	var files []string
	for _, e := range entries {
		if isCard(e.Name()) {
			files = append(files, filepath.Join(path, e.Name()))
		}
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("%s holds no %s or .csv file", path, Extension)
	}
	return files, nil
}

// readRow keeps the operators' names, which the plan does not, so that nobody gets two signatures.
func readRow(set *bootstrap.Keys, operators map[string]keys.Public[keys.Operator], r *netfile.Row) error {
	role, _, _ := strings.Cut(r.Text(keyColumn), ":")
	switch role {
	case "key": // The header of another card, joined to this one.
		return nil
	case "switch":
		return readNamed(set.Switches, r)
	case "reader":
		return readNamed(set.Readers, r)
	case "oncall":
		return readNamed(set.OnCall, r)
	case "application":
		return readNamed(set.Applications, r)
	case "controller":
		return readMember(set, r)
	case "operator":
		err := readNamed(operators, r)
		if key := operators[r.Label(nameColumn)]; !slices.Contains(set.Operators, key) {
			set.Operators = append(set.Operators, key)
		}
		return err
	}
	return errors.New("expected a public key of a switch, controller, operator, on-call engineer, application or reader, as keygen writes it")
}

func readNamed[R keys.Role](named map[string]keys.Public[R], r *netfile.Row) error {
	name := r.Label(nameColumn)
	key, err := keys.ParsePublic[R](r.Text(keyColumn))
	if other, ok := named[name]; err == nil && ok && other != key {
		return fmt.Errorf("an earlier card gives %s another key", name)
	}
	named[name] = key
	return err
}

func readMember(set *bootstrap.Keys, r *netfile.Row) error {
	key, err := keys.ParsePublic[keys.Controller](r.Text(keyColumn))
	address := func(column int) string {
		r.Check(column, plan.CheckAddress(r.Text(column)))
		return r.Text(column)
	}
	m := bootstrap.Member{Key: key, Controller: bootstrap.Controller{
		Name: r.Name(nameColumn), Site: r.Label(siteColumn),
		PeerAddress: address(peerColumn), SwitchAddress: address(switchColumn), APIAddress: address(apiColumn),
	}}
	m.Incarnation, _ = strconv.ParseUint(strings.TrimPrefix(r.Text(incarnationColumn), incarnationPrefix), 16, 64)
	if FormatIncarnation(m.Incarnation) != r.Text(incarnationColumn) {
		r.Check(incarnationColumn, errors.New("it is not as cairnctl keygen wrote it"))
	}
	if !slices.Contains(set.Members, m) {
		set.Members = append(set.Members, m)
	}
	return err
}
