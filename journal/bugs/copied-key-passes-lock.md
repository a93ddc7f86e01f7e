# copied-key-passes-lock

**Found by** the model that fixed [second-agent-contests-key](second-agent-contests-key.md).

**How it shows.** A second agent starts with a copy of the key's file, or in a program that embeds the agent. The switch is contested, and needs a new key.

**Cause.** The lock is on the file, and only `cairn-agent` takes it.

**Open.** No fix was tried. A lock that is named by the public key would need a folder that every such program can write.

**Test.** `TestACopyOfAKeysFileIsLockedToo` in cmd/cairn-agent is expected to fail.
