package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

func TestAControllerSubmitsNoFileThatHoldsAWithdrawal(t *testing.T) {
	n, file := viewtest.New(t, viewtest.Ring(4, 1)), filepath.Join(t.TempDir(), "fix")
	d := change.NewDraft(n.Plan)
	d.SetPromise(2*time.Second, 0, 0)
	p := must.Get(d.Finish(""))
	for _, key := range n.Operators {
		must.Pass(t, p.Sign(key))
	}
	must.Pass(t, p.Withdraw(n.Operators[0]))
	must.Pass(t, os.WriteFile(file, p.Bytes(), 0o600))
	if _, err := readSigned(file); !strings.Contains(fmt.Sprint(err), "withdrawn by") {
		t.Errorf("got %v", err)
	}
}
