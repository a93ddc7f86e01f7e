// A stand-in for one stopped controller's API address. It takes the steps of a recovery from that controller's folder, and casts no vote.
package main

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"net/http"
	"path/filepath"
	"sync"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/net/web"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// writeSpoilt writes a backup whose view has one record cut short, under a header that nobody has signed.
func writeSpoilt(w io.Writer, held snapshot.Snapshot) error {
	var whole bytes.Buffer
	edit := held.Head.View.Tree().Edit()
	edit.Put(fact.AppendStreamKey(nil, 0), []byte{1})
	tree := edit.Commit()
	held.Head.Header.Root, held.Blocks = tree.Root(), nil
	size := must(held.Head.View.Tree().WriteTo(io.Discard))
	if err := held.Write(&whole); err != nil {
		return err
	}
	_, _ = w.Write(whole.Bytes()[:whole.Len()-int(size)])
	_, err := tree.WriteTo(w)
	return err
}

// writeBloated writes the start of a backup whose manifest is nothing but empty records.
func writeBloated(w io.Writer) error {
	manifest := bytes.Repeat(must((&pb.SnapshotManifest{Records: []*pb.Record{{}}}).MarshalVT()), 32<<20)
	le := binary.LittleEndian
	summed := func(b []byte) []byte { return le.AppendUint32(b, crc32.ChecksumIEEE(b)) }
	_, _ = w.Write(summed(le.AppendUint32(le.AppendUint32([]byte("CAIRNSNP"), 1), uint32(len(manifest)))))
	_, err := w.Write(summed(manifest))
	return err
}

func main() {
	name := flag.String("name", "c7", "the controller, in the folder t")
	lie := flag.String("lie", "", "order: the evidence names the first signed order that was shown; fork: it calls one true certificate a fork; record: its view has a malformed record; bloat: it has 64 MB of empty records")
	flag.Parse()
	conf := must(config.LoadController(filepath.Join("t", *name, "cairn.toml")))
	self := conf.Lineage.Roster().Named(*name)
	folder := rescue.Folder{Disk: vfs.OS{}, Dir: conf.DataDir, Owner: store.Owner{Cluster: conf.Lineage.Cluster(), Member: self.ID}, Genesis: install.Genesis(conf.Genesis, conf.Lineage)}
	held := must(folder.Inspect())
	var mu sync.Mutex
	var first *cert.Lineage
	mux := http.NewServeMux()
	mux.HandleFunc(rescue.EvidencePath, func(w http.ResponseWriter, _ *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		given := held
		switch {
		case *lie == "order" && first != nil:
			given.Lineage = first
		case *lie == "fork":
			given.Memory = &pb.Memory{Incarnation: held.Memory.GetIncarnation(), Counter: held.Memory.GetCounter(), Fork: &pb.Fork{One: held.Head.Certificate}}
		}
		switch *lie {
		case "record":
			fmt.Println("evidence:", writeSpoilt(w, held))
		case "bloat":
			fmt.Println("evidence:", writeBloated(w))
		default:
			fmt.Println("evidence:", given.Write(w))
		}
	})
	mux.HandleFunc(rescue.SealPath, func(w http.ResponseWriter, r *http.Request) {
		order := must(rescue.ParseOrder(must(transport.ReadFrame(r.Body, 4<<20))))
		mu.Lock()
		defer mu.Unlock()
		if first == nil {
			first = must(order.Signed())
		}
		_, _ = w.Write(order.Promise(conf.Key))
	})
	mux.HandleFunc(rescue.EpochPath, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "false") })
	mux.HandleFunc(rescue.WithdrawPath, func(http.ResponseWriter, *http.Request) {})
	server := &http.Server{Addr: self.APIAddress, Handler: web.Speaking(mux), ErrorLog: log.New(io.Discard, "", 0)}
	server.TLSConfig = transport.NewIdentity(conf.Key).Server(func(transport.Key) error { return nil })
	fmt.Println("serving")
	log.Fatal(server.ListenAndServeTLS("", ""))
}
