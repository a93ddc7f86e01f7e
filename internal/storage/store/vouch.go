package store

import (
	"bytes"
	"os"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

const voucherFile = "voucher"

// Boot names this boot of this machine. It is empty except on Linux.
func Boot() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}

// voucher names the boot, so that a copy of the folder carries the word to no other.
func voucher() []byte { return []byte("cairn voucher, format 1, boot " + Boot()) }

// Vouch gives the caller's word that a data folder is no old copy. That stands in for the watermark, which a controller lacks until it
// has voted since its machine started, and never overrules one. The controller may be running.
func Vouch(disk vfs.FS, dir string) error {
	f := folder{disk: disk, dir: dir}
	return f.explain(vfs.WriteBytes(disk, f.path(voucherFile), voucher()))
}

// Vouched reports whether a folder has been vouched for since this machine started.
func Vouched(disk vfs.FS, dir string) bool {
	content, err := vfs.ReadFile(disk, folder{dir: dir}.path(voucherFile))
	return err == nil && bytes.Equal(content, voucher())
}

// Unvouch removes the word, which holds only for the folder as it was.
func Unvouch(disk vfs.FS, dir string) error {
	f := folder{disk: disk, dir: dir}
	return f.explain(vfs.RemoveIfThere(disk, f.path(voucherFile)))
}
