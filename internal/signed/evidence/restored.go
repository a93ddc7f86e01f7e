package evidence

// BootsPerEpoch is more boots than a switch, or a thief of its key, could commit in years. A recovery moves every
// stream to the boot that is this many times its epoch.
const BootsPerEpoch = 1_000_000_000

// Restored reports whether a stream is where a recovery put it, or has had only a boot report since. All that the view
// has of its switch may then be as old as a backup.
func (p Position) Restored() bool {
	return p.Boot >= BootsPerEpoch && p.Boot%BootsPerEpoch <= 1 && p.Seq == 0
}
