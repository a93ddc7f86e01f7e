package movefile

import (
	"encoding/json"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func sample() File {
	return File{
		Switch: "a", Key: keys.Generate[keys.Switch]().Public(), Version: 7, Finalized: true, Links: []string{"eth1"},
		Ingress: []Service{{Name: "shop/pay", Prefix: netip.MustParsePrefix("10.1.0.0/24"), Port: "red"}, {Name: "line", Line: true, Port: "blue"}}, Egress: []Service{}, Inspected: []Service{},
	}
}

func TestOnlyAWholeFileForThisSwitchIsRead(t *testing.T) {
	f, path := sample(), filepath.Join(t.TempDir(), "a.json")
	must.Pass(t, f.Write(path))
	if got := must.Get(Read(path, "a", f.Key)); !reflect.DeepEqual(got, f) {
		t.Fatalf("%+v is read as %+v", f, got)
	}
	good := string(must.Get(os.ReadFile(path)))
	for _, c := range []struct{ old, edit, cause string }{
		{`"a"`, `"b"`, `for the switch "b"`},
		{f.Key.String(), sample().Key.String(), "another key"},
		{"switch:", "reader:", "is not as"},
		{good, "", "is not as"},
		{good, "null", "lacks"},
		{good, good[:len(good)/2], "unexpected EOF"},
		{good, good + good, "after its end"},
		{`"egress": [],`, "", "lacks"},
		{`"port"`, `"prot"`, "unknown field"},
		{"10.1.0.0/24", "", "bad name or prefix"},
		{"10.1.0.0/24", "10.1.0.1/24", "bad name or prefix"},
		{"shop/pay", `\u001b[2J`, "bad name or prefix"},
		{"eth1", "", "no name"},
		{`"red"`, `"r\ned"`, "not printable"},
	} {
		must.Pass(t, os.WriteFile(path, []byte(strings.Replace(good, c.old, c.edit, 1)), 0o600))
		if _, err := Read(path, "a", f.Key); err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("with %q, the error is %v, not %q", c.edit, err, c.cause)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(must.Get(json.Marshal(sample())))
	f.Fuzz(func(t *testing.T, text []byte) {
		if file, err := parse(text); err == nil && !reflect.DeepEqual(file, must.Get(parse(must.Get(json.Marshal(file))))) {
			t.Errorf("%+v does not survive being written", file)
		}
	})
}
