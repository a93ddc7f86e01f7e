package netfile

import (
	"errors"
	"strings"
	"testing"
)

func TestStrayQuotesSwallowNoRow(t *testing.T) {
	for text, want := range map[string]error{
		"from_region,to_region,via_role,note\na,b,firewall,\"\nb,a,firewall,\"\n":           errSwallowed,
		"from_region,to_region,via_role,note\na,b,firewall,\"old\nb,a,firewall,rack 19\"\n": errSwallowed,
		"note,from_region,to_region,via_role\n\",a,b,firewall\n\",b,a,firewall\n":           errSwallowed,
		"note,from_region,to_region,via_role\n\"agreed\nin May\",a,b,firewall\n":            nil,
		"from_region,note,to_region,via_role\na,\",b,firewall\nb,\",a,firewall\n":           errSwallowed,
		"from_region,to_region,via_role,note\na,b,firewall,\"agreed\nin May, by Ops\"\n":    nil,
	} {
		if err := ScanTable(strings.NewReader(text), "x", policiesSchema, func(*Row) {}); !errors.Is(err, want) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
