package fabric

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// BackupKey says which packets a switch's backup takes.
type BackupKey struct {
	segment.Turn
	Class segment.Class
}

// Backup returns the backup with that key, and some hops.
func (k BackupKey) Backup(hops segment.Hops) segment.Backup {
	return segment.Backup{Failed: k.Hop, Next: k.Next, Class: k.Class, Hops: hops}
}

// KeyOf returns a backup's.
func KeyOf(b segment.Backup) BackupKey {
	return BackupKey{segment.Turn{Hop: b.Failed, Next: b.Next}, b.Class}
}

// backups has those of all switches.
type backups struct {
	at   map[Crossing]stretch
	hops segment.Hops
	// free has the starts of the stretches that are not in use, by their length.
	free [segment.MaxBackupSize + 1][]uint32
}

// stretch is a part of the hops.
type stretch struct{ start, count uint32 }

func (b *backups) add(at Crossing, hops segment.Hops) {
	s := stretch{uint32(len(b.hops)), uint32(len(hops))}
	if free := b.free[s.count]; len(free) > 0 {
		s.start, b.free[s.count] = free[len(free)-1], free[:len(free)-1]
		copy(b.hops[s.start:], hops)
	} else {
		b.hops = append(b.hops, hops...)
	}
	b.at[at] = s
}

func (b *backups) remove(at Crossing) (had bool) {
	s, had := b.at[at]
	if had {
		delete(b.at, at)
		b.free[s.count] = append(b.free[s.count], s.start)
	}
	return had
}

// OwnBackup returns the hops of the one with a crossing's very key, or nil. They hold until the fabric advances.
func (f *Fabric) OwnBackup(c Crossing) segment.Hops {
	if f.node(c.Switch).backups > 0 {
		if s, has := f.backups.at[c]; has {
			return f.backups.hops[s.start:][:s.count:s.count]
		}
	}
	return nil
}

// NumBackups counts a switch's.
func (f *Fabric) NumBackups(sw ident.Switch) int { return int(f.node(sw).backups) }
