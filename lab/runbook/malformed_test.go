package runbook

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// judgeSource is built in the earlier release's tree. It says of each line, an entry in hex, whether it is well-formed.
const judgeSource = `package main

import (
	"bufio"
	"encoding/hex"
	"fmt"
	"os"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

func main() {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		raw, _ := hex.DecodeString(lines.Text())
		_, err := evidence.Parse(raw)
		fmt.Println(err == nil)
	}
}
`

// A proof that an entry is malformed needs no view, so no version of the rules can change what is. Otherwise one release
// could convict the other's honest controllers, or refuse a proof that the other commits.
func TestUpgradeKeepsWhatIsMalformed(t *testing.T) {
	u := rollingUpgrade(t)
	folder := must.Get(os.MkdirTemp(u.source, "judge"))
	defer os.RemoveAll(folder)
	u.must(os.WriteFile(filepath.Join(folder, "main.go"), []byte(judgeSource), 0o644))
	entries := oddEntries(t)
	var lines bytes.Buffer
	for _, raw := range entries {
		fmt.Fprintf(&lines, "%x\n", raw)
	}
	judge := exec.Command("go", "run", "-C", folder, "-buildvcs=false", ".")
	judge.Stdin, judge.Stderr = &lines, t.Output()
	verdicts := strings.Fields(string(must.Get(judge.Output())))
	if len(verdicts) != len(entries) || !slices.Contains(verdicts, "true") || !slices.Contains(verdicts, "false") {
		t.Fatalf("%d entries have %d verdicts, or all have the same", len(entries), len(verdicts))
	}
	for i, raw := range entries {
		if _, err := evidence.Parse(raw); fmt.Sprint(err == nil) != verdicts[i] {
			t.Fatalf("this release says %v of the entry %x, and the last one the opposite", err, raw)
		}
	}
}

// oddEntries returns entries of every kind, each with one more field of any number in one of its messages.
func oddEntries(t *testing.T) (entries [][]byte) {
	n := vt.New(t, vt.Ring(2, 1))
	up, _ := vt.Handshake(n.S[0], "e0", n.S[1], "w0", 1)
	report := func(o *pb.Observation) proto.Message {
		return &pb.Report{Generation: 1, Boot: 1, Seq: 1, Observations: []*pb.Observation{o}}
	}
	put := vt.Put("web", "10.0.0.0/8", "s0", "s1")
	put.Put.Constraints = new(pb.ServiceConstraints)
	for kind, messages := range map[evidence.Kind][]proto.Message{
		evidence.KindReport:  {report(up), report(n.S[0].Down("e0")), report(vt.Set(vt.Flow(1, "e0"))), report(vt.Delete(new(pb.Flow))), report(vt.Clear()), report(new(pb.Observation))},
		evidence.KindWrite:   {&pb.Write{Application: "shop", Generation: 1, Number: 1, Operations: []*pb.Operation{put, vt.Remove("old")}}},
		evidence.KindRejoin:  {&pb.Rejoin{Member: 1, Incarnation: 2}},
		evidence.KindContest: {&pb.Contest{Generation: 1}},
	} {
		for _, whole := range messages {
			must.Pass(t, protorange.Range(whole.ProtoReflect(), func(path protopath.Values) error {
				if part, is := path.Index(-1).Value.Interface().(protoreflect.Message); is {
					for _, field := range oddFields() {
						part.SetUnknown(field)
						entries = append(entries, evidence.Wrap(kind, make([]byte, keys.SignatureSize), must.Get(proto.Marshal(whole))))
					}
					part.SetUnknown(nil)
				}
				return nil
			}))
		}
	}
	for kind := range evidence.Kind(32) {
		entries = append(entries, evidence.Wrap(kind, []byte{1}), evidence.Wrap(kind, make([]byte, keys.SignatureSize)))
	}
	return entries
}

func oddFields() (fields [][]byte) {
	for number := protowire.Number(1); number <= 64; number++ {
		for _, value := range []uint64{0, 1, 2, 3, 4, 5, 254, 255, 1 << 40} {
			fields = append(fields, protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), value))
		}
		for _, value := range []string{"", "a", "\xff"} {
			fields = append(fields, protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), value))
		}
	}
	return fields
}
