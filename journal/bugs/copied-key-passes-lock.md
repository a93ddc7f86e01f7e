# copied-key-passes-lock

**Found by** the model that fixed [second-agent-contests-key](second-agent-contests-key.md).

**How it shows.** A second agent starts with a copy of the key's file, or in a program that embeds the agent. The switch is contested, and needs a new key.

**Cause.** The lock is on the file, and only `cairn-agent` takes it.

**Open.** An abstract Unix socket, named by the key, would need no folder. It was not built, for two reasons. Any local user could take the name while the agent restarts, and so silence the switch. And it does nothing for a cloned
machine, which only the contest can catch.

**Test.** `TestACopyOfAKeysFileIsLockedToo` in cmd/cairn-agent is expected to fail.
