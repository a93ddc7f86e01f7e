# Marking a switch whose key has two holders

## The problem

A second agent with a switch's key was restarted every second. 12 of 15 fresh listings gave its table as the switch's. The real agent raised its alarm five times, in its own log, and nothing in the cluster showed it.
[stolen-key-silences-switch](bugs/stolen-key-silences-switch.md) had looked for a rule that picks the real holder, and rightly found none. But containing the harm needs only the knowledge that there are two.

## Options

Only the last of each table was built.

| Who says so | Why not |
|---|---|
| The view, from boots that come fast | A crash loop looks the same. |
| A home, from two connections | A restart has two for a while, and a lying home could mark any switch. |
| An observation in the agent's next report | The twin's next boot voids it. |
| **An entry of its own, signed by the key, that names the key's generation** | Chosen. |

A thief can sign it too, but could already take the switch's links down. A forged one convicts the controller that forwards it.

| Where the mark is | Why not |
|---|---|
| An area of the tree, like the absent marks | Every reader of a whole network, every watcher and every receipt would need another read. |
| **A byte at the end of the stream's record** | Chosen. Those all read it already, and stored records are unchanged. |

A contested switch's links are unusable, and not a last resort as unvouched ones are. Its flows are what would show that a service passed its firewall there, and they are in doubt. The price is that a cloned machine takes the switch out of use until it has a new key.

The mark ends when the plan gives a new key, and not at the first boot under it. Until that boot's survey the view may still hold the twin's flows, unmarked.

## Noticing

An agent contests only if its boot is saved and a later version shows a stream that it did not sign. An earlier run cannot cause that: it signed a boot only after seeing the one before, and this run's was not there yet. A stream that goes back is a fork, and is told apart.
One case is left, beyond the fault model: after a fork, a newly started agent could be shown an earlier run's boot from the lost branch.

A quiet agent would have noticed only at its next heartbeat, up to a minute later. It now tells its homes its boot, and one that commits a later boot proves that to it at once.

The agent sends its contest until a record shows the mark, and again if a recovery loses it.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Two agents with one key

A stolen key or a cloned machine gives a switch two agents, and nobody can tell which is real. An agent that finds a report in the view which it did not sign
therefore signs a *contest* of its key. From then on the switch is **contested**:

- Its links are unusable, so routes and services go round it. Those that start or end there stop.
- `status`, `switch`, `flows`, `trace` and `audit` say so, and `CairnContestedSwitches` pages.
- Only a new key ends that (`cairnctl keygen switch`, then [`plan draft --add`](../docs/operating/changes.md)). No boot does, and the old contest cannot be replayed against the new key.

Restarts, a crash loop and a recovery contest nothing. But stop a switch's agent before you start another. `cairn-agent` locks its key's file, so a second one on the same file
refuses to start; a copy of the file has no such guard. After a new key, restart the agent at once. Until its survey the view may still hold the other's flows, so the switch counts as `restored`, and `trace` and `audit` name it.
