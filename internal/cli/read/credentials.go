package read

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/setup/config"
)

type credentialsReport struct {
	File        string       `json:"file"`
	Controllers []pinnedPeer `json:"controllers"`
}

type pinnedPeer struct {
	Name string `json:"name"`
	URL  string `json:"url"`
	// Pin is the controller's key, as curl's --pinnedpubkey takes it.
	Pin string `json:"pin"`
}

func (a app) credentials() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "credentials FILE",
		Short: "Write this reader's TLS certificate and key for curl or a gRPC client",
		Long: `Credentials writes the reader's certificate and private key to a new PEM file, and prints
each controller's address and key pin. Run it again when the controllers change: a file that has
this key is left as it is. A controller's plain answers are its word alone.`,
		Args: cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		newest, unconfirmed := a.followMembers(cmd.Context())
		loaded, err := config.LoadClient(a.configPath())
		if err != nil {
			return err
		}
		if unconfirmed != nil {
			cmd.PrintErrf("warning: the pins are those of the trust file, which may list a removed controller: %v\n", unconfirmed)
		} else if epoch := loaded.Lineage.Roster().Epoch; epoch < newest {
			return fmt.Errorf("the trust file has the controllers of epoch %d, and cannot be brought up to epoch %d; make its folder writable", epoch, newest)
		}
		r := credentialsReport{File: args[0]}
		for _, m := range loaded.Lineage.Roster().Members {
			public, err := x509.MarshalPKIXPublicKey(ed25519.PublicKey(m.Key.Public().Bytes()))
			if err != nil {
				return err
			}
			pin := sha256.Sum256(public)
			r.Controllers = append(r.Controllers, pinnedPeer{m.Name, remote.URL(&m), "sha256//" + base64.StdEncoding.EncodeToString(pin[:])})
		}
		own := transport.NewIdentity(loaded.Key).Certificate()
		private, err := x509.MarshalPKCS8PrivateKey(own.PrivateKey)
		if err != nil {
			return err
		}
		key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})
		if present, _ := os.ReadFile(args[0]); !bytes.HasSuffix(present, key) { // CreateFile says what is in its way.
			text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: own.Certificate[0]}), key...)
			if err := config.CreateFile(args[0], text, 0o600); err != nil {
				return err
			}
		}
		return show(cmd.OutOrStdout(), r, *asJSON)
	}
	return cmd
}

// followMembers brings the trust file up to date, as any read does, and returns the present epoch.
func (a app) followMembers(ctx context.Context) (epoch uint64, _ error) {
	c, err := client.Open(a.configPath(), a.options...)
	if err != nil {
		return 0, err
	}
	defer c.Close()
	asOf, err := c.Version(ctx)
	if err == nil && asOf.Stale {
		err = fmt.Errorf("version %d is stale", asOf.Version)
	}
	return c.Membership().Epoch, err
}

func (r credentialsReport) print(p *printer) {
	p.line("wrote %s; it holds the reader's private key", r.File)
	for _, c := range r.Controllers {
		p.row(c.Name, c.URL, c.Pin)
	}
}
