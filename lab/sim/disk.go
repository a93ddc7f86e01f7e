package sim

import (
	"path"

	"github.com/cairn-sdn/cairn/lab/kit/memfs"
)

// Wipe ends the process, and empties its disk.
func (n *Node) Wipe() { n.RollBack(memfs.New()) }

// RollBack starts the machine afresh, with a copy of an old disk of its own.
func (n *Node) RollBack(backup *memfs.FS) {
	n.SwapDisk(backup)
	n.loseMemory()
}

// SwapDisk is RollBack on a machine that stays up.
func (n *Node) SwapDisk(backup *memfs.FS) {
	n.Kill()
	n.world.log("%v gets another disk", n)
	n.Disk, n.Forgetful = backup.Clone(), true
}

// Rot ends the process, and inverts one byte of one of its files.
func (n *Node) Rot() {
	w := n.world
	n.Kill()
	names, _ := n.Disk.List(dataDir) // A wiped disk has no folder, and nothing to rot.
	if len(names) == 0 {
		return
	}
	name := path.Join(dataDir, pick(w, names))
	file, err := n.Disk.Open(name)
	if !w.must(err) {
		return
	}
	size, err := file.Size()
	if w.must(err) && w.must(file.Close()) && size > 0 {
		offset := w.Rand.IntN(int(size))
		w.log("byte %d of %v's %s rots", offset, n, name)
		n.Disk.Flip(name, offset)
		n.Forgetful = true
	}
}

// FailDisk lets that many more changes to the disk through. The next fails, and the power with it.
func (n *Node) FailDisk(after int) {
	n.failing = true
	n.Disk.SetFault(memfs.FailAfter(after, memfs.ErrPowerCut))
}
