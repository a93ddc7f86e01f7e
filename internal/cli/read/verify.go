package read

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/storage/replace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const maxExhibit = 2 << 20

// writeExhibit replaces an earlier exhibit at path, but nothing else that has content.
func writeExhibit(path string, e *pb.Exhibit) error {
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		old, _ := config.ReadFile(path, maxExhibit) // What cannot be read is no exhibit.
		if _, err := parseExhibit(old); err != nil {
			return fmt.Errorf("%s exists, and is no earlier proof or receipt; choose another name", path)
		}
	}
	e.Format = accuse.ExhibitFormat
	text, err := protojson.MarshalOptions{Multiline: true}.Marshal(e)
	if err != nil {
		return err
	}
	return replace.File(path, func(w io.Writer) error {
		_, err := fmt.Fprintf(w, "%s\n", text)
		return err
	})
}

func parseExhibit(text []byte) (*pb.Exhibit, error) {
	e := new(pb.Exhibit)
	if err := protojson.Unmarshal(bytes.TrimPrefix(text, []byte("\uFEFF")), e); err != nil {
		return nil, fmt.Errorf("it is no exported proof or receipt: %w", err)
	}
	if e.Format != accuse.ExhibitFormat {
		return nil, fmt.Errorf("it has format %d, and this release reads format %d", e.Format, accuse.ExhibitFormat)
	}
	return e, nil
}

// writtenReport says where a command put what it read.
type writtenReport struct {
	tag
	What string `json:"what"`
	Path string `json:"path"`
}

func (r writtenReport) print(p *printer) {
	r.tag.print(p)
	p.line("wrote %s to %s", r.What, r.Path)
}

func (a app) receipt() *cobra.Command {
	return a.reading(&cobra.Command{
		Use:   "receipt SWITCH FILE",
		Short: "Export the proof of how far a switch's reports are saved",
		Args:  cobra.ExactArgs(2),
	}, func(c call) (report, error) {
		receipt, asOf, err := c.Receipt(c.ctx, c.args[0], c.options...)
		if err == nil {
			err = writeExhibit(c.args[1], &pb.Exhibit{Content: &pb.Exhibit_Receipt{Receipt: receipt}})
		}
		if err != nil {
			return nil, err
		}
		return writtenReport{tagOf(asOf), "the receipt of " + c.args[0], c.args[1]}, nil
	})
}

func (a app) verify() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check an exported proof or receipt, offline",
		Long: `Verify checks a file from "accusations --export" or "receipt" against the cluster's
trust file. It asks no controller, and fails unless the file is valid.`,
		Args: cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(cmd)
	trust := cmd.Flags().String("trust", "", "check against this trust `file`, so that no configuration or key is needed")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		lineage, err := config.ReadTrustOr(*trust, a.configPath())
		if err != nil {
			return err
		}
		text, err := config.ReadFile(args[0], maxExhibit)
		if err != nil {
			return err
		}
		verdict, err := checkExhibit(lineage, text)
		if err != nil {
			return fmt.Errorf("%s is NOT valid: %w", args[0], err)
		}
		return show(cmd.OutOrStdout(), verdict, *asJSON)
	}
	return cmd
}

func checkExhibit(lineage *cert.Lineage, text []byte) (report, error) {
	e, err := parseExhibit(text)
	if err != nil {
		return nil, err
	}
	switch content := e.Content.(type) {
	case *pb.Exhibit_Accusation:
		return checkAccusation(lineage, content.Accusation)
	case *pb.Exhibit_Receipt:
		return checkReceipt(lineage, content.Receipt)
	}
	return nil, errors.New("it holds neither a proof nor a receipt")
}

type lieVerdict struct {
	Valid bool   `json:"valid"`
	Kind  string `json:"kind"`
	accused
	What string `json:"what"`
}

func (v lieVerdict) print(p *printer) { p.line("valid proof that %s lied: %s", v.accused, v.What) }

func checkAccusation(lineage *cert.Lineage, raw []byte) (report, error) {
	entry, err := evidence.Parse(raw)
	if err != nil {
		return nil, err
	}
	verdict, err := accuse.Verify(accuse.LineageKeys(lineage), entry)
	if err != nil {
		return nil, err
	}
	// Verify found the member's key, so some roster lists it.
	roster := lineage.Roster()
	for roster.Member(verdict.Member) == nil {
		roster = lineage.Until(roster.Epoch - 1).Roster()
	}
	return lieVerdict{true, "accusation", accused{roster.Member(verdict.Member).Name, roster.Epoch != lineage.Roster().Epoch}, verdict.String()}, nil
}

type receiptVerdict struct {
	Valid    bool      `json:"valid"`
	Kind     string    `json:"kind"`
	Version  uint64    `json:"version"`
	Time     time.Time `json:"time"`
	SwitchID uint32    `json:"switch_id"`
	Boot     uint64    `json:"boot"`
	Seq      uint64    `json:"seq"`
}

func (v receiptVerdict) print(p *printer) {
	saved := fmt.Sprintf("reports up to boot %d, seq %d", v.Boot, v.Seq)
	if v.Boot == 0 {
		saved = "no report"
	}
	p.line("valid receipt: version %d of %s holds %s of switch number %d", v.Version, v.Time.Format(time.RFC3339), saved, v.SwitchID)
	if v.Boot > evidence.BootsPerEpoch {
		p.line("it proves nothing of the boots before %d, whose reports a recovery may have given up", evidence.FirstBoot(v.Boot/evidence.BootsPerEpoch))
	}
}

func checkReceipt(lineage *cert.Lineage, receipt *pb.ReceiptExhibit) (report, error) {
	header, err := lineage.VerifyVersion(receipt.GetVersion())
	if err != nil {
		return nil, fmt.Errorf("its certificate: %w", err)
	}
	stream, err := fact.VerifyStream(header.Root, ident.Switch(receipt.Switch), receipt.Stream)
	if err != nil {
		return nil, fmt.Errorf("its proof: %w", err)
	}
	if stream.Boot%evidence.BootsPerEpoch == 0 { // A recovery has put it there. No switch signs under such a boot.
		stream.Position = evidence.Position{}
	}
	return receiptVerdict{true, "receipt", header.Version(), time.UnixMicro(header.Time).UTC(), receipt.Switch, stream.Boot, stream.Seq}, nil
}
