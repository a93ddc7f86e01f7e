package evidence

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// Limits of a flow.
const (
	MaxTable   = 254
	MaxActions = 16
	// MaxText bounds a match's or an action's free text.
	MaxText = 256
)

// CheckPort checks the name of a port.
func CheckPort(name string) error {
	if name == "" {
		return errors.New("a port has no name")
	}
	return checkText("a port's name", name, MaxPortName)
}

func checkText(what, text string, limit int) error {
	if len(text) > limit {
		return fmt.Errorf("%s has %d bytes; the limit is %d", what, len(text), limit)
	}
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("%s, %q, is not printable text", what, text)
	}
	return nil
}

// CheckFlow checks the form of a flow.
func CheckFlow(f *pb.Flow) error {
	m := f.GetMatch()
	switch {
	case f.GetTable() > MaxTable:
		return fmt.Errorf("table %d is past the last, %d", f.Table, MaxTable)
	case len(f.GetActions()) > MaxActions:
		return fmt.Errorf("the flow has %d actions; the limit is %d", len(f.Actions), MaxActions)
	}
	if _, err := ParsePrefix(m.GetPrefix()); err != nil {
		return err
	}
	if err := checkText("a port's name", m.GetInPort(), MaxPortName); err != nil {
		return err
	}
	for _, a := range f.GetActions() {
		if err := checkAction(a); err != nil {
			return err
		}
	}
	return checkText("a match", m.GetOther(), MaxText)
}

func checkAction(a *pb.Action) error {
	switch kind := a.GetKind().(type) {
	case nil:
		return errors.New("unknown kind of action")
	case *pb.Action_Output:
		return CheckPort(kind.Output)
	case *pb.Action_Other:
		return checkText("an action", kind.Other, MaxText)
	}
	if a.GetGotoTable() > MaxTable {
		return errors.New("an action's table is out of range")
	}
	return nil
}

// ParsePrefix decodes the prefix of a match. No bytes give the zero Prefix, which stands for any
// destination.
func ParsePrefix(b []byte) (netip.Prefix, error) {
	var p netip.Prefix
	if len(b) == 0 {
		return p, nil
	}
	if (len(b) != 4+1 && len(b) != 16+1) || p.UnmarshalBinary(b) != nil || !p.IsValid() {
		return netip.Prefix{}, errors.New("malformed prefix")
	}
	if p != p.Masked() {
		return netip.Prefix{}, fmt.Errorf("prefix %s has bits set past its length", p)
	}
	return p, nil
}

// PrefixBytes encodes a prefix for a match.
func PrefixBytes(p netip.Prefix) []byte {
	if !p.IsValid() {
		return nil
	}
	b, _ := p.Masked().MarshalBinary() // It never fails.
	return b
}
