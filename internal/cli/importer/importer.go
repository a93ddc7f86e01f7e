// Package importer turns other tools' topology files into a network: GraphML,
// GML, the links reply of ONOS, and NetBox's cable CSV.
//
// Each format has a small reader that yields the same plain graph. One builder
// then gives that graph what Cairn needs and the formats mostly lack: unique
// names, ports, costs, regions and roles.
package importer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// MaxFileSize is the largest input, in bytes.
const MaxFileSize = 256 << 20

// Result is an imported network.
type Result struct {
	Network *netfile.Network
	Format  string
	// Notes says what was left out of the file, and what was derived.
	Notes []string
}

// Options are the choices that a file may need.
type Options struct {
	// HigherCost gives a link whose two directions differ in cost the higher one. Without it such a file is refused.
	HigherCost bool
	// ByNames leaves out the cables of a NetBox export whose names suggest a console, power or a patch panel. Without it such a file is refused.
	ByNames bool
}

var errTooLarge = fmt.Errorf("the file is larger than %d MiB", MaxFileSize>>20)

// Import reads a topology, whose format it tells from the content. Errors call
// it by name.
func (o Options) Import(src io.Reader, name string) (*Result, error) {
	raw, err := io.ReadAll(io.LimitReader(src, MaxFileSize+1))
	if err != nil {
		return nil, err
	}
	result, err := o.convert(raw, name)
	if _, located := errors.AsType[*netfile.Error](err); err != nil && !located {
		err = fmt.Errorf("%s: %w", name, err)
	}
	return result, err
}

var (
	gmlStart      = regexp.MustCompile(`(?i)(^|\s)graph\s*\[`)
	netBoxHeading = regexp.MustCompile(`(?i)\b(side|device|termination)[ _]a`)
)

func (o Options) convert(raw []byte, name string) (*Result, error) {
	if len(raw) > MaxFileSize {
		return nil, errTooLarge
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), raw)
	if err != nil {
		return nil, err
	}
	start := bytes.TrimSpace(text[:min(len(text), 64<<10)])
	g := &graph{file: name, index: map[string]int{}}
	result := new(Result)
	switch {
	case bytes.HasPrefix(start, []byte("<")):
		result.Format = "GraphML"
		err = readGraphML(g, text)
	case bytes.HasPrefix(start, []byte("{")):
		result.Format = "ONOS"
		err = readONOS(g, text)
	case gmlStart.Match(start):
		result.Format = "GML"
		err = readGML(g, text)
	case strings.EqualFold(filepath.Ext(name), ".csv") || netBoxHeading.Match(start):
		result.Format = "NetBox"
		err = readNetBox(g, text, o.ByNames)
	default:
		err = errors.New("this is not GraphML, GML, ONOS links JSON or a NetBox cable CSV")
	}
	if err != nil {
		return nil, err
	}
	if result.Network, err = build(g, o); err != nil {
		return nil, err
	}
	result.Notes = g.notes
	return result, nil
}
