package evidence

// BootsPerEpoch is more boots than a switch, or a thief of its key, could commit in years. A recovery moves every
// stream to the boot that is this many times its epoch.
const BootsPerEpoch = 1_000_000_000

// FirstBoot returns the boot to which a recovery into an epoch moves every stream.
func FirstBoot(epoch uint64) uint64 { return epoch * BootsPerEpoch }
