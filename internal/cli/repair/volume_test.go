package repair

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestNoCommandTakesACopyInTheBareMountPointForTheFolder(t *testing.T) {
	trial(t)
	expect(t, "backup c1 nightly", "?version  1")
	lineage, data := must.Get(locate("c1")).Lineage, must.Get(filepath.Abs("c1/data"))
	must.Pass(t, os.WriteFile("c1/trust.volume", []byte(data+"\n"+data+"\n/\n"), 0o600))
	for _, line := range []string{"inspect c1", "backup c1 nightly", "restore nightly c1", "vouch c1", "recover seal c1 c1.sealed --for ABCDEFGH", "recover unseal c1 --abandon"} {
		expect(t, line, "!no volume is mounted")
	}
	if _, err := install.Join("c1", "plan", lineage); err == nil || !strings.Contains(err.Error(), "no volume is mounted") {
		t.Errorf("join ends with %v", err)
	}
}
