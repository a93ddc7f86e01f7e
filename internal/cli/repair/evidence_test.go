package repair

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const sealedSite = " c4.sealed c5.sealed c6.sealed c7.sealed --remove c1,c2,c3"

func sealSurvivors(t *testing.T) {
	expect(t, "recover begin r", "recover seal")
	for _, name := range []string{"c4", "c5", "c6", "c7"} {
		expect(t, "recover seal "+name+" "+name+".sealed --for "+must.Get(readName("r")), "memory   whole")
	}
}

func signBy(t *testing.T, want string, operators ...int) {
	for i, operator := range operators {
		expect(t, fmt.Sprintf("recover sign r --key operators/operator%d.key", operator), map[bool]string{true: want}[i == len(operators)-1])
	}
}

// forgotten lays out a cluster whose folders are all from before a certified change. The desk has its receipt, and an archive its block.
func forgotten(t *testing.T) {
	t.Chdir(t.TempDir())
	c := chain.New(4, 1)
	layOut(t, ".", c, 1)
	before, change := c.Head, must.Get(c.Sign(c.Head.View.Plan(), &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 700, Rate: 7}}))
	step := c.Commit(change.Entry())
	must.Pass(t, desk.Of(must.Get(config.LoadClient(config.ClientFile))).Keep(c.Lineage.Bytes(), step.Head.Certificate, change))
	a, _, err := archive.Open(disk, "archive", c.Lineage, 1<<20)
	must.Pass(t, err)
	run := &pb.CertifiedRun{Blocks: []*pb.Block{step.Block}, Certificate: step.Head.Certificate}
	must.Pass(t, errors.Join(a.Append(archive.Step{From: before, To: step.Head, Lineage: c.Lineage, Run: run}), a.Flush(), a.Close()))
	sealSurvivors(t)
}

func TestADesksReceiptExposesSurvivorsOnOldDisks(t *testing.T) {
	forgotten(t)
	expect(t, "recover draft r"+sealedSite, "!version 2 is certified, but no backup holds")
	must.Pass(t, os.Rename("receipts", "elsewhere"))
	given := must.Get(filepath.Glob("elsewhere/*/*"))[0]
	expect(t, "recover draft r "+given+sealedSite, "!old copy of a folder was sealed for c4, c5")
	expect(t, "recover draft r "+given+" c4.sealed c5.sealed c6.sealed c7.sealed --accept-loss --remove c1,c2,c3,c4,c5"+newCards(t, 3), "GIVES UP")
	expect(t, "recover show r", "promise 700 ms")
}

func TestAnArchiveBringsWhatTheDisksLack(t *testing.T) {
	forgotten(t)
	expect(t, "recover draft r c1"+sealedSite, "!c1 holds no archive")
	expect(t, "recover draft r archive c6.sealed c7.sealed --accept-loss --remove c1,c2,c3,c4,c5"+newCards(t, 3), "keeps everything up to version 2")
	if latency, _ := must.Get(snapshot.Load(disk, "r/view")).Head.View.Plan().Promise(); latency.Milliseconds() != 700 {
		t.Errorf("the order's view promises %v", latency)
	}
}

func TestAnOrderExpires(t *testing.T) {
	trial(t)
	sealSurvivors(t)
	expect(t, "recover draft r"+sealedSite+" --expires 0s", "!above 0")
	expect(t, "recover draft r"+sealedSite+" --expires 1us", "It expires at")
	signBy(t, "Not ready: the order expired", 1, 2)
	expect(t, "recover apply r c4 --force --accept-loss", "!the order expired")
}

func TestAnOrdersSignersIncludeOneOfAnyChangesSigners(t *testing.T) {
	t.Chdir(t.TempDir())
	layOut(t, ".", chain.Found(chain.New(4, 1).Plan.Network(), bootstrap.Options{Seed: 1, Operators: 5, Threshold: 2}), 1)
	sealSurvivors(t)
	expect(t, "recover draft r"+sealedSite, "Not ready")
	signBy(t, "it takes 4", 3, 4, 5)
	expect(t, "recover apply r c4", "!it takes 4")
	signBy(t, "ready to apply", 1)
}

func TestASupersededFolderIsBackedUpAsItWas(t *testing.T) {
	t.Chdir(t.TempDir())
	c := chain.New(4, 1)
	layOut(t, ".", c, 1)
	order := c.Drafted(c.Head.View, c.Head.Header.Time, 1).Since(1)[0]
	s := open(t, "c1")
	must.Pass(t, errors.Join(s.Append(append(c.Records(1, c.Next(1, 1)), &pb.Record{Kind: &pb.Record_Epoch{Epoch: order}})), s.Close()))
	expect(t, "backup c1 superseded", "!superseded is written, but a recovery has given up its versions after 1")
	expect(t, "inspect superseded", "epoch 1")
	expect(t, "inspect superseded", "version  2")
}

// newCards makes new controllers, and returns the flags that add them.
func newCards(t *testing.T, n int) (flags string) {
	for i := range n {
		name := fmt.Sprint("n", i)
		_, err := install.NewController(name, bootstrap.At(name, "dc4", "127.0.0.1", 9000+10*i))
		must.Pass(t, err)
		flags += " --add " + name
	}
	return flags
}

// A follower of a rival history crosses to the order, whichever epoch it has reached.
func TestAnOrderSupersedesTheHistoryThatItIsGiven(t *testing.T) {
	t.Chdir(t.TempDir())
	c := chain.New(4, 1)
	layOut(t, ".", c, 1)
	c.Remove(1)
	second := c.Lineage
	c.Remove(2)
	must.Pass(t, config.SaveTrust("rival", c.Lineage))
	sealSurvivors(t)
	expect(t, "recover draft r --supersede trust"+sealedSite, "!already holds the controllers")
	expect(t, "recover draft r --supersede rival"+sealedSite, "!a rival history has reached epoch 3")
	expect(t, "recover draft r --supersede rival --accept-loss"+sealedSite, "SUPERSEDES")
	signBy(t, "ready to apply", 1, 2)
	order := must.Get(config.ReadTrust("r/trust"))
	for _, follower := range []*cert.Lineage{second, c.Lineage} {
		if crossed, err := follower.Join(order); err != nil || crossed.Roster().Epoch != 4 {
			t.Errorf("from epoch %d: %v", follower.Roster().Epoch, err)
		}
	}
	expect(t, "recover apply r c4", "has entered epoch 4")
}
