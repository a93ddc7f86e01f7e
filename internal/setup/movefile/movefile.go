// Package movefile is the file that tells one switch what its move to Cairn's own bridge needs of the view. A desk writes it,
// since a switch's key cannot read the services, and a reader's key can read the seed of their tags. It holds no secret.
package movefile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"strings"
	"unicode"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// File is what one version says of a switch. No list is nil.
type File struct {
	Switch  string                   `json:"switch"`
	Key     keys.Public[keys.Switch] `json:"key"`
	Version uint64                   `json:"version"`
	// Finalized says that the controllers decide for Cairn's own bridge.
	Finalized bool `json:"finalized"`
	// Links has the ports that the plan wires.
	Links []string `json:"links"`
	// Ingress and Egress have the services that start and end here, whoever owns them.
	Ingress []Service `json:"ingress"`
	Egress  []Service `json:"egress"`
	// Inspected has the services whose policy asks for a waypoint with this switch's role.
	Inspected []Service `json:"inspected"`
}

// Service is one as this switch sees it.
type Service struct {
	Name   string       `json:"name"`
	Prefix netip.Prefix `json:"prefix"`
	// Line says that it is an Ethernet line, which has no prefix.
	Line bool `json:"line,omitempty"`
	// Port is on this switch. It is empty if the service names none here.
	Port string `json:"port,omitempty"`
}

// Write makes the file. It does not wait for the disk, since a desk writes thousands and can write them again.
func (f File) Write(path string) error {
	text, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o600)
}

// Read refuses a file that is malformed, or is not for the switch with this name and key.
func Read(path, name string, key keys.Public[keys.Switch]) (File, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return File{}, err
	}
	f, err := parse(text)
	switch {
	case err != nil:
		return File{}, fmt.Errorf("%s is not as 'cairnctl upgrade switches' writes it: %w", path, err)
	case f.Switch != name:
		return File{}, fmt.Errorf("%s is for the switch %q, and this is %q", path, f.Switch, name)
	case f.Key != key:
		return File{}, fmt.Errorf("%s is for a switch %q with another key: it is from another cluster, or the key has been replaced", path, name)
	}
	return f, nil
}

func parse(text []byte) (f File, _ error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&f); err != nil {
		return f, err
	} else if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return f, errors.New("there is text after its end")
	} else if f.Switch == "" || f.Key.IsZero() || f.Links == nil || f.Ingress == nil || f.Egress == nil || f.Inspected == nil {
		return f, errors.New("it lacks one of switch, key, links, ingress, egress and inspected")
	}
	ports := slices.Clone(f.Links)
	for _, s := range slices.Concat(f.Ingress, f.Egress, f.Inspected) {
		if s.Name == "" || strings.ContainsFunc(s.Name, unicode.IsControl) || s.Prefix.IsValid() == s.Line || s.Prefix != s.Prefix.Masked() {
			return f, fmt.Errorf("the service %.80q has a bad name or prefix", s.Name)
		} else if s.Port != "" {
			ports = append(ports, s.Port)
		}
	}
	for _, port := range ports {
		if err := evidence.CheckPort(port); err != nil {
			return f, err
		}
	}
	return f, nil
}
