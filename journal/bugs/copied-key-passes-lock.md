# copied-key-passes-lock

**Found by** the model that fixed [second-agent-contests-key](second-agent-contests-key.md).

**How it shows.** A second agent starts with a copy of the key's file, or in a program that embeds the agent. The switch is contested, and needs a new key.

**Cause.** The lock is on the file, and only `cairn-agent` takes it.

**Fix** (another model). `cairn-agent` also holds an abstract Unix socket that is named after the key. That had been turned down, since any local user could take the name first and silence the switch.
So an agent that finds the name taken asks the kernel who holds it, and stops only for root or its own user, who could kill it anyway. A stranger can take away the guard, and no more.

**What no lock can do.** A copy on another machine shares nothing with the first agent but the controllers, to whom it is a thief. So does one in another network namespace. That is in the threat model.
A program that embeds the agent takes no lock: it may run thousands, and must keep its own keys apart.

**Tests.** `TestACopyOfAKeysFileIsLockedToo` and `TestAStrangerWhoTakesAKeysNameStopsNoAgent` in cmd/cairn-agent.
