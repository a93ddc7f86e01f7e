package gateway

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"path/filepath"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The gateway's files in the data folder. Either may be missing, old or damaged: without the keys each switch makes one
// handshake, and without the contacts it is pushed nothing until it next speaks.
const keysFile, contactsFile = "cookie-keys", "contacts"

const (
	// Contacts that have changed are saved every saveEvery, or more seldom if that would come to over saveRate bytes a second.
	saveEvery, saveRate = time.Second, 1 << 20
	// maxContact is more than either part of a contact takes.
	maxContact = 1 << 10
)

// cookieKeys is the content of keysFile, big-endian.
type cookieKeys struct {
	// Made is when the first key was due, in seconds since 1970. The second is the one before it.
	Made int64
	Keys [2]datagram.CookieKey
}

// rotate replaces the keys that have had their time, and reports whether any had.
func (k *cookieKeys) rotate(now time.Time) bool {
	made := time.Unix(k.Made, 0)
	switch age := now.Sub(made); {
	case age.Abs() < datagram.KeyLife:
		return false
	case age > 0 && age < 2*datagram.KeyLife: // A rotation that comes late must not put the old key's end off.
		k.Made, k.Keys[1] = made.Add(datagram.KeyLife).Unix(), k.Keys[0]
	default:
		k.Made, k.Keys[1] = now.Unix(), datagram.NewCookieKey()
	}
	k.Keys[0] = datagram.NewCookieKey()
	return true
}

// encode adds a hash, since a key that damage has turned to zeros would be no secret. That covers the controller's key,
// so a folder that is copied to another controller, or kept through a pardon, gets new ones.
func (k *cookieKeys) encode(owner transport.Key) []byte {
	raw, _ := binary.Append(nil, binary.BigEndian, k) // Its size is fixed.
	sum := ident.Sum(append(owner[:], raw...))
	return append(raw, sum[:]...)
}

func (g *Gateway) readFile(name string) []byte {
	raw, _ := vfs.ReadFile(g.config.Disk, filepath.Join(g.config.DataDir, name)) // It may be missing.
	return raw
}

func (g *Gateway) loadKeys() *cookieKeys {
	k, raw := new(cookieKeys), g.readFile(keysFile)
	if _, err := binary.Decode(raw, binary.BigEndian, k); err != nil || !bytes.Equal(k.encode(g.config.Key.Public().Array()), raw) {
		*k = cookieKeys{}
	}
	g.renewKeys(k)
	return k
}

func (g *Gateway) renewKeys(k *cookieKeys) {
	if k.rotate(time.Now()) {
		if err := vfs.WriteBytes(g.config.Disk, filepath.Join(g.config.DataDir, keysFile), k.encode(g.config.Key.Public().Array())); err != nil {
			g.config.Log.Warn("cannot save the cookie keys, so a restart will cost each switch a handshake", "error", err)
		}
	}
	g.Datagrams.SetKeys(k.Keys[:]...)
}

// keepFiles restores the contacts, and then keeps both files up to date until ctx ends.
func (g *Gateway) keepFiles(ctx context.Context, keys *cookieKeys, conn transport.UDPConn) {
	g.restoreContacts(conn, g.readFile(contactsFile))
	path := filepath.Join(g.config.DataDir, contactsFile)
	_ = vfs.RemoveSpare(g.config.Disk, path)   // A failure is met again in saving.
	defer vfs.RemoveSpare(g.config.Disk, path) //nolint:errcheck // The next start tries again.
	hourly, saved := time.Tick(time.Hour), uint64(0)
	for pause := saveEvery; ; {
		select {
		case <-hourly:
			g.renewKeys(keys)
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		moves := g.core.Moves()
		if pause = saveEvery; moves == saved {
			continue
		}
		size, err := g.saveContacts(path)
		if err != nil {
			g.config.Log.Warn("cannot save the switches' addresses", "error", err)
			pause = time.Minute
			continue
		}
		saved, pause = moves, max(pause, time.Duration(size)*time.Second/saveRate)
	}
}

// saveContacts writes two frames for each switch that is reached by datagrams, its path and a message, and then an empty frame.
func (g *Gateway) saveContacts(path string) (size int, err error) {
	contacts := make([]delivery.Contact, 0, g.Census().Contacts)
	g.core.Contacts(time.Now(), func(c delivery.Contact) { contacts = append(contacts, c) })
	err = vfs.RewriteFile(g.config.Disk, path, func(file io.Writer) error {
		w := bufio.NewWriterSize(file, 64<<10)
		said, described := new(pb.SwitchMessage), make([]byte, 0, maxContact)
		for _, c := range contacts {
			c.Describe(said)
			if way, ok := c.Path.Way.(datagramWay); ok {
				n, _ := w.Write(transport.AppendMessage(transport.AppendFrame(w.AvailableBuffer(), way.Append(described)), said)) // Flush tells.
				size += n
			}
		}
		_, _ = w.Write(transport.AppendFrame(nil, nil))
		return w.Flush()
	})
	return size, err
}

func (g *Gateway) restoreContacts(conn transport.UDPConn, raw []byte) {
	for r := bytes.NewReader(raw); ; {
		path, _ := transport.ReadFrame(r, maxContact)
		said, err := transport.ReadFrame(r, maxContact)
		m := new(pb.SwitchMessage)
		if len(path) == 0 || err != nil || m.UnmarshalVTUnsafe(said) != nil {
			return
		}
		p, err := g.Datagrams.Restore(conn, path)
		if err != nil {
			continue
		}
		if sw, listed := g.core.Plan().WithKey(p.Holder()); listed {
			g.core.Restore(time.Now(), sw, delivery.Path{Way: datagramWay{p}}, m)
		}
	}
}
