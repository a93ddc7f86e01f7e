package controller

import (
	"context"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/watermark"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// watchEvery is how often the data folder is looked at. For so long a controller may go on voting after a file that it is not writing has been changed.
const watchEvery = 100 * time.Millisecond

// openWatermark returns nil if there is nowhere to keep one. Each start is then as safe, and as slow, as one after a reboot.
// One that the folder last voted under, at another path, is deleted: it would pass a copy that was left behind.
func (c *controller) openWatermark(folder string, last *pb.Host) *watermark.File {
	f, err := watermark.Open(folder, c.config.DataDir, store.Owner{Cluster: c.signer.Cluster, Member: c.signer.ID})
	if err != nil {
		c.log.Warn("cannot keep a watermark, so every restart counts as a reboot; set RUNTIME_DIRECTORY to a private folder in memory", "error", err)
	}
	if old := last.GetWatermark(); old != f.Path() {
		if err := watermark.Delete(old); err != nil {
			c.log.Warn("cannot delete the watermark that this folder had before; never start a copy of the folder with it", "error", err)
		}
	}
	return f
}

// hostOf hashes the names, since backups and evidence hold them.
func hostOf(place watermark.Place, dataDir string, mark *watermark.File) *pb.Host {
	hash := func(name string) []byte {
		if name == "" {
			return nil
		}
		sum := ident.Sum([]byte("cairn host " + name))
		return sum[:]
	}
	return &pb.Host{Machine: hash(place.Machine), Boot: hash(place.Boot), Born: watermark.Born(dataDir), Watermark: mark.Path()}
}

// watchFolder fails once the data folder has been changed from outside. Meanwhile it passes on the word of 'cairnctl vouch',
// and removes that once the watermark has taken its place.
func (c *controller) watchFolder(ctx context.Context, disk vfs.FS) error {
	for wait := time.Duration(0); elapsed.Pause(ctx, wait); wait = watchEvery {
		if err := c.watched.Verify(); err != nil {
			return err
		}
		if !store.Vouched(disk, c.config.DataDir) {
			continue
		}
		if c.post(replica.Vouched{}); c.writer.moved.Load() {
			if err := store.Unvouch(disk, c.config.DataDir); err != nil {
				return err
			}
		}
	}
	return nil
}

// witnessed takes the newest certificate of a switch or a reader.
func (c *controller) witnessed(newest *pb.Certificate) {
	c.post(replica.Witnessed{Certificate: newest})
}
